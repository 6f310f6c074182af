package io.fedcat.stores.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TrimPermitTest {
    private static final TableName EVENTS = TableName.parse("test.events");
    private static final TableName AUDIT = TableName.parse("test.audit");
    private static final LaneVector MOVED = LaneVector.of(100);
    private static final LaneVector NOTHING = LaneVector.of(0);

    private final InterruptedBoard board = new InterruptedBoard();
    private final InterruptedBoard roster = new InterruptedBoard();
    private final CatalogId catalogId = CatalogId.random();
    private final CatalogId otherId = CatalogId.random();
    private final Holds holds = new Holds(board, roster, catalogId);
    private final Holds ofAnotherCatalog = new Holds(board, roster, otherId);

    /** More than any one call takes. */
    static IntStream steps() {
        return IntStream.range(0, 16);
    }

    @Test
    void nothingIsTrimmedUntilSomebodyConfirmsTheHolders() {
        holds.take(EVENTS, 5, 1);
        ofAnotherCatalog.move(AUDIT, 7, LaneVector.of(30), LaneBounds.NONE);
        assertThat(holds.permitTrimming(holders -> false)).isFalse();
        assertThat(collect()).isEqualTo(NOTHING);
        assertThat(holds.floors().floor(1)).isEqualTo(NOTHING);

        List<Holder> both = List.of(new Holder(otherId, AUDIT), new Holder(catalogId, EVENTS));
        assertThat(holds.permitTrimming(both::equals)).isTrue();

        assertThat(collect()).isEqualTo(LaneVector.of(30));
        assertThat(holds.doubts().missingPermit(EVENTS, "log")).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("steps")
    void boardsThatAreLostAtAnyStepOfACollectorLetNothingBeTrimmed(int step) {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        holds.permitTrimming(holders -> true);
        board.before(step, this::loseBothBoards);

        assertThat(collect()).isEqualTo(NOTHING);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void anAnswerAboutLostHoldsIsNoPermitForTheirSuccessors(int step) {
        ofAnotherCatalog.take(AUDIT, 7, 1);
        board.before(step, this::loseBothBoards);

        holds.permitTrimming(holders -> holders.contains(new Holder(otherId, AUDIT)));
        board.finish();

        assertThat(collect()).isEqualTo(NOTHING);
    }

    @Test
    void aLogThatHasAHoldFromBeforePermitsGoesOnBeingTrimmed() {
        postHoldOfLevel11(catalogId, EVENTS);

        assertThat(collect()).isEqualTo(MOVED);
        assertThat(collect()).as("once that hold has been replaced").isEqualTo(MOVED);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void suchAHoldIsNoPermitForTheBoardThatReplacesItsOwn(int step) {
        postHoldOfLevel11(otherId, AUDIT);
        board.before(step, this::loseBothBoards);

        holds.take(EVENTS, 5, 1);
        board.finish();

        assertThat(collect()).isEqualTo(NOTHING);
    }

    @Test
    void aPermitEndsTheKeepMarkOfALossAndRepeatingItAddsNoNote() {
        holds.keepAllIfForgotten(EVENTS, 5);
        holds.take(EVENTS, 5, 1);
        assertThat(holds.keepMarks().kept(EVENTS)).hasSize(1);

        holds.permitTrimming(holders -> true);
        assertThat(collect()).isEqualTo(MOVED);
        assertThat(holds.keepMarks().kept(EVENTS)).isEmpty();

        int notes = board.notes.size();
        holds.permitTrimming(holders -> true);
        assertThat(board.notes).hasSize(notes);
    }

    private void postHoldOfLevel11(CatalogId catalog, TableName table) {
        LaneVector none = LaneVector.EMPTY;
        board.notes.put("hold-" + UUID.randomUUID(), Json.write(new Note(catalog, table, 5, none, none, none)));
    }

    private void loseBothBoards() {
        board.notes.clear();
        roster.notes.clear();
    }

    private LaneVector collect() {
        holds.move(EVENTS, 5, MOVED, LaneBounds.NONE);
        return holds.trimmable(MOVED);
    }
}
