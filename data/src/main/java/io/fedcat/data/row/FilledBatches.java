package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a filler's rows into batches. They begin small and grow, since many callers want only the first few rows. */
final class FilledBatches implements BatchReader {
    private static final long FIRST_BYTES = 64 << 10;

    private final List<ColumnType> types;
    private final Filler filler;
    private long rowsLeft;
    private long mostBytes = Math.min(FIRST_BYTES, BatchMemory.BATCH_BYTES);
    private boolean ended;

    /** A field, so that not even an error loses rows that the filler has passed. */
    private Batch.@Nullable Builder filling;

    /** What ended the last batch. It waits for the next call, since the rows before it are sound. */
    private @Nullable RuntimeException failure;

    FilledBatches(List<ColumnType> types, long mostRows, Filler filler) {
        this.types = types;
        this.rowsLeft = mostRows;
        this.filler = filler;
    }

    @Override
    public @Nullable Batch next() {
        RuntimeException waiting = failure;
        if (waiting != null) {
            failure = null;
            throw waiting;
        }
        if (ended) {
            return null;
        }
        // With room for one more, the filler reports its end without another batch being made for that.
        Batch.Builder batch =
                filling == null ? Batch.Builder.of(types, Math.min(rowsLeft, Batch.MAX_ROWS) + 1, mostBytes) : filling;
        filling = batch;
        try {
            while (!ended && !batch.isFull()) {
                ended = !filler.addNext(batch);
            }
        } catch (RuntimeException e) {
            if (batch.row() == 0) {
                throw e;
            }
            failure = e;
        }
        filling = null;
        rowsLeft -= batch.row();
        mostBytes = Math.min(2 * mostBytes, BatchMemory.BATCH_BYTES);
        return batch.row() == 0 ? null : batch.build();
    }

    @Override
    public void close() {
        filler.close();
    }
}
