package io.fedcat.stores.cached;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import java.util.ArrayDeque;
import java.util.List;

/** The rows of a range of a log, in the heap, with all of the table's columns. */
public record DecodedRange(LaneRange range, List<Batch> batches, Omissions omissions) {
    public DecodedRange {
        batches = List.copyOf(batches);
    }

    public FreshRows asFresh() {
        return new FreshRows(List.of(range), same -> reader(), () -> omissions);
    }

    public BatchReader reader() {
        return new ArrayDeque<>(batches)::poll;
    }
}
