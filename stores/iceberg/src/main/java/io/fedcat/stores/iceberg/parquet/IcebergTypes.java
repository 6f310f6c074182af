package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.DataFile;
import java.util.Optional;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/** Column types and values as Iceberg has them. */
public final class IcebergTypes {
    private IcebergTypes() {}

    public static Type of(ScalarType type) {
        return Types.fromPrimitiveString(type.toString());
    }

    /** Empty for a type that no column can have. */
    public static Optional<ScalarType> toColumnType(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, STRING, UUID, BINARY ->
                Optional.of(ScalarType.parse(type.toString()));
            default -> Optional.empty();
        };
    }

    /** Whether our files keep a range of this type. */
    public static boolean hasRange(ScalarType type) {
        return DataFile.Range.canRuleOut(type) && type.kind() != ColumnType.Kind.BOOLEAN;
    }

    /** A column's value, from Iceberg's days, microseconds or characters. */
    public static Object toValue(Object stored, ScalarType type) {
        return switch (type.kind()) {
            case DATE -> DateTimeUtil.dateFromDays((Integer) stored);
            case TIME -> DateTimeUtil.timeFromMicros((Long) stored);
            case TIMESTAMP -> DateTimeUtil.timestampFromMicros((Long) stored);
            case TIMESTAMPTZ ->
                DateTimeUtil.timestamptzFromMicros((Long) stored).toInstant();
            case STRING -> stored.toString();
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, UUID, BINARY -> stored;
        };
    }
}
