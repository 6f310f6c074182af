package io.fedcat.stores.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Encoded;
import io.fedcat.stores.row.Projection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records in Protobuf, whose fields are the mapping's. A field with dots is a path through messages and maps. */
final class ProtobufRecords {
    private final Projection columns;

    ProtobufRecords(Projection columns) {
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
                if (field.part() == LogField.Part.VALUE && !later.get(i)) {
                    Object found = field.path().isEmpty() ? ProtobufValues.of(message) : find(message, field.path());
                    values[i] = found == null
                            ? null
                            : inColumn(found, field.format(), columns.types().get(i));
                }
            }
        } catch (StoreException ofTheSchema) {
            throw new UnreadableRecordException(lane, position, ofTheSchema);
        } catch (IOException | RuntimeException e) {
            // Bad bytes, and a well-known type that is out of its range, are reported by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected a Protobuf message of its schema; " + e);
        }
        columns.add(lane, position, values, batch);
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
    private static @Nullable Object find(Message message, String path) {

        int dot = path.indexOf('.');
        FieldDescriptor field = message.getDescriptorForType().findFieldByName(dot < 0 ? path : path.substring(0, dot));
        if (field == null || dot < 0) {
            return field == null ? null : ProtobufValues.of(message, field);
        }
        String rest = path.substring(dot + 1);
        boolean isMessage = !field.isRepeated() && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
        if (isMessage && !ProtobufValues.holdsJson(field.getMessageType())) {
            ProtobufValues.requireDefined(message, field);
            return message.hasField(field) ? find((Message) message.getField(field), rest) : null;
        }
        return AvroRecords.find(ProtobufValues.of(message, field), rest);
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

    private static @Nullable Object inColumn(Object value, Format format, ColumnType type) {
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
                : Encoded.of(value, format);
    }
}
