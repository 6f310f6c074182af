package io.fedcat.stores.jdbc;

import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.Values;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row in the four kinds of value that every {@link Dialect} has. */
record StoredRow(Origin origin, long position, List<@Nullable Object> values) {
    /** The SQL columns that come before the fields. */
    static final List<String> HEAD =
            List.of("fedcat_position", "fedcat_origin_source", "fedcat_origin_lane", "fedcat_origin_position");

    static StoredRow of(Row row, int lane, Projection columns) {
        @Nullable Object[] fitted = row.values().toArray();
        columns.fit(lane, row.position(), fitted);
        List<@Nullable Object> values = new ArrayList<>(fitted.length);
        for (Object value : fitted) {
            values.add(value == null ? null : store(value));
        }
        return new StoredRow(row.origin(), row.position(), values);
    }

    static StoredRow read(ResultSet row, int fields, Dialect dialect) throws SQLException {
        List<@Nullable Object> values = new ArrayList<>(fields);
        for (int i = 1; i <= fields; i++) {
            Object stored = row.getObject(HEAD.size() + i);
            values.add(stored == null ? null : dialect.decode(stored));
        }
        return new StoredRow(new Origin(row.getString(2), row.getInt(3), row.getLong(4)), row.getLong(1), values);
    }

    static Object store(Object value) {
        if (value instanceof Float || value instanceof Double) {
            return ((Number) value).doubleValue();
        }
        if (value instanceof ByteBuffer binary) {
            return Values.bytes(binary);
        }
        return (value instanceof Integer || value instanceof Long) ? value : Values.text(value);
    }

    /** For the columns of {@link #HEAD}, then the fields. */
    @Nullable
    Object[] parameters() {
        List<@Nullable Object> all =
                new ArrayList<>(List.of(position, origin.source(), origin.lane(), origin.position()));
        all.addAll(values);
        return all.toArray();
    }

    Row toRow(int lane, Projection columns) {
        @Nullable Object[] fitted = values.toArray();
        columns.fit(lane, position, fitted);
        return Row.of(origin, position, fitted);
    }
}
