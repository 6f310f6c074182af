package io.fedcat.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.hold.Board;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What shows that a table without a key has been through a discard whose {@link DiscardedRows} may not all be noted. Its next export may
 * then have rows that were ingested before.
 */
final class EarlierDiscards {
    private final String prefix;

    /** Begins the name of a blank note, for a discard that left none. */
    private final String unnoted;

    /** The names of the discards' notes in each store that can be read. */
    private final Map<Board, List<String>> notes = new HashMap<>();

    private boolean isSalvaged;

    EarlierDiscards(Stores stores, Table table) {
        this.prefix = DiscardedRows.prefixOf(table);
        this.unnoted = prefix + "unnoted-";
        if (table.schema().columns().stream().anyMatch(Column::key)) {
            return;
        }
        List<StoreException> failures = new ArrayList<>();
        for (Source source : DiscardedRows.withBoards(table).toList()) {
            try {
                Store store = stores.open(table, source);
                isSalvaged |= store.isSalvaged();
                Board board = store.noticeBoard();
                notes.put(
                        board,
                        board.read().keySet().stream()
                                .filter(name -> name.startsWith(prefix))
                                .toList());
            } catch (StoreException whyItIsSalvaged) {
                failures.add(whyItIsSalvaged);
            }
        }
        // Each store has the same notes, so one that answers is enough.
        if (notes.isEmpty()) {
            failures.forEach(OutOfReachException::rethrowFrom);
        }
    }

    /** For a table that was salvaged before. It must come before the next salvage, which hides whether that one was discarded. */
    void noteIfAny() {
        if (!isSalvaged && notes.values().stream().allMatch(List::isEmpty)) {
            post(unnoted);
        }
    }

    /** For the discard of a salvage, which may have no row to note. */
    void ruleOut() {
        if (isSalvaged && !isRuledOut()) {
            post(prefix + "noted-");
        }
    }

    /** @param isInherited if so, an earlier release may have written the notes, and left rows out */
    boolean mayHideRows(boolean isInherited) {
        return notes.values().stream().anyMatch(names -> !names.isEmpty()) && (isInherited || !isRuledOut());
    }

    private boolean isRuledOut() {
        return notes.values().stream().flatMap(List::stream).anyMatch(name -> !name.startsWith(unnoted));
    }

    private void post(String start) {
        notes.keySet().forEach(board -> board.post(start + UUID.randomUUID(), "{}".getBytes(UTF_8)));
    }
}
