package io.fedcat.data.row;

import org.jspecify.annotations.Nullable;

/** What {@link RowReader} and {@link BatchReader} have in common. */
public interface Reader<T> extends AutoCloseable {
    /** Null after the last. */
    @Nullable
    T next();

    @Override
    default void close() {}
}
