package io.fedcat.workers.keyed;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;

/** Debezium sends a truncation to one lane. It kills the rows below its order, and outdates the records below it that other lanes still bring. */
final class Truncations {
    private final ChangeRound round;
    private final Source log;
    private final KeyStates states;
    private final LaneValues<Order> placesOfSnapshots;
    private Order last;

    /** That of the last truncation, if it is new in this round, or -1. */
    private int newInLane = -1;

    Truncations(ChangeRound round, KeyStates states) {
        this.round = round;
        this.log = round.log();
        this.states = states;
        this.placesOfSnapshots = new LaneValues<>(log.name());
        this.last = states.markOf(Mark.TRUNCATED.of(Mark.TABLE)).orElse(Order.NONE);
    }

    /** @param placeInSource decides a tie, as between the changes of one transaction in the order of its time */
    boolean outdate(Precedence.Change change, LongSupplier placeInSource) {
        Order place = change.order().isKnown() ? change.order() : change.after();
        if (change.order().isKnown() && change.order().tiesWith(last)) {
            return placeInSource.getAsLong() >= 0 && placeInSource.getAsLong() < states.numberOf(placeOf(last));
        }
        return place.isKnown() && last.isAbove(place);
    }

    /** Whether the truncation may have arrived after a record that it outdates. If not, that is a replay, or from a source whose positions began anew. */
    boolean mayFollow(Precedence.Change change) {
        return newInLane >= 0 && newInLane != change.lane();
    }

    /** A snapshot's row has no order to show that it came after a truncation. */
    void noteSnapshot(Origin record, Order place) {
        placesOfSnapshots.put(record, place);
    }

    void apply(Version truncation, long placeInSource) {
        Order order = truncation.order();
        Origin at = truncation.origin();
        if (!order.isKnown()) {
            requireOneLane(at);
            states.killAll(row -> true);
        } else if (!last.isAbove(order)) {
            boolean isNew = order.isAbove(last);
            Map<Origin, Boolean> isEarlier = placeInSource < 0 ? Map.of() : compareTies(order, placeInSource);
            states.killAll(row -> row.order().tiesWith(order)
                    ? isEarlier.getOrDefault(row.origin(), precedes(row.origin(), at, isNew))
                    : isNew
                            && order.isAbove(row.order())
                            && (row.order().isKnown() || !placesOfSnapshots.isAbove(row.origin(), order)));
            states.mark(Mark.TRUNCATED.of(Mark.TABLE), order);
            last = order;
            newInLane = isNew ? at.lane() : newInLane;
        }
    }

    /** Marks a truncation's place, and reads those of the rows of its order, as far as the log has their records. */
    private Map<Origin, Boolean> compareTies(Order order, long place) {
        states.markWithNumber(placeOf(order), Math.max(place, states.numberOf(placeOf(order))));
        Map<Integer, LongSummaryStatistics> tied = new HashMap<>();
        states.forEachRow(row -> {
            if (row.order().tiesWith(order) && row.origin().source().equals(log.name())) {
                tied.computeIfAbsent(row.origin().lane(), lane -> new LongSummaryStatistics())
                        .accept(row.origin().position());
            }
        });
        Map<Origin, Boolean> isEarlier = new HashMap<>();
        ChangeRecords format = ChangeRecords.ofKeys(round.table(), log);
        LogStore store = round.stores().log(round.table(), log);
        LaneVector floor = store.floor(log.lanes().count());
        List<LaneRange> held = tied.entrySet().stream()
                .filter(lane -> lane.getValue().getMax() >= floor.get(lane.getKey()))
                .map(lane -> LaneRange.of(
                        lane.getKey(),
                        Math.max(floor.get(lane.getKey()), lane.getValue().getMin()),
                        lane.getValue().getMax() + 1))
                .toList();
        Projection columns = format.decoded().asking((lane, position, why, raw) -> true);
        try {
            ChangeRound.drain(BatchReader.concat(held, range -> store.batches(range, columns)), records -> {
                for (int row = 0; row < records.size(); row++) {
                    long own = format.placeInSource(records, row);
                    if (own >= 0 && own != place) {
                        isEarlier.put(records.origin(row), own < place);
                    }
                }
            });
        } catch (MissingDataException trimmedMeanwhile) {
            // The other rows go by their lanes.
        }
        return isEarlier;
    }

    private static Key placeOf(Order truncation) {
        return Mark.TRUNCATED_AT.of(Mark.TABLE, truncation);
    }

    /** Of a row that ties with it, and has no known place. One in another lane may have come after it, and stays. */
    private boolean precedes(Origin row, Origin truncation, boolean isNew) {
        return row.source().equals(log.name())
                ? row.lane() == truncation.lane()
                : isNew && log.lanes().count() == 1;
    }

    private void requireOneLane(Origin at) {
        if (log.lanes().count() > 1) {
            throw new UnreadableRecordException(
                    at.lane(),
                    at.position(),
                    new StoreException(
                            "expected a truncation to have an order, which tells the other lanes' earlier rows from their later ones; found none."
                                    + " Map a column to the source's position, such as source.lsn, and name it in 'fedcat table upsert --order-by'"));
        }
    }
}
