package io.fedcat.stores.jdbc;

import io.fedcat.data.row.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Keeps the rows of a staging for its caller, for as long as that has room for them. */
final class WrittenRows {
    private final LongPredicate mayHold;
    private final List<Batch> batches = new ArrayList<>();
    private boolean whole = true;

    WrittenRows(LongPredicate mayHold) {
        this.mayHold = mayHold;
    }

    /** A transaction may run more than once. */
    void begin() {
        batches.clear();
    }

    /** @param bytes of heap that the caller does not hold already */
    void add(Batch batch, long bytes) {
        whole = whole && mayHold.test(bytes);
        if (whole) {
            batches.add(batch);
        }
    }

    Optional<List<Batch>> all() {
        return whole ? Optional.of(List.copyOf(batches)) : Optional.empty();
    }
}
