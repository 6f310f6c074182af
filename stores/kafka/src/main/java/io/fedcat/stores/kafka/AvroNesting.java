package io.fedcat.stores.kafka;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField.Format;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Turns Avro's records, arrays and maps into what a nested column takes. A value of another shape stays as it is, and fails to fit. */
final class AvroNesting {
    private final Renames renames;

    AvroNesting(Renames renames) {
        this.renames = renames;
    }

    /** It follows the column's type, so it ends also for a schema that contains itself. */
    UnaryOperator<@Nullable Object> adapter(Schema schema, ColumnType type, Format format) {
        if (schema.isUnion()) {
            List<UnaryOperator<@Nullable Object>> branches = schema.getTypes().stream()
                    .map(branch -> adapter(branch, type, format))
                    .toList();
            return value -> value == null
                    ? null
                    : branches.get(AvroValues.branchOf(schema, value)).apply(value);
        }
        if (type instanceof ScalarType) {
            return AvroColumns.adapter(schema, type.kind(), format.gives(type.kind()) ? format : Format.PLAIN);
        }
        if (schema.getType() == Schema.Type.RECORD && type instanceof NestedType.Struct) {
            return ofRecord(schema, type, format);
        }
        if (schema.getType() == Schema.Type.ARRAY && !(type instanceof NestedType.Struct)) {
            UnaryOperator<@Nullable Object> each = adapter(
                    schema.getElementType(),
                    type instanceof NestedType.ListOf list ? list.element() : new NestedType.Struct(type.children()),
                    format);
            return value -> value instanceof Collection<?> elements
                    ? elements.stream().map(each).toList()
                    : value;
        }
        if (schema.getType() == Schema.Type.MAP && type instanceof NestedType.MapOf map) {
            return ofMap(
                    adapter(Schema.create(Schema.Type.STRING), map.key(), format),
                    adapter(schema.getValueType(), map.value(), format));
        }
        return AvroValues::plain;
    }

    private UnaryOperator<@Nullable Object> ofRecord(Schema schema, ColumnType type, Format format) {
        Map<String, Function<GenericRecord, @Nullable Object>> adapters = new HashMap<>();
        for (NestedType.Child child : type.children()) {
            Schema.Field field = renames.field(schema, child.name());
            if (field != null) {
                UnaryOperator<@Nullable Object> inner = adapter(field.schema(), child.type(), format);
                adapters.put(child.name(), record -> inner.apply(record.get(field.pos())));
            }
        }
        return value -> {
            if (!(value instanceof GenericRecord record)) {
                return value;
            }
            Map<String, @Nullable Object> fields = new HashMap<>();
            adapters.forEach((name, adapter) -> fields.put(name, adapter.apply(record)));
            return fields;
        };
    }

    private static UnaryOperator<@Nullable Object> ofMap(
            UnaryOperator<@Nullable Object> keys, UnaryOperator<@Nullable Object> values) {
        return value -> {
            if (!(value instanceof Map<?, ?> map)) {
                return value;
            }
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            map.forEach((key, inner) -> entries.put(keys.apply(key), values.apply(inner)));
            return entries;
        };
    }
}
