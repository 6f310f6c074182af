package io.fedcat.demo.check;

import io.fedcat.demo.traffic.Shipments;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One checked query.
 *
 * @param published how many rows its cut promises
 * @param inLog how many of them were in the log, and {@code inRowStore} in the row store
 * @param mistake what was wrong with it; null if nothing was
 */
public record Answer(
        long version,
        long published,
        long inLog,
        long inRowStore,
        @Nullable String mistake) {
    static final Answer NONE = new Answer(0, 0, 0, 0, null);

    static Answer of(Cut cut, @Nullable String mistake) {
        LaneBounds log = cut.table().source(Shipments.LOG).lanes();
        LaneBounds rows = cut.table().source(Shipments.ROWS).lanes();
        return new Answer(
                cut.version(),
                sum(log.end()),
                sum(log.end()) - sum(log.start()),
                sum(rows.end()) - sum(rows.start()),
                mistake);
    }

    public long inFiles() {
        return published - inLog - inRowStore;
    }

    private static long sum(LaneVector positions) {
        return LongStream.of(positions.toArray()).sum();
    }
}
