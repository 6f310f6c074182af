package io.fedcat.workers.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * What a table without a key knows of a salvage that an earlier release discarded without noting its {@link DiscardedRows}. If an export
 * finds more rows than were lost since, some are that salvage's, and only their values can show that they were ingested again.
 */
final class UnnotedDiscard {
    private final String prefix;

    /** Begins the names of blank notes, and goes on with a number of rows that were lost since. */
    private final String unnoted;

    /** The names of the discards' notes in each store that can be read. */
    private final Map<Board, List<String>> notes = new HashMap<>();

    private boolean isSalvaged;

    UnnotedDiscard(Stores stores, Table table) {
        this.prefix = DiscardedRows.prefixOf(table);
        this.unnoted = prefix + "unnoted-";
        if (table.schema().columns().stream().anyMatch(Column::key)) {
            return;
        }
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
                // The other stores have the same notes.
            }
        }
    }

    /** For a table that was salvaged before. It must come before the next salvage, which hides whether that one was discarded. */
    void noteIfAny() {
        if (!isSalvaged && notes.values().stream().allMatch(List::isEmpty)) {
            post(unnoted + "0-");
        }
    }

    void noteLoss(long rows) {
        if (rowsLostSince().isPresent()) {
            post(unnoted + rows + "-");
        }
    }

    /** For the discard of a salvage, which may have no row to note. */
    void ruleOut() {
        if (isSalvaged && !isRuledOut()) {
            post(prefix + "noted-");
        }
    }

    /** It is empty unless there may have been such a discard. */
    OptionalLong rowsLostSince() {
        return isRuledOut()
                ? OptionalLong.empty()
                : notes.values().stream()
                        .filter(names -> !names.isEmpty())
                        .mapToLong(names -> names.stream()
                                .map(name -> name.substring(unnoted.length()).replaceFirst("-.*", ""))
                                .filter(rows -> rows.matches("\\d{1,18}"))
                                .mapToLong(Long::parseLong)
                                .sum())
                        .max();
    }

    private boolean isRuledOut() {
        return notes.values().stream().flatMap(List::stream).anyMatch(name -> !name.startsWith(unnoted));
    }

    private void post(String start) {
        notes.keySet().forEach(board -> board.post(start + UUID.randomUUID(), "{}".getBytes(UTF_8)));
    }
}
