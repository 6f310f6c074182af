package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/** Column types and values as Iceberg has them. */
public final class IcebergTypes {
    private IcebergTypes() {}

    public static Type of(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return Types.ListType.ofOptional(list.elementId(), of(list.element()));
        }
        if (type instanceof NestedType.MapOf map) {
            return Types.MapType.ofOptional(map.keyId(), map.valueId(), of(map.key()), of(map.value()));
        }
        if (type instanceof NestedType.Struct) {
            return Types.StructType.of(type.children().stream()
                    .map(field -> Types.NestedField.optional(field.id(), field.name(), of(field.type())))
                    .toList());
        }
        return Types.fromPrimitiveString(type.toString());
    }

    /** Empty for a type that no column can have. A struct lacks the fields whose names or types no column's can have. */
    public static Optional<ColumnType> toColumnType(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, STRING, UUID, BINARY ->
                Optional.of(ColumnType.parse(type.toString()));
            case FIXED -> Optional.of(ColumnType.of(ColumnType.Kind.BINARY));
            case STRUCT, LIST, MAP -> toNestedType(type);
            default -> Optional.empty();
        };
    }

    private static Optional<ColumnType> toNestedType(Type type) {
        try {
            List<NestedType.Child> children = new ArrayList<>();
            Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            for (Types.NestedField field : type.asNestedType().fields()) {
                Optional<NestedType.Child> child = toChild(field);
                if (child.isEmpty() && !type.isStructType()) {
                    return Optional.empty();
                }
                child.filter(one -> names.add(one.name())).ifPresent(children::add);
            }
            if (type.isStructType()) {
                return Optional.of(new NestedType.Struct(children));
            }
            NestedType.Child first = children.get(0);
            return Optional.of(
                    type.isListType()
                            ? new NestedType.ListOf(first.id(), first.type())
                            : new NestedType.MapOf(
                                    first.id(),
                                    ScalarType.require(first.type()),
                                    children.get(1).id(),
                                    children.get(1).type()));
        } catch (CatalogException emptyStructOrKeyThatNoColumnHas) {
            return Optional.empty();
        }
    }

    private static Optional<NestedType.Child> toChild(Types.NestedField field) {
        try {
            return toColumnType(field.type()).map(type -> new NestedType.Child(field.fieldId(), field.name(), type));
        } catch (CatalogException nameThatNoColumnHas) {
            return Optional.empty();
        }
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
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, UUID, BINARY, NESTED -> stored;
        };
    }
}
