package io.fedcat.workers.collect;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Tenancy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The {@link Survey} of a table's row stores, at a cost that follows what has arrived and not what is there. A row that another program
 * has removed is lost only once its record in the log is let go, so each row is counted in every round that may do that. The other rows
 * take turns.
 */
final class RowSurvey {
    /** So many of a store's other positions are counted in a round. */
    static final long COUNTED_IN_TURN = 4_000_000;

    private record Lane(long tableId, long restoredAt, String source, int number) {}

    /** The positions that a round counts because their records may go. */
    private record Due(long from, long to) {}

    private final Stores stores;
    private final long countedInTurn;

    /** What was due when the logs were last left as they were. It is due again. */
    private final Map<Lane, Due> pending = new HashMap<>();

    RowSurvey(Stores stores, long countedInTurn) {
        this.countedInTurn = countedInTurn;
        this.stores = stores;
    }

    /** @throws io.fedcat.stores.error.StoreException if the store lacks a revision or a row */
    void require(Table table, Source source, Retention retention) {
        RowStore store = stores.rows(table, source);
        // While the collection is paused, nothing is let go.
        LaneVector horizon =
                retention.paused() || table.sources().stream().noneMatch(log -> log.kind() == SourceKind.LOG)
                        ? LaneVector.EMPTY
                        : Tenancy.of(table, source).lowest(retention, Retention.Store::revision);
        List<Lane> lanes = IntStream.range(0, source.lanes().count())
                .mapToObj(number -> new Lane(table.id(), table.restoredAt(), source.name(), number))
                .toList();
        EachLane.map(lanes, lane -> {
                    LaneRange shown = LaneRange.shownBy(source, lane.number());
                    store.spotCheck(shown, countedInTurn / lanes.size());
                    if (shown.length() == 0 || lane.number() >= horizon.size()) {
                        return Map.<Lane, Due>of();
                    }
                    // Nothing tells how far an earlier collector has trimmed the logs.
                    Due earlier = pending.get(lane);
                    long from = earlier == null ? 0 : earlier.from();
                    long to = store.endAt(lane.number(), horizon.get(lane.number()));
                    LaneRange due = shown.onFrom(from).upTo(to);
                    if (due.length() > 0 && shown.length() > countedInTurn / lanes.size()) {
                        store.requireHeld(due);
                    }
                    return Map.of(lane, new Due(from, to));
                })
                .forEach(pending::putAll);
    }

    /** Counts all rows whose records were let go, before a log is trimmed of what it has kept nevertheless. */
    void requireAllAgain(Table table, Retention retention) {
        pending.clear();
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .forEach(source -> require(table, source, retention));
    }

    /** Notes that every log has let go of what the last retention allowed. */
    void noteLogsCollected() {
        pending.replaceAll((lane, due) -> new Due(due.to(), due.to()));
    }
}
