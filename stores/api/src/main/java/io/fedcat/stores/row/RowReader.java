package io.fedcat.stores.row;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream of rows, of which it holds only a few at a time. One thread at a time may use it. */
public interface RowReader extends AutoCloseable {
    /** The next row, or null after the last. */
    @Nullable
    Row next();

    @Override
    default void close() {}

    /** Reads all the rest, and closes the reader. */
    default List<Row> toList() {
        try (RowReader reader = this) {
            List<Row> rows = new ArrayList<>();
            for (Row row = reader.next(); row != null; row = reader.next()) {
                rows.add(row);
            }
            return rows;
        }
    }

    static RowReader of(List<Row> rows) {
        Iterator<Row> rest = rows.iterator();
        return () -> rest.hasNext() ? rest.next() : null;
    }

    /** The rows of each part in turn. Only one part is open at a time. */
    static <T> RowReader concat(List<T> parts, Function<T, RowReader> open) {
        Iterator<T> rest = parts.iterator();
        return new RowReader() {
            private RowReader current = of(List.of());

            @Override
            public @Nullable Row next() {
                Row row = current.next();
                while (row == null && rest.hasNext()) {
                    close();
                    current = open.apply(rest.next());
                    row = current.next();
                }
                return row;
            }

            @Override
            public void close() {
                RowReader finished = current;
                current = of(List.of());
                finished.close();
            }
        };
    }
}
