package io.fedcat.workers.keyed;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;

/**
 * Debezium sends a column only under its name, so one that was added after a drop may have the dropped one's field. This tells the
 * changes that may be repeats from before that drop.
 */
final class AddedColumns {
    /** Each change that is a delete is followed by a tombstone, and perhaps by a transaction's marker. */
    private static final int LAST_RECORDS = 16;

    private final ChangeRound round;

    /** By the place of each such column, how far the source had been published when it was added. */
    private final Map<Integer, Long> addedAfter = new HashMap<>();

    /** The first round after a column was added marks that point. A later one could take the column's own values for repeats. */
    AddedColumns(ChangeRound round, KeyStates states) {
        this.round = round;
        List<Column> columns = round.table().schema().columns();
        if (round.table().schema().recordFormat() != Upsert.Format.DEBEZIUM) {
            return;
        }
        // Ids count from 1 in the columns' order, so a drop leaves a gap.
        int[] places = IntStream.range(0, columns.size())
                .filter(place ->
                        columns.get(place).id() > place + 1 && round.format().isOfTheRow(place))
                .toArray();
        if (round.format().isByLsn()) {
            // There only a repeat has the order of its key's row.
            IntStream.of(places).forEach(place -> addedAfter.put(place, Long.MAX_VALUE));
            return;
        }
        Set<Integer> justAdded = places.length == 0 ? Set.of() : justAdded();
        long published = justAdded.isEmpty() ? -1 : published(states);
        for (int place : places) {
            Key mark = Mark.ADDED_AFTER.of(columns.get(place).id());
            if (published >= 0 && justAdded.contains(columns.get(place).id())) {
                states.markWithNumber(mark, published);
            }
            if (states.numberOf(mark) >= 0) {
                addedAfter.put(place, states.numberOf(mark));
            }
        }
    }

    /** The places of the columns that were added after a record's change, if that record ties with its key's row. */
    BitSet laterThan(Version record, Batch decoded, int row) {
        BitSet later = new BitSet();
        addedAfter.forEach((place, point) -> {
            long own = round.format().isBySource()
                    ? record.order().first()
                    : round.format().committedAtMs(decoded, row);
            later.set(place, own >= 0 && own <= point);
        });
        return later;
    }

    /** The ids of the columns that no published record has a value for. */
    private Set<Integer> justAdded() {
        Source log = round.log();
        Set<Integer> ids = new HashSet<>(log.marks().columns());
        for (int lane = 0; lane < log.lanes().count() && !ids.isEmpty(); lane++) {
            long end = log.lanes().end().get(lane);
            Map<Integer, Long> first = log.marks().firstPositions(lane);
            ids.removeIf(id -> first.getOrDefault(id, 0L) < end);
        }
        return ids;
    }

    /** If the order is not the source's, it is the time of the last published changes, which unlike a position never begins anew. It is -1 if there are none. */
    private long published(KeyStates states) {
        LongAccumulator highest = new LongAccumulator(Math::max, -1);
        if (round.format().isBySource()) {
            states.forEachRow((key, row) -> highest.accumulate(row.order().first()));
        } else {
            LaneVector end = round.log().lanes().end();
            round.readPublished(
                    IntStream.range(0, end.size())
                            .mapToObj(lane ->
                                    LaneRange.of(lane, Math.max(0, end.get(lane) - LAST_RECORDS), end.get(lane)))
                            .toList(),
                    round.format(),
                    records -> IntStream.range(0, records.size())
                            .forEach(row -> highest.accumulate(round.format().committedAtMs(records, row))));
        }
        return highest.get();
    }
}
