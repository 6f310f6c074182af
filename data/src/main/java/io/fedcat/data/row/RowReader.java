package io.fedcat.data.row;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream of rows, for work that has no need of {@linkplain BatchReader batches}. One thread at a time may use it. */
public interface RowReader extends Reader<Row> {
    /** The next row, or null after the last. */
    @Override
    @Nullable
    Row next();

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
        Concatenation<T, Row> all = new Concatenation<>(parts, open);
        return new RowReader() {
            @Override
            public @Nullable Row next() {
                return all.next();
            }

            @Override
            public void close() {
                all.close();
            }
        };
    }
}
