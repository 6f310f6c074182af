package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.DataFile;
import java.util.Optional;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/** Column types and values as Iceberg has them. */
public final class IcebergTypes {
    private IcebergTypes() {}

    public static Type of(ColumnType type) {
        return Types.fromPrimitiveString(type.toString());
    }

    /** Empty for a type that no column can have. */
    public static Optional<ColumnType> toColumnType(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, STRING, UUID, BINARY ->
                Optional.of(ColumnType.parse(type.toString()));
            default -> Optional.empty();
        };
    }

    /** Whether our files keep a range of this type. */
    public static boolean hasRange(ColumnType type) {
        return DataFile.Range.canRuleOut(type) && type.kind() != ColumnType.Kind.BOOLEAN;
    }

    /** A column's value, from Iceberg's days, microseconds or characters. */
    public static Object toValue(Object stored, ColumnType type) {
        return switch (type.kind()) {
            case DATE -> DateTimeUtil.dateFromDays((Integer) stored);
            case TIME -> DateTimeUtil.timeFromMicros((Long) stored);
            case TIMESTAMP -> DateTimeUtil.timestampFromMicros((Long) stored);
            case TIMESTAMPTZ ->
                DateTimeUtil.timestamptzFromMicros((Long) stored).toInstant();
            case STRING -> stored.toString();
            default -> stored;
        };
    }
}
