package io.fedcat.workers.recovery;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.origin.FittingRows;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a log's records for a comparison. A log keeps no copies, so these are the records that only a discard lets collectors trim. */
record KeptRecords(Table table, Source log, LogStore store, List<FormerSource> formerSources, KeptRows into) {
    /**
     * @param from for each lane, or for the first of them
     * @param to for each lane
     */
    void read(LaneVector from, LaneVector to) {
        Projection columns = Projection.all(table, log);
        LaneVector first = store.firstPositions(to.size());
        for (int lane = 0; lane < to.size(); lane++) {
            String place = log.name() + "/" + lane;
            long start = Math.max(first.get(lane), lane < from.size() ? from.get(lane) : 0);
            try {
                FittingRows.readEach(
                        LaneRange.of(lane, Math.min(start, to.get(lane)), to.get(lane)),
                        range -> store.read(range, columns),
                        record -> add(place, record, columns),
                        tooLong -> into.unreadable(place, String.valueOf(tooLong.getMessage())));
            } catch (MissingDataException e) {
                into.unreadable(place, String.valueOf(e.getMessage()));
            }
        }
    }

    private void add(String place, Row record, Projection columns) {
        List<KeptRows.Value> values = IntStream.range(0, columns.size())
                .mapToObj(i -> new KeptRows.Value(
                        columns.fields().get(i).name(), columns.columns().get(i).name(), record.get(i)))
                .toList();
        // A record is older than any other copy of its row.
        into.add(new KeptRows.Kept(place, originOf(record.origin()), 0, 0, false, values));
    }

    /** A record entered the table under the name that its log had then, and its other copies have that name. */
    private Origin originOf(Origin read) {
        String identity = formerSources.stream()
                .filter(former ->
                        log.lanes().identity() == null && former.name().equals(log.name()))
                .flatMap(former -> Stream.ofNullable(former.identity()))
                .findFirst()
                .orElse(log.lanes().identity());
        return formerSources.stream()
                .filter(former -> identity != null && identity.equals(former.identity()))
                .filter(former -> read.lane() < former.takenBelow().size()
                        && read.position() < former.takenBelow().get(read.lane()))
                .min(Comparator.comparingLong(former -> former.takenBelow().get(read.lane())))
                .map(former -> new Origin(former.name(), read.lane(), read.position()))
                .orElse(read);
    }
}
