package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Debezium sends a truncation to one lane. It kills the rows below its order, and outdates the records below it that other lanes still bring. */
final class Truncations {
    private static final long FIRST_STEP_BACK = 1024;

    private final ChangeRound round;
    private final Source log;
    private final KeyStates states;
    private final LaneValues<Order> placesOfSnapshots;
    private final List<Origin> inDoubt = new ArrayList<>();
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

    /** The truncations that left a row of their own order, though it may be an earlier one. */
    List<Origin> inDoubt() {
        return inDoubt;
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
            if (isNew && placeInSource >= 0 && leavesAnUnplacedRow(order, isEarlier.keySet())) {
                inDoubt.add(at);
            }
            states.mark(Mark.TRUNCATED.of(Mark.TABLE), order);
            last = order;
            newInLane = isNew ? at.lane() : newInLane;
        }
    }

    /** Marks a truncation's place, and reads those of the rows of its order, as far as the log has their records. */
    private Map<Origin, Boolean> compareTies(Order order, long place) {
        long before = states.numberOf(placeOf(order));
        states.markWithNumber(placeOf(order), Math.max(place, before));
        Map<Integer, LongSummaryStatistics> tied = new HashMap<>();
        Map<Key, Origin> ofEdits = new HashMap<>();
        states.forEachRow((key, row) -> {
            if (row.order().tiesWith(order) && row.origin().source().equals(log.name())) {
                tied.computeIfAbsent(row.origin().lane(), lane -> new LongSummaryStatistics())
                        .accept(row.origin().position());
            } else if (row.order().tiesWith(order) && place > before && states.isRowOf(key, row)) {
                ofEdits.put(key, row.origin());
            }
        });
        Map<Origin, Boolean> isEarlier = new HashMap<>();
        ChangeRecords format = ChangeRecords.ofKeys(round.table(), log);
        List<LaneRange> around = tied.entrySet().stream()
                .map(lane -> LaneRange.of(
                        lane.getKey(), lane.getValue().getMin(), lane.getValue().getMax() + 1))
                .toList();
        round.readPublished(around, format, records -> {
            for (int row = 0; row < records.size(); row++) {
                long own = format.placeInSource(records, row);
                if (own >= 0 && own != place) {
                    isEarlier.put(records.origin(row), own < place);
                }
            }
        });
        lastPlacesOf(ofEdits.keySet(), order, format)
                .forEach((key, own) -> isEarlier.put(requireNonNull(ofEdits.get(key)), own < place));
        return isEarlier;
    }

    /** A row that an edit has completed or updated names no record. So this goes back through the log, until it has met each key. */
    private Map<Key, Long> lastPlacesOf(Set<Key> wanted, Order order, ChangeRecords format) {
        Map<Key, Long> places = new HashMap<>();
        KeyReader keys = new KeyReader(
                round.table().schema(), KeyReader.columnsOf(round.table().schema()));
        LaneVector end = log.lanes().end();
        for (long back = 0; places.size() < wanted.size(); back = 2 * back + FIRST_STEP_BACK) {
            long read = back;
            List<LaneRange> earlier = IntStream.range(0, end.size())
                    .filter(lane -> end.get(lane) > read)
                    .mapToObj(lane -> LaneRange.of(
                            lane, Math.max(0, end.get(lane) - 2 * read - FIRST_STEP_BACK), end.get(lane) - read))
                    .toList();
            if (earlier.isEmpty()) {
                break;
            }
            round.readPublished(earlier, format, records -> {
                Batch batch = format.normalized(records);
                for (int row = 0; row < batch.size(); row++) {
                    if (format.op(records, row).givesRow()
                            && keys.order(batch, row).tiesWith(order)
                            && wanted.contains(keys.key(batch, row))
                            && format.placeInSource(records, row) >= 0) {
                        places.merge(keys.key(batch, row), format.placeInSource(records, row), Math::max);
                    }
                }
            });
        }
        return places;
    }

    private boolean leavesAnUnplacedRow(Order order, Set<Origin> placed) {
        AtomicBoolean found = new AtomicBoolean();
        states.forEachRow((key, row) -> {
            if (row.order().tiesWith(order) && !placed.contains(row.origin()) && states.isRowOf(key, row)) {
                found.set(true);
            }
        });
        return found.get();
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
