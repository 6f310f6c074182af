package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import java.util.List;
import org.junit.jupiter.api.Test;

class EditTest {
    private final Fixture f = new Fixture();
    private int files;

    @Test
    void handOffsFoldsAndSnapshotsKeepTheDeadAndPinnedCutsDoNotSeeThem() {
        f.publish("log", 0, 10);
        HandOff copiedBefore = f.copy("log", 0, 10);
        f.submit(new TakePin("before", null, "ana", 60_000)).orThrow();
        Edit update = edit(3, 2, 0);
        f.save(update);
        f.save(copiedBefore);
        f.save(f.fold(f.claim("files", ClaimKind.WRITE), f.schemaId(), f.manifests()));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(f.table().edits()).isEqualTo(new Edits(1, 0, 2, List.of(update.dead())));
        Cut pinned = f.catalog.cutAtPin("before", List.of(EVENTS));
        assertThat(pinned.readableBy(FormatLevel.LEVEL_11).tables().get(0).edits())
                .isEqualTo(Edits.NONE);
        assertThatThrownBy(() -> f.catalog.cut(List.of(EVENTS)).readableBy(FormatLevel.LEVEL_11))
                .isInstanceOf(CatalogException.class);
        f.refuse(ErrorCode.SOURCE_NOT_EMPTY, new DetachSource(EVENTS, f.schemaId(), "files"));
    }

    @Test
    void anEditIsFencedAndFollowsTheLastEditAndTheSchema() {
        Edit first = edit(1, 0, 0);
        Edit second = edit(1, 0, 0);
        f.refuse(ErrorCode.CLAIM_ENDED, first);
        f.save(second);
        f.refuse(ErrorCode.BOUND_BEHIND, second);
        Edit old = edit(1, 0, 0);
        f.save(f.alter(Fixture.add("note")));
        f.refuse(ErrorCode.SCHEMA_CHANGED, old);
        f.refuse(
                ErrorCode.FOREIGN_FILE,
                new Edit(
                        EVENTS,
                        "files",
                        old.token(),
                        f.schemaId(),
                        1,
                        0,
                        List.of(),
                        first.dead(),
                        null,
                        0,
                        false,
                        null));
        assertRefused(f.acquire("log", ClaimKind.EDIT, "", false), ErrorCode.WRONG_SOURCE_KIND);
    }

    @Test
    void theDeadOnlyGrowAndAbsorbedFilesAreRetained() {
        f.save(edit(5, 0, 0));
        String absorbed = f.table().edits().dead().get(0).path();
        f.refuse(ErrorCode.MALFORMED, edit(4, 0, 0, absorbed));
        f.refuse(ErrorCode.SNAPSHOT_MOVED, edit(9, 0, 0, "dead/t1-other"));
        f.save(edit(6, 0, 0, absorbed));
        String kept = f.table().edits().dead().get(0).path();

        assertThat(retainedDeadFiles()).containsExactlyInAnyOrder(absorbed, kept);
        f.outwaitRetention();
        assertThat(retainedDeadFiles()).containsExactly(kept);
        f.save(new Edit(
                EVENTS,
                "files",
                f.claim("files", ClaimKind.EDIT),
                f.schemaId(),
                2,
                0,
                List.of(kept),
                null,
                null,
                0,
                true,
                null));
        assertThat(f.table().edits()).isEqualTo(new Edits(3, 3, 0, List.of()));
    }

    @Test
    void anEditAndACorrectionRefuseWhicheverComesSecond() {
        long readAt = f.publish("rows", 0, 10);
        f.save(f.correction(0, 3L));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        f.refuse(ErrorCode.RANGE_CORRECTED, edit(1, 0, readAt));
        f.save(edit(1, 0, f.catalog.version()));
        f.refuse(ErrorCode.BOUND_BEHIND, f.correction(0, 4L));

        Correct c = f.correction(0, 4L);
        Correct again =
                new Correct(EVENTS, "rows", c.token(), c.schemaId(), 0, c.end(), c.revision(), c.positions(), 0, 1);
        long token = f.submit(new AcquireClaim(EVENTS, "files", ClaimKind.EDIT, LaneSet.NONE, "other", 1000, true))
                .orThrow()
                .claim()
                .token();
        f.refuse(ErrorCode.CLAIM_HELD, again);
        f.submit(new ReleaseClaim(token)).orThrow();
        f.save(again);
    }

    @Test
    void screeningPublishersCommuteWithEachOtherAndWithAStatement() {
        f.save(edit(1, 0, 0));
        Edit statement = edit(2, 0, 0, f.table().edits().dead().get(0).path());
        Publish one = f.publication("log", 0, 10);
        Publish other = f.publication("log", 1, 10);

        f.refuse(ErrorCode.CLAIM_MISMATCH, screening(one));
        f.save(one, screening(one));
        f.save(other, screening(other));
        f.save(statement);

        assertThat(f.table().edits().count()).isEqualTo(2);
        assertThat(f.table().edits().deadOrigins()).isEqualTo(4);
    }

    @Test
    void aLogComesBackWithItsDeathsOrNotAtAll() {
        f.publish("log", 0, 10);
        f.save(edit(1, 0, 0));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log", true));

        f.refuse(ErrorCode.SOURCE_EXISTS, attach("log", "/other", LaneSet.NONE), "never used");
        f.refuse(ErrorCode.SOURCE_EXISTS, attach("log", "/log", LaneSet.of(0)), "never used");
        f.refuse(ErrorCode.SOURCE_EXISTS, attach("again", "/log", LaneSet.NONE), "an edit in the same commit");
        f.save(attach("log", "/log", LaneSet.NONE));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log", true));
        f.save(edit(1, 0, 0), attach("again", "/log", LaneSet.of(1)));
        f.refuse(ErrorCode.SOURCE_EXISTS, attach("log", "/other", LaneSet.NONE), "never used");
    }

    @Test
    void aKeyedTableTakesNoPublishWithoutAnEdit() {
        List<SourceSpec> sources =
                List.of(SourceSpec.log("log", "/keyed", 4), SourceSpec.files("files", "/keyed-files"));
        f.save(new DropTable(EVENTS, f.schemaId()));
        f.save(new CreateTable(EVENTS, Fixture.COLUMNS, sources, new UpsertSpec(List.of(), null, 0)));

        f.refuse(ErrorCode.CLAIM_MISMATCH, f.publication("log", 0, 10), "an edit earlier in the commit");
    }

    @Test
    void onceAnEditOfAKeyedTableHasNamedItsAuthorEachMust() {
        f.save(new DetachSource(EVENTS, f.schemaId(), "rows"));
        f.save(
                edit(1, 0, 0),
                new SetUpsert(
                        EVENTS,
                        f.schemaId(),
                        Json.read("{}".getBytes(UTF_8), UpsertSpec.class),
                        f.lanes("log").end()));
        f.save(edit(1, 1, 0));
        f.save(edit(1, 1, 0).by(Author.STATEMENT));
        assertThat(f.catalog.hasRowsOfOtherAuthors(EVENTS)).isFalse();
        f.save(edit(1, 1, 0).by(Author.RECORD));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        f.refuse(ErrorCode.UNKNOWN_ROUTE, edit(1, 0, 0), "Upgrade this client");
        assertThat(f.catalog.hasRowsOfOtherAuthors(EVENTS)).isTrue();
    }

    @Test
    void anEarlierLevelTakesNoneOfIt() {
        Fixture old = new Fixture(FormatLevel.LEVEL_11);
        assertRefused(old.acquire("files", ClaimKind.EDIT, "", false), ErrorCode.LEVEL_TOO_LOW);
        assertThat(Commit.of("ana", edit(1, 0, 0)).level()).isEqualTo(FormatLevel.LEVEL_12);
    }

    private List<String> retainedDeadFiles() {
        return f.catalog.retention(EVENTS).stores().stream()
                .flatMap(store -> store.deadFiles().stream())
                .toList();
    }

    private AttachSource attach(String name, String location, LaneSet truncated) {
        return new AttachSource(EVENTS, f.schemaId(), SourceSpec.log(name, location, 4), truncated);
    }

    private Edit screening(Publish publish) {
        return new Edit(
                EVENTS,
                "files",
                publish.token(),
                f.schemaId(),
                0,
                0,
                List.of(),
                dead(publish.token(), 1),
                null,
                0,
                false,
                "log");
    }

    private Edit edit(long dead, long rows, long readAt, String... absorbs) {
        long token = f.claim("files", ClaimKind.EDIT);
        String manifest = rows == 0 ? null : FileToken.prefix(token) + ++files;
        return new Edit(
                EVENTS,
                "files",
                token,
                f.schemaId(),
                f.table().edits().count(),
                readAt,
                List.of(absorbs),
                dead(token, dead),
                manifest,
                rows,
                false,
                null);
    }

    private DeadFile dead(long token, long origins) {
        return new DeadFile("dead/" + FileToken.prefix(token) + ++files, origins);
    }
}
