package io.fedcat.workers.publish;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.core.cache.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a block of lanes has to publish, by a check of the log or by its watch.
 *
 * @param addedLanes how many the log has gained
 * @param tail the records of those ranges, if they have been fetched already
 */
record Growth(
        @Nullable String identity,
        List<LaneRange> ranges,
        int addedLanes,
        @Nullable LogTail tail) {
    /** For a busy log, whose fetch will tell. */
    static final Growth UNCHECKED = new Growth(null, List.of(), 0, null);

    static Growth of(LogTail tail) {
        return new Growth(tail.identity(), tail.grown(), 0, tail);
    }

    static Growth of(Block block, LaneBounds shown, LogEnds ends) {
        LaneVector published = shown.end();
        // A log that others published without an identity gets one from an empty range.
        boolean unidentified = shown.identity() == null && !published.equals(LaneVector.zeros(published.size()));
        List<LaneRange> ranges = block.lanes()
                .filter(lane -> ends.end().get(lane) > published.get(lane)
                        // A lane that was attached at its end gets its mark from an empty range.
                        || ends.revision().get(lane) != shown.revisionOf(lane)
                        || (unidentified && lane == 0))
                .mapToObj(lane -> new LaneRange(
                        lane,
                        published.get(lane),
                        ends.end().get(lane),
                        ends.revision().get(lane)))
                .toList();
        return new Growth(ends.identity(), ranges, ends.end().size() - shown.count(), null);
    }

    long positions() {
        return positions(ranges);
    }

    static long positions(List<LaneRange> ranges) {
        return ranges.stream().mapToLong(LaneRange::length).sum();
    }
}
