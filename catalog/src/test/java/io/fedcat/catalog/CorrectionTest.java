package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.TTL_MS;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.BOUND_AHEAD;
import static io.fedcat.model.error.ErrorCode.RANGE_CORRECTED;
import static io.fedcat.model.error.ErrorCode.ROW_LEFT;
import static io.fedcat.model.error.ErrorCode.ROW_SEALED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Seal;
import io.fedcat.model.table.Cut;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rule 4: corrections survive moves, and neither side starves the other. And rule 5, as far as it is the catalog's. */
class CorrectionTest {
    private final Fixture f = new Fixture();

    @BeforeEach
    void publishSomeRows() {
        f.publish("rows", 0, 10_000);
    }

    @Test
    void aHandOffCannotDropALaterCorrectionButItsCleanPrefixCanMove() {
        HandOff copied = f.copy("rows", 0, 100);
        long revision = copied.ranges().get(0).revision();
        f.save(f.correction(0, 90L, 60L));

        f.refuse(RANGE_CORRECTED, copied, "position 60");
        f.save(f.handOff("rows", copied.token(), f.schemaId(), new LaneRange(0, 0, 60, revision)));
        f.refuse(RANGE_CORRECTED, f.handOff("rows", copied.token(), f.schemaId(), new LaneRange(0, 60, 100, revision)));
    }

    @Test
    void aCorrectionStillCountsAfterItsLowestRowHasLeft() {
        LaneRange before = f.prefix("rows", 0, 100);
        f.save(f.correction(0, 10L, 90L));
        HandOff first = f.copy("rows", 0, 50);
        f.save(first);

        f.refuse(
                RANGE_CORRECTED,
                f.handOff("rows", first.token(), f.schemaId(), new LaneRange(0, 50, 100, before.revision())));
    }

    @Test
    void aHandOffCannotDodgeCorrectionsByNamingAFutureRevision() {
        f.refuse(
                BOUND_AHEAD,
                f.handOff(
                        "rows",
                        f.claim("rows", MOVE),
                        f.schemaId(),
                        new LaneRange(0, 0, 100, f.lanes("rows").revision().get(0) + 1)),
                "revision");
    }

    @Test
    void aHandOffCannotTakeRowsThatWerePublishedAfterItsRevision() {
        long mover = f.claim("rows", MOVE);
        long copied = f.lanes("rows").revision().get(0);
        f.publish("rows", 0, 10_005);

        f.refuse(
                RANGE_CORRECTED,
                f.handOff("rows", mover, f.schemaId(), new LaneRange(0, 0, 10_001, copied)),
                "position 10000");
        f.save(f.handOff("rows", mover, f.schemaId(), new LaneRange(0, 0, 10_000, copied)));
        f.refuse(RANGE_CORRECTED, f.handOff("rows", mover, f.schemaId(), new LaneRange(0, 10_000, 10_005, copied)));
    }

    @Test
    void norRowsThatCameFromTheLogSince() {
        f.publish("log", 0, 5);
        long copied = f.lanes("rows").revision().get(0);
        Destination rows = new Destination.ToRows(
                "rows", f.claim("rows", WRITE), List.of(new LaneRange(0, 10_000, 10_005, copied)));
        f.save(new HandOff(EVENTS, "log", f.claim("log", MOVE), f.schemaId(), List.of(f.prefix("log", 0, 5)), rows));

        f.refuse(
                RANGE_CORRECTED,
                f.handOff("rows", f.claim("rows", MOVE), f.schemaId(), new LaneRange(0, 0, 10_005, copied)));
    }

    @Test
    void aWholeLaneMovesUnsealedWhileItsWriterGoesOn() {
        LongStream.rangeClosed(1, 500).forEach(i -> f.publish("rows", 0, 10_000 + i));
        HandOff copied = f.copy("rows", 0, 10_500);
        LongStream.rangeClosed(1, 64).forEach(i -> f.publish("rows", 0, 10_500 + i));

        f.save(copied);
    }

    @Test
    void aSealedRangeMovesHoweverManyPublishesFollow() {
        HandOff copied = f.copy("rows", 0, 10_000);
        f.save(new Seal(EVENTS, "rows", copied.token(), 0, 10_000));
        LongStream.rangeClosed(1, 500).forEach(i -> f.publish("rows", 0, 1_000_000 * i));

        f.save(copied);
    }

    @Test
    void aCorrectionToARowThatHasLeftSaysSo() {
        Correct late = f.correction(0, 99L, 100L);
        f.save(f.copy("rows", 0, 100));

        f.refuse(ROW_LEFT, late, "found 99");
    }

    @Test
    void aSealedRangeMovesHoweverManyCorrectionsArriveAboveIt() {
        f.save(f.correction(0, 99L));
        HandOff copied = f.copy("rows", 0, 100);
        f.save(new Seal(EVENTS, "rows", copied.token(), 0, 100));

        f.refuse(ROW_SEALED, f.correction(0, 99L));
        LongStream.range(0, 200).forEach(i -> f.save(f.correction(0, 100 + 10 * i)));
        f.save(copied);
    }

    @Test
    void aDeadMoversSealBlocksNobody() {
        f.save(new Seal(EVENTS, "rows", f.claim("rows", MOVE), 0, 100));
        f.tick(TTL_MS);

        f.save(f.correction(0, 5L));
    }

    @Test
    void aCutShowsARevisionOnlyOnceItIsCommitted() {
        Correct staged = f.correction(0, 5L);
        Cut before = f.catalog.cut(List.of(EVENTS));
        f.save(staged);

        assertThat(before.table().source("rows").lanes().revision().get(0)).isEqualTo(1);
        assertThat(f.lanes("rows").revision().get(0)).isEqualTo(2);
    }

    @Test
    void rowsThatAreOnlyStagedCannotBeCorrectedSealedOrMoved() {
        f.refuse(BOUND_AHEAD, f.correction(0, 5L, 10_000L));
        f.refuse(BOUND_AHEAD, new Seal(EVENTS, "rows", f.claim("rows", MOVE), 0, 10_001));
        f.refuse(BOUND_AHEAD, f.copy("rows", 0, 10_001));
    }
}
