package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.turn.Activity;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The new records of a keyed table's log that one commit is to publish.
 *
 * @param table as read under the edit claim
 * @param records gives those of a range as {@link ChangeRecords#decoded} reads them while asking the refusals, any number of times
 */
public record ChangeRound(
        Stores stores,
        Table table,
        Source log,
        ChangeRecords format,
        List<LaneRange> ranges,
        Function<LaneRange, BatchReader> records,
        Refusals refusals) {
    /** Reads each lane from the log, from the first of some origins in it to the last. They may be of its published records too. */
    void readAround(Consumer<Consumer<Origin>> origins, Projection columns, Consumer<Batch> action) {
        Map<Integer, LongSummaryStatistics> byLane = new HashMap<>();
        origins.accept(origin -> byLane.computeIfAbsent(origin.lane(), lane -> new LongSummaryStatistics())
                .accept(origin.position()));
        for (LaneRange range : ranges) {
            LongSummaryStatistics wanted = byLane.get(range.lane());
            long start = log.lanes().start().get(range.lane());
            if (wanted != null && wanted.getMax() >= start) {
                LaneRange around = new LaneRange(
                        range.lane(), Math.max(start, wanted.getMin()), wanted.getMax() + 1, range.revision());
                drain(stores.log(table, log).batches(around, columns), action);
            }
        }
    }

    /** As {@link #readAround}, but it passes on only those records, each by its batch and its row there. */
    void readThose(Set<Origin> origins, Projection columns, ObjIntConsumer<Batch> action) {
        readAround(
                origins::forEach,
                columns,
                batch -> IntStream.range(0, batch.size())
                        .filter(row -> origins.contains(batch.origin(row)))
                        .forEach(row -> action.accept(batch, row)));
    }

    /** Goes through all its {@link #records}. */
    void forEachBatch(Consumer<Batch> action) {
        drain(BatchReader.concat(ranges, records), action);
    }

    /** Reads all batches as the thread's progress, and closes them. */
    static void drain(BatchReader batches, Consumer<Batch> action) {
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                action.accept(batch);
                Activity.ofThisThread().step();
            }
        }
    }
}
