package io.fedcat.stores.cached;

import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rows that a new cached file takes from their own store.
 *
 * @param read gives one of the ranges, with all of the table's columns
 * @param omissions is asked once all have been read
 */
public record FreshRows(List<LaneRange> ranges, Function<LaneRange, BatchReader> read, Supplier<Omissions> omissions) {
    /** For a reader that passes over no record. */
    public FreshRows(List<LaneRange> ranges, Function<LaneRange, BatchReader> read) {
        this(ranges, read, () -> Omissions.NONE);
    }
}
