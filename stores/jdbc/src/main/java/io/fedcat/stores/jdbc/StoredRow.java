package io.fedcat.stores.jdbc;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.stores.jdbc.sql.Dialect;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row in the four kinds of value that every {@link Dialect} has. */
record StoredRow(Origin origin, long position, List<@Nullable Object> values) {
    static Object store(Object value) {
        if (value instanceof Float || value instanceof Double) {
            return ((Number) value).doubleValue();
        }
        if (value instanceof ByteBuffer binary) {
            return Values.bytes(binary);
        }
        return (value instanceof Integer || value instanceof Long) ? value : Values.text(value);
    }

    Row toRow(int lane, Projection columns) {
        @Nullable Object[] fitted = values.toArray();
        columns.fit(lane, position, fitted);
        return Row.of(origin, position, fitted);
    }

    /** Otherwise the row has no values. */
    Row toRowIfItFits(int lane, Projection columns) {
        try {
            return toRow(lane, columns);
        } catch (MisfitException e) {
            return new Row(origin, position, List.of());
        }
    }
}
