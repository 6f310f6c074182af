package io.fedcat.engines.duckdb;

import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** Turns the driver's values into the ones that the stores use, so that callers meet no JDBC class. */
final class ResultValues {
    private ResultValues() {}

    static @Nullable Object read(ResultSet rows, int column) throws SQLException {
        Object value = rows.getObject(column);
        // A Timestamp has passed through the local time zone and the Julian calendar, and may have changed on the way.
        return value instanceof Timestamp ? rows.getObject(column, LocalDateTime.class) : convert(value);
    }

    private static @Nullable Object convert(@Nullable Object value) throws SQLException {
        if (value instanceof OffsetDateTime time) {
            return time.toInstant();
        }
        if (value instanceof Timestamp nested) {
            return nested.toLocalDateTime();
        }
        if (value instanceof Blob blob) {
            return ByteBuffer.wrap(blob.getBytes(1, (int) blob.length()));
        }
        if (value instanceof Array array) {
            List<@Nullable Object> items = new ArrayList<>();
            for (Object item : (Object[]) array.getArray()) {
                items.add(convert(item));
            }
            return items;
        }
        if (value instanceof DuckDBStruct struct) {
            return convert(struct.getMap());
        }
        if (value instanceof Map<?, ?> map) {
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                entries.put(convert(entry.getKey()), convert(entry.getValue()));
            }
            return entries;
        }
        return value;
    }
}
