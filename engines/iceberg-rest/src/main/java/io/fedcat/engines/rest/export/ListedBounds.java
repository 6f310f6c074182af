package io.fedcat.engines.rest.export;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * A file's bounds as a manifest may have them without misleading a stock engine. PyIceberg fails on the four bytes of an int or a float
 * once the column has been widened, and Iceberg's Java reader orders UUIDs otherwise than Parquet does.
 */
public record ListedBounds(Map<Integer, ByteBuffer> lower, Map<Integer, ByteBuffer> upper) {
    public static ListedBounds of(
            @Nullable Map<Integer, ByteBuffer> lower,
            @Nullable Map<Integer, ByteBuffer> upper,
            List<FileField> fields) {
        ListedBounds bounds = new ListedBounds(
                new HashMap<>(lower == null ? Map.of() : lower), new HashMap<>(upper == null ? Map.of() : upper));
        for (FileField field : fields) {
            bounds.lower.computeIfPresent(field.id(), (id, bound) -> safe(bound, field.type()));
            bounds.upper.computeIfPresent(field.id(), (id, bound) -> safe(bound, field.type()));
        }
        return bounds;
    }

    private static @Nullable ByteBuffer safe(ByteBuffer bound, ColumnType column) {
        Type type = IcebergTypes.of(column);
        return switch (column.kind()) {
            case LONG, DOUBLE -> Conversions.toByteBuffer(type, Conversions.fromByteBuffer(type, bound));
            case UUID, NESTED -> null;
            case BOOLEAN, INT, FLOAT, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, BINARY -> bound;
        };
    }
}
