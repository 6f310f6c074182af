package io.fedcat.stores;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A store whose rows have positions in lanes: a log or a row store. */
public interface LaneStore extends Store {
    /**
     * Streams the rows of a range in the order of their positions. A row store reads as of the range's revision.
     * Positions may have no row: the row was deleted by a correction, or the log has gaps.
     *
     * <p>This call or the reader throws {@link io.fedcat.data.error.MissingDataException} if any of the range was
     * collected, is damaged or was never written. An empty range can always be read.
     */
    BatchReader batches(LaneRange range, Projection columns);

    /** The same rows one by one. */
    default RowReader read(LaneRange range, Projection columns) {
        return batches(range, columns).rows();
    }

    /**
     * Prepares to read many short ranges, which a remote store may be able to fetch in one request. The function reads any range
     * as {@link #batches} does, and any number of threads may call it.
     */
    default Function<LaneRange, BatchReader> prefetch(List<LaneRange> ranges, Projection columns) {
        return range -> batches(range, columns);
    }

    /**
     * The first position of a range that reached this store at or after {@code time}, or the range's end. It tells a
     * mover what is old enough to move. It goes by the writers' wall clocks, so nothing else may depend on it.
     */
    long positionAt(LaneRange range, Instant time);

    /**
     * {@link #positionAt} for ranges of different lanes, which a remote store may be able to ask about in one request.
     */
    default long[] positionsAt(List<LaneRange> ranges, Instant time) {
        return ranges.stream().mapToLong(range -> positionAt(range, time)).toArray();
    }

    /** The age at which a row must move whatever the policy says, if the store deletes rows by itself. */
    default Optional<Duration> longestStay() {
        return Optional.empty();
    }

    /** How many rows a range has. It reads no row, so a store that cannot tell otherwise counts positions. */
    default long count(LaneRange range) {
        return range.length();
    }

    /**
     * The latest time at which a row can have arrived, allowing for clocks that differ. A row with a later timestamp
     * must count as old in {@link #positionAt}, or it would stop its lane until that time comes.
     */
    static long latestPlausibleMs(Instant time) {
        return Math.max(time.toEpochMilli(), System.currentTimeMillis())
                + Duration.ofMinutes(1).toMillis();
    }
}
