package io.fedcat.stores.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HoldsTest {
    private static final TableName EVENTS = TableName.parse("test.events");
    private static final TableName AUDIT = TableName.parse("test.audit");
    private static final long RESTORED_AT = 1000;
    private static final Map<String, byte[]> PERMIT = permit();

    private final InterruptedBoard board = new InterruptedBoard();
    private final CatalogId catalogId = CatalogId.random();
    private final InterruptedBoard roster = new InterruptedBoard();
    private final Holds holds = new Holds(board, roster, catalogId);
    private final Holds ofAnotherCatalog = new Holds(board, roster, CatalogId.random());

    /** More than a collector takes, so that the last ones come after it has decided. */
    static IntStream steps() {
        return IntStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void aTableThatJoinsAtAnyStepOfACollectorIsSparedOrTold(int step) {
        AtomicLong floor = new AtomicLong();
        board.before(step, () -> floor.set(holds.take(AUDIT, 7, 1).get(0)));

        long trimmedTo = collect(EVENTS, 5, LaneVector.of(100)).get(0);
        board.finish();

        assertThat(trimmedTo).isLessThanOrEqualTo(floor.get());
    }

    @ParameterizedTest
    @MethodSource("steps")
    void twoCollectorsOfOneTableNeverLeaveItWithoutAHold(int step) {
        collect(EVENTS, 5, LaneVector.of(10));
        board.before(step, () -> collect(EVENTS, 6, LaneVector.of(30)));

        collect(EVENTS, 6, LaneVector.of(20));
        board.finish();

        assertThat(collect(AUDIT, 7, LaneVector.of(100)).get(0)).isBetween(20L, 30L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"take", "move", "release"})
    void whoeverBeginsALostRosterAgainEntersTheOtherHolders(String firstWrite) {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        holds.take(EVENTS, 5, 1);
        roster.notes.clear();

        switch (firstWrite) {
            case "take" -> holds.take(EVENTS, 5, 1);
            case "move" -> collect(EVENTS, 5, LaneVector.of(100));
            default -> holds.release(EVENTS, 5);
        }
        board.notes.clear();
        holds.take(EVENTS, 6, 1);

        assertThat(holds.doubts().lostHold()).get().asString().contains("test.audit");
        ofAnotherCatalog.take(AUDIT, 7, 1);
        assertThat(holds.doubts().lostHold()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("steps")
    void aTableThatLeavesWhileAnotherEntersItIsNotWaitedFor(int step) {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        roster.notes.clear();
        roster.before(step, () -> ofAnotherCatalog.release(AUDIT, 7));

        holds.take(EVENTS, 5, 1);
        roster.finish();

        assertThat(holds.doubts().lostHold()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"take", "move"})
    void aTableWhoseHoldIsLostIsNotForgottenWhenTheRosterIsLostToo(String firstWrite) {
        loseTheHoldsOfTwoCatalogs();
        if (firstWrite.equals("take")) {
            holds.take(EVENTS, 5, 1);
        } else {
            holds.move(EVENTS, 5, LaneVector.of(100), LaneBounds.NONE);
        }

        roster.notes.clear();

        assertThat(holds.doubts().lostHold()).get().asString().contains("test.audit");
        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(0));
        assertThat(holds.doubts().lostBoards(EVENTS, "log")).get().asString().contains("table trim test.events log");
    }

    @ParameterizedTest
    @MethodSource("steps")
    void aRosterThatIsLostWhileAHoldIsPostedAgainLetsNothingBeTrimmed(int step) {
        loseTheHoldsOfTwoCatalogs();
        roster.before(step, roster.notes::clear);

        holds.keepAllIfForgotten(EVENTS, 5);
        holds.take(EVENTS, 5, 1);
        roster.finish();

        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(0));
    }

    @Test
    void aCatalogIsGivenUpByDeletingTheRosterAndThenDiscarding() {
        loseTheHoldsOfTwoCatalogs();
        holds.take(EVENTS, 5, 1);
        holds.keepMarks().discardKept(EVENTS, 5);
        assertThat(holds.doubts().lostHold()).isPresent();

        roster.notes.clear();
        holds.take(EVENTS, 5, 1);
        holds.keepMarks().discardKept(EVENTS, 5);

        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(100));
        assertThat(holds.doubts().lostHold()).isEmpty();
    }

    @Test
    void aHoldThatIsBackBeforeTheRosterIsLostNeedsNoDiscard() {
        loseTheHoldsOfTwoCatalogs();
        holds.take(EVENTS, 5, 1);
        ofAnotherCatalog.move(AUDIT, 7, LaneVector.of(30), LaneBounds.NONE);
        roster.notes.clear();

        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(30));
        assertThat(board.notes.keySet()).allMatch(name -> name.startsWith("hold-") || name.startsWith("floor-"));
    }

    @ParameterizedTest
    @MethodSource("steps")
    void aTableThatIsJoiningOrLeavingRaisesNoAlarm(int step) {
        roster.before(step, () -> holds.take(EVENTS, 5, 1));
        board.before(step, () -> holds.take(EVENTS, 5, 1));
        ofAnotherCatalog.take(AUDIT, 7, 1);
        ofAnotherCatalog.release(AUDIT, 7);
        roster.finish();
        board.finish();

        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(100));
        assertThat(holds.doubts().lostHold()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("steps")
    void aTableThatLeavesWhileItsLostHoldIsNotedIsNotWaitedFor(int step) {
        loseTheHoldsOfTwoCatalogs();
        board.before(step, () -> ofAnotherCatalog.release(AUDIT, 7));

        holds.take(EVENTS, 5, 1);
        board.finish();

        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(100));
        assertThat(holds.doubts().lostHold()).isEmpty();
    }

    /** Each letter is a loss, of the holds, the roster or both. One table's collector runs after each. */
    @ParameterizedTest
    @ValueSource(strings = {"bh", "hrh", "hrrh", "rhrh", "brhrh", "hhrhh"})
    void noRunOfLossesMakesTheBoardsForgetThatATableIsMissing(String losses) {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        holds.take(EVENTS, 5, 1);

        for (int loss : losses.chars().toArray()) {
            if (loss != 'r') {
                board.notes.clear();
            }
            if (loss != 'h') {
                roster.notes.clear();
            }
            holds.keepAllIfForgotten(EVENTS, 5);
            holds.move(EVENTS, 5, LaneVector.of(100), LaneBounds.NONE);
        }

        assertThat(trimmableWithAPermit(LaneVector.of(100))).isEqualTo(LaneVector.of(0));
        holds.keepMarks().discardKept(EVENTS, 5);
        assertThat(collect(EVENTS, 5, LaneVector.of(100))).isEqualTo(LaneVector.of(100));
        assertThat(roster.notes).hasSize(1);
    }

    @Test
    void theDiscardOfALossLastsOnALogThatAllTablesHaveLeft() {
        holds.keepAllIfForgotten(EVENTS, 5);
        holds.take(EVENTS, 5, 1);
        holds.release(EVENTS, 5);

        holds.keepMarks().discardKept(EVENTS, 5);
        holds.release(EVENTS, 5);

        assertThat(holds.keepMarks().kept(EVENTS)).isEmpty();
    }

    private void loseTheHoldsOfTwoCatalogs() {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        holds.take(EVENTS, 5, 1);
        board.notes.clear();
    }

    @Test
    void aRestoreTakesBackTheSearchForCopiesThatItsBackupDoesNotHave() {
        proofs(0).note(shownFrom(100, 5));

        restoreFrom(10, 10);

        assertThat(checkedAfterTheRestore()).isEqualTo(LaneVector.of(10, 5));
    }

    @Test
    void theHoldOfALostCatalogIsNoProofOfASearchBeyondItsBackup() {
        holds.move(EVENTS, 5, LaneVector.of(100, 5), LaneBounds.NONE);

        restoreFrom(10, 10);

        assertThat(checkedAfterTheRestore()).isEqualTo(LaneVector.of(10, 5));
    }

    @Test
    void aLostCatalogsCollectorThatWakesUpAddsNoProof() {
        restoreFrom(10, 10);
        proofs(RESTORED_AT).note(shownFrom(20, 20));

        proofs(0).note(shownFrom(100, 100));

        assertThat(checkedAfterTheRestore()).isEqualTo(LaneVector.of(20, 20));
    }

    private void restoreFrom(long... start) {
        holds.take(EVENTS, RESTORED_AT, 2);
        holds.keepMarks().keepAfterRestore(EVENTS, RESTORED_AT, shownFrom(start), shownFrom(start)::end);
    }

    private LaneVector checkedAfterTheRestore() {
        return proofs(RESTORED_AT).checked(1, shownFrom(100, 100), LaneVector.EMPTY);
    }

    private CopyProofs proofs(long restoredAt) {
        Tenancy tenancy =
                new Tenancy(catalogId, EVENTS, 1, "log", SourceKind.LOG, new Location("/log"), null, restoredAt);
        return new CopyProofs(holds, tenancy, sound -> {});
    }

    private static LaneBounds shownFrom(long... start) {
        return new LaneBounds(LaneVector.of(start), LaneVector.of(100, 100), LaneVector.EMPTY);
    }

    @Test
    void anOldRetentionNeitherMovesNorEndsTheHoldOfALogThatWasAttachedAgain() {
        collect(EVENTS, 5, LaneVector.of(0));
        holds.take(EVENTS, 9, 1);

        holds.release(EVENTS, 8);

        assertThat(collect(EVENTS, 6, LaneVector.of(100))).isEqualTo(LaneVector.of(0));
        assertThat(collect(EVENTS, 9, LaneVector.of(40))).isEqualTo(LaneVector.of(40));
    }

    @Test
    void theFloorNeverGoesBackAndNotesDoNotPileUp() {
        collect(EVENTS, 6, LaneVector.of(50, 60));
        collect(EVENTS, 5, LaneVector.of(10));
        assertThat(holds.take(EVENTS, 6, 3)).isEqualTo(LaneVector.of(50, 60, 0));

        collect(EVENTS, 7, LaneVector.of(70, 60));
        holds.take(EVENTS, 7, 2);
        assertThat(board.read()).hasSize(2);
    }

    private LaneVector collect(TableName table, long version, LaneVector start) {
        holds.move(table, version, start, LaneBounds.NONE);
        return trimmableWithAPermit(start);
    }

    /** These tests are of the guards that hold even if an operator gives a permit wrongly. */
    private LaneVector trimmableWithAPermit(LaneVector start) {
        board.notes.putAll(PERMIT);
        try {
            return holds.trimmable(start);
        } finally {
            board.notes.keySet().removeAll(PERMIT.keySet());
        }
    }

    private static Map<String, byte[]> permit() {
        InterruptedBoard board = new InterruptedBoard();
        new TrimPermit(board).ask(notes -> true);
        return board.notes;
    }
}
