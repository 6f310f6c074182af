package io.fedcat.stores.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Encoded;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records in Protobuf, whose fields are the mapping's. A field with dots is a path through messages and maps. */
final class ProtobufRecords {
    private final Projection columns;
    private final Renames renames;

    ProtobufRecords(Projection columns, Renames renames) {
        this.renames = renames;
        this.columns = columns;
    }

    /**
     * Adds the record in these bytes to a batch.
     *
     * @param indexes the way to its message in the file, if that is not at the start of the bytes
     */
    void decode(
            int lane,
            long position,
            FileDescriptor file,
            @Nullable ByteBuffer indexes,
            ByteBuffer bytes,
            @Nullable Object @Nullable [] outside,
            Batch.Builder batch) {
        @Nullable Object[] values = outside == null ? new Object[columns.size()] : outside;
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes);
            Descriptor type = messageOf(file, indexes == null ? in : CodedInputStream.newInstance(indexes));
            Message message = DynamicMessage.parseFrom(type, in);
            in.checkLastTagWas(0);
            BitSet later = columns.addedAfter(lane, position);
            for (int i = 0; i < values.length; i++) {
                LogField field = columns.logFields().get(i);
                if (field.part() == LogField.Part.VALUE && !later.get(i) && field.format() != Format.RECORD_REST) {
                    ColumnType column = columns.types().get(i);
                    values[i] = field.path().isEmpty()
                            ? inColumn(ProtobufValues.of(message), field.format(), column)
                            : find(message, field.path(), field.format(), column);
                }
            }
        } catch (StoreException ofTheSchema) {
            throw new UnreadableRecordException(lane, position, ofTheSchema);
        } catch (IOException | RuntimeException e) {
            // Bad bytes, and a well-known type that is out of its range, are reported by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected a Protobuf message of its schema; " + e);
        }
        columns.add(lane, position, values, batch, true);
        batch.countRead(bytes.remaining());
    }

    /** A count, and then the index of a message at each depth. No index at all means the first message. */
    static Descriptor messageOf(FileDescriptor file, CodedInputStream in) throws IOException {
        int depth = in.readSInt32();
        if (depth < 0) {
            throw new IOException("found a count of " + depth);
        }
        Descriptor message = file.getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
        for (int i = 1; i < depth; i++) {
            message = message.getNestedTypes().get(in.readSInt32());
        }
        return message;
    }

    /** Only what lies on the path is converted, so no other value can fail the record. */
    private @Nullable Object find(Message message, String path, Format format, ColumnType type) {
        int dot = path.indexOf('.');
        FieldDescriptor field = renames.field(message.getDescriptorForType(), dot < 0 ? path : path.substring(0, dot));
        if (field == null || dot < 0) {
            return field == null ? null : read(message, field, format, type);
        }
        String rest = path.substring(dot + 1);
        boolean isMessage = !field.isRepeated() && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
        if (isMessage && !ProtobufValues.holdsJson(field.getMessageType())) {
            ProtobufValues.requireDefined(message, field);
            return message.hasField(field) ? find((Message) message.getField(field), rest, format, type) : null;
        }
        return inColumn(AvroRecords.find(ProtobufValues.of(message, field), rest), format, type);
    }

    /** A field may have become repeated, or have ceased to be. */
    private @Nullable Object read(Message parent, FieldDescriptor field, Format format, ColumnType type) {
        ProtobufValues.requireDefined(parent, field);
        if (!field.isRepeated()) {
            if (field.hasPresence() && !parent.hasField(field)) {
                return null;
            }
            return type instanceof NestedType.ListOf list && !isJson(field)
                    ? Collections.singletonList(inner(parent.getField(field), field, format, list.element()))
                    : one(parent.getField(field), field, format, type);
        }
        List<?> items = (List<?>) parent.getField(field);
        if (field.isMapField() && type instanceof NestedType.MapOf map) {
            FieldDescriptor key = field.getMessageType().findFieldByNumber(1);
            FieldDescriptor value = field.getMessageType().findFieldByNumber(2);
            Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
            for (Object item : items) {
                Message entry = (Message) item;
                entries.put(
                        inNested(String.valueOf(ProtobufValues.single(entry.getField(key), key)), format, map.key()),
                        inner(entry.getField(value), value, format, map.value()));
            }
            return entries;
        }
        if (type instanceof NestedType.ListOf list) {
            return items.stream()
                    .map(item -> inner(item, field, format, list.element()))
                    .toList();
        }
        if (!field.isMapField() && type.kind() != ColumnType.Kind.STRING && items.size() <= 1) {
            return items.isEmpty() ? null : one(items.get(0), field, format, type);
        }
        return inColumn(ProtobufValues.of(parent, field), format, type);
    }

    private @Nullable Object inner(Object raw, FieldDescriptor field, Format format, ColumnType type) {
        return one(raw, field, formatOf(type, format), type);
    }

    private @Nullable Object one(Object raw, FieldDescriptor field, Format format, ColumnType type) {
        if (raw instanceof Message message && type instanceof NestedType.Struct && !isJson(field)) {
            Map<String, @Nullable Object> fields = new LinkedHashMap<>();
            for (NestedType.Child child : type.children()) {
                FieldDescriptor own = renames.field(message.getDescriptorForType(), child.name());
                fields.put(
                        child.name(),
                        own == null ? null : read(message, own, formatOf(child.type(), format), child.type()));
            }
            return fields;
        }
        if (raw instanceof Message message
                && type.kind() == ColumnType.Kind.BINARY
                && !ProtobufValues.isWrapper(message.getDescriptorForType())
                && !isJson(field)) {
            return message.toByteArray();
        }
        boolean wantsNumber = Promotions.isNumber(type.kind()) || type.kind() == ColumnType.Kind.BOOLEAN;
        Object value = raw instanceof EnumValueDescriptor constant && wantsNumber
                ? (Object) constant.getNumber()
                : ProtobufValues.single(raw, field);
        // JSON's rules hold within a Value.
        return isJson(field) && value instanceof String && format == Format.PLAIN
                ? value
                : inColumn(value, format, type);
    }

    private static boolean isJson(FieldDescriptor field) {
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && (ProtobufValues.holdsJson(field.getMessageType())
                        || field.getMessageType().getFullName().equals("google.protobuf.ListValue"));
    }

    private static Format formatOf(ColumnType inner, Format ofColumn) {
        return inner instanceof ScalarType && !ofColumn.gives(inner.kind()) ? Format.PLAIN : ofColumn;
    }

    /** A value of another shape stays as it is, and fails to fit. */
    private static @Nullable Object inNested(@Nullable Object value, Format format, ColumnType type) {
        if (value != null && type instanceof ScalarType) {
            return inColumn(value, format.gives(type.kind()) ? format : Format.PLAIN, type);
        }
        if (value instanceof List<?> elements && type instanceof NestedType.ListOf list) {
            return elements.stream()
                    .map(element -> inNested(element, format, list.element()))
                    .toList();
        }
        if (!(value instanceof Map<?, ?> given) || type instanceof NestedType.ListOf) {
            return value;
        }
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        if (type instanceof NestedType.MapOf map) {
            given.forEach((key, inner) ->
                    entries.put(inNested(key, format, map.key()), inNested(inner, format, map.value())));
        } else {
            type.children()
                    .forEach(field ->
                            entries.put(field.name(), inNested(given.get(field.name()), format, field.type())));
        }
        return entries;
    }

    private static @Nullable Object inColumn(@Nullable Object value, Format format, ColumnType type) {
        if (value == null) {
            return null;
        }
        ColumnType.Kind kind = type.kind();
        if (kind == ColumnType.Kind.NESTED) {
            return inNested(value, format, type);
        }
        boolean isNested = value instanceof Map || value instanceof List;
        if (format == Format.JSON_TEXT || (isNested && kind == ColumnType.Kind.STRING)) {
            return ProtobufValues.json(value);
        }
        // Protobuf has one type for times with and without a zone.
        return value instanceof Instant time && kind == ColumnType.Kind.TIMESTAMP
                ? LocalDateTime.ofInstant(time, ZoneOffset.UTC)
                : format == Format.PLAIN ? Promotions.ofProtobuf(value, kind) : Encoded.of(value, format);
    }
}
