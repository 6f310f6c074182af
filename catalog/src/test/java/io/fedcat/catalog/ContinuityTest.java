package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.BOUND_AHEAD;
import static io.fedcat.model.error.ErrorCode.BOUND_BEHIND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.Correct;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules 2 and 7: a change begins where its lane stands, and conflicts with nothing that it does not touch. */
class ContinuityTest {
    private final Fixture f = new Fixture(256);

    @Test
    void aHandOffMovesTheBoundAndAddsTheManifestInOneVersion() {
        long published = f.publish("log", 0, 10);

        long version = f.save(f.copy("log", 0, 7));

        assertThat(version).isEqualTo(published + 1).isEqualTo(f.table().changedAt());
        assertThat(f.lanes("log").start().get(0)).isEqualTo(7);
        assertThat(f.manifests()).hasSize(1);
    }

    @Test
    void aHandOffBeginsAtStartAndStaysWithinEnd() {
        f.publish("log", 0, 10);
        HandOff first = f.copy("log", 0, 4);
        f.save(first);

        f.refuse(
                BOUND_BEHIND, f.handOff("log", first.token(), f.schemaId(), LaneRange.of(0, 3, 10)), "is 4", "found 3");
        f.refuse(BOUND_AHEAD, f.handOff("log", first.token(), f.schemaId(), LaneRange.of(0, 5, 10)));
        f.refuse(BOUND_AHEAD, f.handOff("log", first.token(), f.schemaId(), LaneRange.of(0, 4, 11)), "is 10");
    }

    @Test
    void aRowStoreIsExtendedFromItsEndAndRevision() {
        f.publish("rows", 0, 10);
        long token = f.claim("rows", WRITE);
        long revision = f.lanes("rows").revision().get(0);
        Function<LaneRange, Publish> publish =
                range -> new Publish(EVENTS, "rows", token, f.schemaId(), List.of(range));

        f.refuse(BOUND_BEHIND, publish.apply(new LaneRange(0, 9, 12, revision)), "end");
        f.refuse(BOUND_BEHIND, publish.apply(new LaneRange(0, 10, 12, 0)), "revision");
        f.refuse(BOUND_AHEAD, publish.apply(new LaneRange(0, 10, 12, revision + 1)), "revision");
        f.refuse(BOUND_BEHIND, new Correct(EVENTS, "rows", token, f.schemaId(), 0, 9, revision, List.of(3L)), "end");
        f.refuse(BOUND_BEHIND, new Correct(EVENTS, "rows", token, f.schemaId(), 0, 10, 0, List.of(3L)), "revision");
        f.save(publish.apply(new LaneRange(0, 10, 12, revision)));

        assertThat(f.lanes("rows").revision().get(0)).isEqualTo(Math.max(revision + 1, token));
    }

    @Test
    void aRevisionIsNumberedByTheClaimThatWroteIt() {
        f.claim("log", WRITE);
        long token = f.claim("rows", WRITE);

        f.save(new Publish(EVENTS, "rows", token, f.schemaId(), List.of(new LaneRange(0, 0, 10, 0))));
        assertThat(f.lanes("rows").revision().get(0)).isEqualTo(token).isGreaterThan(1);
        f.save(new Correct(EVENTS, "rows", token, f.schemaId(), 0, 10, token, List.of(3L)));
        assertThat(f.lanes("rows").revision().get(0)).isEqualTo(token + 1);
    }

    @Test
    void handOffsCopiedFromOneCutOnDifferentLanesAreAllSaved() {
        IntStream.range(0, 256).forEach(lane -> f.publish("log", lane, 10));
        List<HandOff> inFlight = IntStream.range(0, 256)
                .mapToObj(lane -> f.copy("log", lane, 10))
                .toList();

        inFlight.forEach(f::save);

        assertThat(f.lanes("log").start()).isEqualTo(f.lanes("log").end());
        assertThat(f.manifests()).hasSize(256);
    }

    @Test
    void theChangesOfACommitApplyTogetherOrNotAtAll() {
        TableName other = TableName.parse("tidewater.other");
        Publish publish = f.publication("log", 0, 10);
        Table before = f.table();

        assertRefused(
                f.submit(Commit.of("tester", Fixture.create(other, 1), publish, publish)), BOUND_BEHIND, "changes[2]");
        assertThat(f.table()).isSameAs(before);
        assertThat(f.catalog.find(other)).isNull();

        long version = f.save(Fixture.create(other, 1), publish, f.copy("log", 0, 10));
        assertThat(f.catalog.cut(List.of(EVENTS, other)).tables()).allMatch(table -> table.changedAt() == version);
    }
}
