package io.fedcat.stores.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReadersTest {
    private static final TableName EVENTS = TableName.parse("test.events");
    private static final TableName AUDIT = TableName.parse("test.audit");

    private final InterruptedBoard board = new InterruptedBoard();
    private final InterruptedBoard roster = new InterruptedBoard();
    private final CatalogId catalogId = CatalogId.random();
    private final Holds holds = new Holds(board, roster, Optional.of(new InterruptedBoard()), catalogId);

    @Test
    void aTableThatAnEarlierReleaseHasFreedIsNotForgotten() {
        holds.take(AUDIT, 5, 1);

        new Holds(board, roster, catalogId).release(AUDIT, 6);

        assertThat(holds.doubts().forgottenReader(EVENTS, "log")).isEmpty();
    }

    @Test
    void theEndOfAnEarlierStayDoesNotExcuseALostHold() {
        holds.take(AUDIT, 5, 1);
        new Holds(board, roster, catalogId).release(AUDIT, 6);
        Map<InterruptedBoard, Map<String, byte[]>> copies =
                Map.of(board, Map.copyOf(board.notes), roster, Map.copyOf(roster.notes));
        holds.take(AUDIT, 7, 1);

        copies.forEach((original, notes) -> {
            original.notes.clear();
            original.notes.putAll(notes);
        });

        assertThat(holds.doubts().forgottenReader(EVENTS, "log"))
                .get()
                .asString()
                .contains(AUDIT.toString());
    }
}
