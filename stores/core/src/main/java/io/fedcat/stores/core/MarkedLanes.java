package io.fedcat.stores.core;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.location.Tenancy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A log as queries and movers read it. Records that were published without a revision are refused, since nothing would show
 * that the log has others in their place.
 */
public record MarkedLanes(LogStore log, Tenancy tenancy, LaneBounds published) implements LaneStore {
    @Override
    public BatchReader batches(LaneRange range, Projection columns) {
        return log.batches(marked(range), columns);
    }

    @Override
    public Function<LaneRange, BatchReader> prefetch(List<LaneRange> ranges, Projection columns) {
        return log.prefetch(ranges.stream().map(this::withRevision).toList(), columns)
                .compose(this::marked);
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        return log.positionAt(range, time);
    }

    @Override
    public long[] positionsAt(List<LaneRange> ranges, Instant time) {
        return log.positionsAt(ranges, time);
    }

    @Override
    public Optional<Duration> longestStay() {
        return log.longestStay();
    }

    @Override
    public long count(LaneRange range) {
        return log.count(range);
    }

    @Override
    public long collect(Retention retention) {
        return log.collect(retention);
    }

    @Override
    public long vacate(Retention.Departed source) {
        return log.vacate(source);
    }

    @Override
    public Board noticeBoard() {
        return log.noticeBoard();
    }

    /** The log stays open, since it belongs to {@link io.fedcat.stores.Stores}. */
    @Override
    public void close() {}

    /** A caller that leaves the revision out gets the cut's. */
    private LaneRange withRevision(LaneRange range) {
        return range.revision() == 0
                ? new LaneRange(range.lane(), range.from(), range.to(), published.revisionOf(range.lane()))
                : range;
    }

    private LaneRange marked(LaneRange asked) {
        LaneRange range = withRevision(asked);
        if (range.length() > 0 && !log.isMarked(range)) {
            throw new LogErrors(tenancy).unmarked(range.lane());
        }
        return range;
    }
}
