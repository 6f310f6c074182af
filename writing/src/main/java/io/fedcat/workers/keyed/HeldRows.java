package io.fedcat.workers.keyed;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Mark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The dead rows that a transaction may still {@linkplain DisplacedRows give back} to their keys. Publishers mark them, so that folders
 * leave them in their files until that transaction's lane has gone on to a later one.
 */
public final class HeldRows {
    /** In the number for an origin, the lane lies below this bit, and the position above it. */
    private static final long OF_AN_EDIT = 1 << 20;

    /** In place of one more than the lane of a row's transaction. */
    private static final int RELEASED = 0;

    private final KeyStates states;
    private final int lanes;

    /** By its mark, what this round adds to each count of held rows. */
    private final Map<Key, Integer> gained = new HashMap<>();

    /** The latest transaction of each lane in this round. */
    private final Map<Integer, Order> latest = new HashMap<>();

    HeldRows(KeyStates states, int lanes) {
        this.lanes = lanes;
        this.states = states;
    }

    /** It reads all the graves of a table that may have any. */
    public static DeadSet of(Stores stores, Table table) {
        DeadSet.Builder held = new DeadSet.Builder();
        table.sources().stream()
                .filter(log -> log.kind() == SourceKind.LOG
                        && table.schema().recordFormat() == Upsert.Format.DEBEZIUM
                        && ChangeRecords.ofKeys(table, log).isByLsn())
                .forEach(log -> numbersIn(GraveFiles.of(stores, table))
                        .forEach(number -> held.add(originOf(log.name(), number))));
        return held.build();
    }

    static long numberOf(Origin row) {
        return row.position() * 2 * OF_AN_EDIT + (row.source().equals(Edits.SOURCE) ? OF_AN_EDIT : 0) + row.lane();
    }

    static Origin originOf(String log, long number) {
        return new Origin(
                (number & OF_AN_EDIT) == 0 ? log : Edits.SOURCE,
                (int) (number % OF_AN_EDIT),
                number / (2 * OF_AN_EDIT));
    }

    /** For each record. */
    void met(int lane, Order transaction) {
        if (transaction.isAbove(latest.getOrDefault(lane, Order.NONE))) {
            latest.put(lane, transaction);
        }
    }

    /** Call it after all records. */
    void hold(Origin row, Order transaction, int lane) {
        if (transaction.tiesWith(latest.getOrDefault(lane, Order.NONE))) {
            states.bury(Mark.HELD.of(numberOf(row)), new Grave(Grave.Kind.MARK, transaction, lane + 1));
            gained.merge(countOf(lane, transaction), 1, Integer::sum);
            if (!isHolding(lane, transaction)) {
                states.mark(Mark.HOLDING.of(lane), transaction);
            }
        }
    }

    void release(Origin row, Order transaction, int lane) {
        gained.merge(countOf(lane, transaction), -1, Integer::sum);
        states.bury(Mark.HELD.of(numberOf(row)), new Grave(Grave.Kind.MARK, transaction, RELEASED));
    }

    /** For a transaction whose change of key displaces a row. Such a one may have any number of keys doubled at once. */
    void movedOntoARow(Order transaction) {
        if (!hasMovedOntoARow(transaction)) {
            states.mark(Mark.MOVED_ONTO_A_ROW.of(Mark.TABLE, transaction), transaction);
        }
    }

    /** Ends the holds of earlier transactions, and says whether one still needs all its marks. */
    void finish() {
        latest.forEach((lane, transaction) -> {
            Order heldFrom = states.markOf(Mark.HELD_FROM.of(lane)).orElse(Order.NONE);
            if (states.markOf(Mark.HOLDING.of(lane))
                            .filter(last -> !heldFrom.isAbove(last))
                            .isPresent()
                    && transaction.isAbove(heldFrom)) {
                states.mark(Mark.HELD_FROM.of(lane), transaction);
            }
        });
        gained.forEach((count, more) ->
                states.bury(count, new Grave(Grave.Kind.MARK, Order.NONE, Math.max(0, numberIn(count) + more))));
        Key mark = Mark.UNFINISHED.of(Mark.TABLE);
        boolean wasUnfinished = numberIn(mark) == 1;
        boolean isUnfinished = latest.entrySet().stream()
                        .anyMatch(
                                lane -> isHolding(lane.getKey(), lane.getValue()) && hasMovedOntoARow(lane.getValue()))
                || (wasUnfinished && IntStream.range(0, lanes).anyMatch(this::waitsWithHeldRows));
        if (isUnfinished || wasUnfinished) {
            states.bury(mark, new Grave(Grave.Kind.MARK, Order.NONE, isUnfinished ? 1 : 0));
        }
    }

    /** For a lane that has no record in this round. One whose rows are all released may stay idle for good. */
    private boolean waitsWithHeldRows(int lane) {
        Order transaction = states.markOf(Mark.HOLDING.of(lane)).orElse(Order.NONE);
        return !latest.containsKey(lane)
                && numberIn(countOf(lane, transaction)) > 0
                && hasMovedOntoARow(transaction)
                && !states.markOf(Mark.HELD_FROM.of(lane)).orElse(Order.NONE).isAbove(transaction);
    }

    private int numberIn(Key mark) {
        Grave grave = states.grave(mark);
        return grave == null ? 0 : grave.lane();
    }

    private static Key countOf(int lane, Order transaction) {
        return Mark.HELD_COUNT.of(Mark.TABLE.with(lane), transaction);
    }

    private boolean isHolding(int lane, Order transaction) {
        return states.markOf(Mark.HOLDING.of(lane))
                .filter(transaction::tiesWith)
                .isPresent();
    }

    private boolean hasMovedOntoARow(Order transaction) {
        return states.markOf(Mark.MOVED_ONTO_A_ROW.of(Mark.TABLE, transaction)).isPresent();
    }

    private static List<Long> numbersIn(GraveFiles files) {
        Map<Long, Grave> holds = new HashMap<>();
        Map<Long, Order> heldFrom = new HashMap<>();
        try {
            files.inForce()
                    .forEach(file -> files.read(file, (key, grave) -> {
                        if (Mark.HELD.has(key)) {
                            holds.put(key.low(), grave);
                        } else if (Mark.HELD_FROM.has(key)) {
                            heldFrom.put(key.low(), grave.order());
                        }
                    }));
        } catch (MissingDataException publishersReportIt) {
            return List.of();
        }
        holds.values()
                .removeIf(hold -> hold.lane() == RELEASED
                        || heldFrom.getOrDefault(hold.lane() - 1L, Order.NONE).isAbove(hold.order()));
        return List.copyOf(holds.keySet());
    }
}
