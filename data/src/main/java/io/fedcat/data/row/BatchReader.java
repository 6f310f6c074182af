package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A stream of batches, which is how every store is read. A failure comes after a batch with the sound rows before it,
 * and asking again never skips a row. One thread at a time may use it.
 */
public interface BatchReader extends Reader<Batch> {
    /** A store's side of a reader. */
    interface Filler extends AutoCloseable {
        /** Adds the next row or passes a position that has none, or returns false after the last. If it throws, it stays at that row. */
        boolean addNext(Batch.Builder batch);

        @Override
        default void close() {}
    }

    /** The next batch, which has at least one row, or null after the last. */
    @Override
    @Nullable
    Batch next();

    /** The same rows one by one, for work in which they are few or the reading is not what takes the time. */
    default RowReader rows() {
        return new RowReader() {
            private @Nullable Batch batch;
            private int row;

            @Override
            public @Nullable Row next() {
                if (batch == null || row == batch.size()) {
                    // If the reader fails, the old batch is still at its end.
                    batch = BatchReader.this.next();
                    row = 0;
                }
                if (batch == null) {
                    return null;
                }
                Row next = batch.row(row);
                row++;
                return next;
            }

            @Override
            public void close() {
                BatchReader.this.close();
            }
        };
    }

    /** Changes each batch, and leaves out those that become empty. */
    default BatchReader map(UnaryOperator<Batch> change) {
        return closing(
                () -> {
                    for (Batch batch = next(); batch != null; batch = next()) {
                        Batch changed = change.apply(batch);
                        if (changed.size() > 0) {
                            return changed;
                        }
                    }
                    return null;
                },
                this::close);
    }

    /**
     * Reads about so many bytes of batches now, and the rest when it is asked for. It closes this reader if that ends or
     * fails meanwhile.
     *
     * @param onRead is told how many bytes the batches take
     */
    default BatchReader ahead(long bytes, LongConsumer onRead) {
        Queue<Batch> read = new ArrayDeque<>();
        boolean hasMore = false;
        try {
            long held = 0;
            for (Batch batch = next(); batch != null; batch = hasMore ? null : next()) {
                read.add(batch);
                held += batch.heapBytes();
                hasMore = held >= bytes;
            }
            onRead.accept(held);
        } finally {
            if (!hasMore) {
                close();
            }
        }
        return hasMore ? closing(() -> read.isEmpty() ? next() : read.poll(), this::close) : read::poll;
    }

    static BatchReader empty() {
        return () -> null;
    }

    /** @param mostRows how many the filler has at most, so that a short range gets a small batch */
    static BatchReader of(List<ColumnType> types, long mostRows, Filler filler) {
        return new FilledBatches(types, mostRows, filler);
    }

    /** @param rows with a value, or null, for each of the columns */
    static BatchReader of(Projection columns, RowReader rows) {
        return of(columns.types(), rows);
    }

    static BatchReader of(List<ColumnType> types, RowReader rows) {
        return of(types, Long.MAX_VALUE, new Filler() {
            private @Nullable Row row;

            @Override
            public boolean addNext(Batch.Builder batch) {
                row = row == null ? rows.next() : row;
                if (row == null) {
                    return false;
                }
                batch.add(row);
                row = null;
                return true;
            }

            @Override
            public void close() {
                rows.close();
            }
        });
    }

    /** The batches of each part in turn. Only one part is open at a time. */
    static <T> BatchReader concat(List<T> parts, Function<T, BatchReader> open) {
        Concatenation<T, Batch> all = new Concatenation<>(parts, open);
        return closing(all::next, all::close);
    }

    /** The batches of a reader that has nothing to close by itself. */
    static BatchReader closing(BatchReader batches, Runnable onClose) {
        return new BatchReader() {
            @Override
            public @Nullable Batch next() {
                return batches.next();
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }
}
