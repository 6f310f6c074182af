package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.TimeSpan;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** How a table's definition says where its rows move, and how worker pools divide tables. */
class MovePolicyTest {
    private final Fixture f = new Fixture();

    @Test
    void aPolicySurvivesCommitsAndSnapshots() {
        f.save(set("log", "files"));
        f.publish("log", 0, 10);
        f.save(f.alter(Fixture.add("port")));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        assertThat(f.table().source("log").move()).isEqualTo(to("files"));
    }

    @Test
    void aHandOffThatIsUnderWayOutlivesANewPolicy() {
        f.publish("log", 0, 10);
        HandOff copied = f.copy("log", 0, 10);
        f.save(set("log", "rows"));

        f.save(copied);
    }

    @Test
    void aPolicyMustNameAPossibleRoute() {
        f.refuse(ErrorCode.UNKNOWN_SOURCE, set("log", "lake"), "'lake'");
        f.refuse(ErrorCode.WRONG_SOURCE_KIND, set("rows", "log"), "rows to log");
        f.refuse(
                ErrorCode.WRONG_SOURCE_KIND,
                new AttachSource(
                        EVENTS, f.schemaId(), SourceSpec.files("more", "/more").moving(to("files"))),
                "files to files");
    }

    @Test
    void detachingTheDestinationRemovesThePolicy() {
        f.save(set("log", "files"));
        f.save(new DetachSource(EVENTS, f.schemaId(), "files"));

        assertThat(f.table().source("log").move()).isNull();
    }

    @Test
    void aPoolClaimIsListedAndAllowsNoCommit() {
        long token = f.claim("log", ClaimKind.POOL);
        assertThat(listedPool()).isNotNull();
        f.refuse(ErrorCode.CLAIM_MISMATCH, new Publish(EVENTS, "log", token, 0, List.of(LaneRange.of(0, 0, 1))));

        f.tick(Fixture.TTL_MS);
        assertThat(listedPool()).isNull();
    }

    private @Nullable String listedPool() {
        return f.catalog.tables(null, null, 1).tables().get(0).pool();
    }

    private SetMovePolicy set(String source, String destination) {
        return new SetMovePolicy(EVENTS, f.schemaId(), source, to(destination));
    }

    private static MovePolicy to(String destination) {
        return new MovePolicy(destination, TimeSpan.parse("2m"), TimeSpan.parse("1500ms"));
    }
}
