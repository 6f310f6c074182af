package io.fedcat.harness.engines.differential;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ListValue;
import com.google.protobuf.NullValue;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.Value;
import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Protobuf as Confluent's serializer frames it. A type that Protobuf lacks is sent as text, and a map's values are lists of text. */
record ProtobufFormat(StandIns registry) implements RecordFormat {
    @Override
    public Function<Row, byte[]> encoder(Table table) {
        Map<String, String> fields = RecordFormat.logFields(table);
        FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder()
                .setName("row.proto")
                .addDependency(StructProto.getDescriptor().getName())
                .addDependency(TimestampProto.getDescriptor().getName());
        DescriptorProto.Builder root = file.addMessageTypeBuilder().setName("Row");
        table.schema()
                .columns()
                .forEach(column -> addField(root, requireNonNull(fields.get(column.name())), column.type()));
        int id = registry.register(
                "PROTOBUF", Base64.getEncoder().encodeToString(file.build().toByteArray()));
        Descriptor type = firstMessageOf(file.build());
        return row -> {
            Map<String, Object> record = new HashMap<>();
            row.values().forEach((column, value) -> record.put(requireNonNull(fields.get(column)), value));
            ByteString firstMessage = ByteString.copyFrom(new byte[1]);
            return RecordFormat.framed(
                    id,
                    firstMessage.concat(message(record, type).toByteString()).toByteArray());
        };
    }

    /** A repeated field is never null, and has no null in it. */
    @Override
    public Row fit(Row row, TableModel table) {
        Row fitted = row;
        for (String column : table.nestedNames()) {
            fitted = fitted.with(column, fit(row.get(column), table.anyType(column)));
        }
        return fitted;
    }

    private static @Nullable Object fit(@Nullable Object value, ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return value instanceof List<?> elements
                    ? elements.stream()
                            .filter(Objects::nonNull)
                            .map(element -> fit(element, list.element()))
                            .toList()
                    : List.of();
        }
        if (!(value instanceof Map<?, ?> entries)) {
            return type instanceof NestedType.MapOf ? Map.of() : value;
        }
        Map<Object, @Nullable Object> fitted = new LinkedHashMap<>(entries);
        if (type instanceof NestedType.Struct) {
            type.children().forEach(field -> fitted.put(field.name(), fit(entries.get(field.name()), field.type())));
        }
        fitted.values().removeIf(Objects::isNull);
        return fitted;
    }

    private static FieldDescriptorProto.Builder addField(DescriptorProto.Builder parent, String name, ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return addField(parent, name, list.element()).setLabel(Label.LABEL_REPEATED);
        }
        FieldDescriptorProto.Builder field =
                parent.addFieldBuilder().setName(name).setNumber(parent.getFieldCount());
        return switch (type.kind()) {
            case BOOLEAN -> field.setType(FieldDescriptorProto.Type.TYPE_BOOL);
            case INT -> field.setType(FieldDescriptorProto.Type.TYPE_INT32);
            case LONG -> field.setType(FieldDescriptorProto.Type.TYPE_SINT64);
            case FLOAT -> field.setType(FieldDescriptorProto.Type.TYPE_FLOAT);
            case DOUBLE -> field.setType(FieldDescriptorProto.Type.TYPE_DOUBLE);
            case BINARY -> field.setType(FieldDescriptorProto.Type.TYPE_BYTES);
            case STRING, UUID, DECIMAL, DATE, TIME, TIMESTAMP -> field.setType(FieldDescriptorProto.Type.TYPE_STRING);
            case TIMESTAMPTZ ->
                field.setType(FieldDescriptorProto.Type.TYPE_MESSAGE).setTypeName(".google.protobuf.Timestamp");
            case NESTED -> {
                DescriptorProto.Builder inner = parent.addNestedTypeBuilder().setName("Of" + field.getNumber());
                if (type instanceof NestedType.MapOf map) {
                    inner.getOptionsBuilder().setMapEntry(true);
                    addField(inner, "key", map.key());
                    inner.addFieldBuilder()
                            .setName("value")
                            .setNumber(2)
                            .setType(FieldDescriptorProto.Type.TYPE_MESSAGE)
                            .setTypeName(".google.protobuf.ListValue");
                    field.setLabel(Label.LABEL_REPEATED);
                } else {
                    type.children().forEach(child -> addField(inner, child.name(), child.type()));
                }
                yield field.setType(FieldDescriptorProto.Type.TYPE_MESSAGE).setTypeName(inner.getName());
            }
        };
    }

    private static Descriptor firstMessageOf(FileDescriptorProto file) {
        try {
            return FileDescriptor.buildFrom(
                            file, new FileDescriptor[] {StructProto.getDescriptor(), TimestampProto.getDescriptor()})
                    .getMessageTypes()
                    .get(0);
        } catch (DescriptorValidationException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static DynamicMessage message(Map<?, ?> values, Descriptor type) {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
        values.forEach((name, value) -> {
            FieldDescriptor field = type.findFieldByName((String) name);
            if (field.isMapField()) {
                ((Map<?, ?>) value)
                        .forEach((key, inner) ->
                                message.addRepeatedField(field, datum(Map.of("key", key, "value", inner), field)));
            } else if (field.isRepeated()) {
                ((List<?>) value).forEach(element -> message.addRepeatedField(field, datum(element, field)));
            } else {
                message.setField(field, datum(value, field));
            }
        });
        return message.build();
    }

    private static Object datum(Object value, FieldDescriptor field) {
        if (value instanceof List<?> elements) {
            ListValue.Builder list = ListValue.newBuilder();
            elements.forEach(element -> list.addValues(
                    element == null
                            ? Value.newBuilder().setNullValue(NullValue.NULL_VALUE)
                            : Value.newBuilder().setStringValue(RecordFormat.text(element))));
            return list.build();
        }
        if (value instanceof Instant time) {
            return message(Map.of("seconds", time.getEpochSecond(), "nanos", time.getNano()), field.getMessageType());
        }
        return switch (field.getJavaType()) {
            case MESSAGE -> message((Map<?, ?>) value, field.getMessageType());
            case BYTE_STRING -> ByteString.copyFrom(SqlValues.bytes(value));
            case STRING -> RecordFormat.text(value);
            default -> value;
        };
    }
}
