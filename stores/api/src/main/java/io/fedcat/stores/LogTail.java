package io.fedcat.stores;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What some lanes of a log hold beyond their published ends. It may keep those records in the heap, and any number of threads may read them.
 *
 * @param identity as in {@link LogEnds}
 * @param grown each begins at its lane's published end, and has the revision to publish with it. It is empty if only that has changed.
 * @param left how many more positions those lanes had, for want of room or because a reply ended with a file of the log
 * @param readers opens any range, as {@link LaneStore#batches} does
 */
public record LogTail(
        @Nullable String identity,
        List<LaneRange> grown,
        long left,
        Function<Projection, Function<LaneRange, BatchReader>> readers) {
    /** From a check of the whole log. The records are fetched when they are asked for. */
    public static LogTail of(LogStore log, LaneBounds published, List<Integer> lanes) {
        LogEnds ends = log.checkGrownLanes(published);
        List<LaneRange> grown = lanes.stream()
                .map(lane -> new LaneRange(
                        lane,
                        published.end().get(lane),
                        Math.max(published.end().get(lane), ends.end().get(lane)),
                        ends.revision().get(lane)))
                .filter(range -> range.length() > 0 || range.revision() != published.revisionOf(range.lane()))
                .toList();
        return new LogTail(ends.identity(), grown, 0, columns -> log.prefetch(grown, columns));
    }

    /** Call it once for all the ranges. */
    public Function<LaneRange, BatchReader> reader(Projection columns) {
        return readers.apply(columns);
    }
}
