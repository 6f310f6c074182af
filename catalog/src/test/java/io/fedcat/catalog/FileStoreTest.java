package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.FOREIGN_FILE;
import static io.fedcat.model.error.ErrorCode.SNAPSHOT_MOVED;
import static io.fedcat.model.error.ErrorCode.SOURCE_NOT_EMPTY;
import static io.fedcat.model.error.ErrorCode.TOO_MANY_MANIFESTS;
import static io.fedcat.model.error.ErrorCode.WRONG_SOURCE_KIND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rules 6 and 7: files carry their token, so that the collector can tell orphans; folding keeps the list short. */
class FileStoreTest {
    private final Fixture f = new Fixture();

    @BeforeEach
    void publishSomeRows() {
        f.publish("log", 0, 1_000_000);
    }

    @Test
    void aCommitAddsOnlyNewFilesThatCarryItsOwnToken() {
        long earlier = f.claim("log", MOVE);
        long token = f.claim("log", MOVE);
        Function<String, HandOff> adding = path -> new HandOff(
                EVENTS,
                "log",
                token,
                f.schemaId(),
                List.of(f.prefix("log", 0, 10)),
                new Destination.ToFiles("files", path, 10));
        String own = "data/" + FileToken.prefix(token) + "a";

        f.refuse(FOREIGN_FILE, adding.apply(FileToken.prefix(earlier) + "a"));
        f.refuse(FOREIGN_FILE, adding.apply(FileToken.prefix(token) + "directory/a"));
        for (String outside : List.of("/", "../", "a/../../", "s3://bucket/", "file:", "..\\")) {
            f.refuse(FOREIGN_FILE, adding.apply(outside + own), "within the source's location");
        }
        f.save(adding.apply(own));
        f.refuse(FOREIGN_FILE, adding.apply(own), "already");
        f.refuse(
                FOREIGN_FILE,
                new Fold(EVENTS, "files", f.claim("files", WRITE), f.schemaId(), null, List.of(), 1, own));
    }

    @Test
    void aFoldKeepsTheManifestsAddedMeanwhile() {
        f.save(f.copy("log", 0, 10));
        Fold fold = f.fold(f.claim("files", WRITE), f.schemaId(), f.manifests());
        f.save(f.copy("log", 0, 20));
        String meanwhile = f.manifests().get(1);

        f.save(fold);

        assertThat(f.manifests()).containsExactly(meanwhile);
        assertThat(f.table().source("files").files().snapshot())
                .isEqualTo(new Snapshot(fold.snapshotId(), fold.metadata(), f.schemaId()));
    }

    @Test
    void aFoldNamesTheCurrentSnapshotAndListedManifests() {
        f.save(f.copy("log", 0, 10));
        long folder = f.claim("files", WRITE);
        List<String> manifests = f.manifests();
        Fold overtaken = f.fold(folder, f.schemaId(), List.of());
        f.save(f.fold(folder, f.schemaId(), manifests));

        f.refuse(SNAPSHOT_MOVED, overtaken, "found none");
        f.refuse(SNAPSHOT_MOVED, f.fold(folder, f.schemaId(), manifests), manifests.get(0));
    }

    @Test
    void aFullListHoldsMoversBackUntilItIsFolded() {
        IntStream.rangeClosed(1, Limits.MANIFESTS_PER_SOURCE).forEach(to -> f.save(f.copy("log", 0, to)));
        HandOff waiting = f.copy("log", 0, 1_000_000);

        f.refuse(TOO_MANY_MANIFESTS, waiting, "Fold");
        f.save(f.fold(f.claim("files", WRITE), f.schemaId(), f.manifests()));
        f.save(waiting);
    }

    @Test
    void retentionNamesWhatRetainedVersionsUseAndNoMore() {
        HandOff handOff = f.copy("log", 0, 10);
        f.save(handOff);
        List<String> folded = f.manifests();
        f.save(f.fold(f.claim("files", WRITE), f.schemaId(), folded));
        f.save(f.alter(new SchemaEdit.Drop("price")));

        Retention early = f.catalog.retention(EVENTS);
        assertThat(early.stores().get(0).start().get(0)).isZero();
        assertThat(early.stores().get(1).fields()).contains("c4");
        assertThat(early.stores().get(2).manifests()).isEqualTo(folded);
        assertThat(early.hasEnded(handOff.token())).isFalse();

        f.outwaitRetention();
        Retention late = f.catalog.retention(EVENTS);
        assertThat(late.stores().get(0).start().get(0)).isEqualTo(10);
        assertThat(late.stores().get(1).fields()).containsExactly("c1", "c2", "c3");
        assertThat(late.stores().get(2).manifests()).isEmpty();
        assertThat(late.stores().get(2).snapshots()).hasSize(1);
        assertThat(late.hasEnded(handOff.token())).isTrue();
        assertThat(late.hasEnded(late.lastToken() + 1)).isFalse();
    }

    @Test
    void anAttachedTableTakesNoRowsAndSoCanBeReplacedOrDetached() {
        f.save(new AttachSource(EVENTS, f.schemaId(), attached("old", 1)));
        long mover = f.claim("log", MOVE);
        long folder = f.claim("old", WRITE);
        Destination into = new Destination.ToFiles("old", FileToken.prefix(mover) + "a", 10);

        f.refuse(
                WRONG_SOURCE_KIND,
                new HandOff(EVENTS, "log", mover, f.schemaId(), List.of(f.prefix("log", 0, 10)), into));
        f.refuse(
                WRONG_SOURCE_KIND,
                new Fold(EVENTS, "old", folder, f.schemaId(), 1L, List.of(), 2, FileToken.prefix(folder) + "a"));
        f.refuse(WRONG_SOURCE_KIND, AttachSource.replacing(EVENTS, f.schemaId(), attached("files", 2)));

        f.save(AttachSource.replacing(EVENTS, f.schemaId(), attached("old", 2)));
        assertThat(f.table().source("old").files().snapshot()).isEqualTo(new Snapshot(2, "v2.json", f.schemaId()));
        f.refuse(SOURCE_NOT_EMPTY, new DetachSource(EVENTS, f.schemaId(), "old"));
        f.save(new DetachSource(EVENTS, f.schemaId(), "old", true));
        assertThat(f.table().find("old")).isEmpty();
    }

    private static SourceSpec attached(String name, long snapshot) {
        SourceSpec.ExistingSnapshot existing = new SourceSpec.ExistingSnapshot(snapshot, "v" + snapshot + ".json");
        return new SourceSpec(name, SourceKind.FILES, "/old", 0, LaneVector.EMPTY, existing, 0, Map.of());
    }
}
