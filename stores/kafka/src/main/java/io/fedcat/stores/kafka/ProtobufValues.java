package io.fedcat.stores.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.Temporal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Protobuf's values as plain ones: a message or a map is a {@link Map}, a repeated field a {@link List}, and a well-known type what it stands for. */
final class ProtobufValues {
    private static final JsonMapper JSON = new JsonMapper();
    private static final double EXACT_IN_A_DOUBLE = 0x1p53;

    private ProtobufValues() {}

    /** A field that was not sent is null if it can tell, and otherwise has its default, as in every Protobuf library. */
    static @Nullable Object of(Message parent, FieldDescriptor field) {
        requireDefined(parent, field);
        if (field.isMapField()) {
            Map<String, @Nullable Object> entries = new LinkedHashMap<>();
            for (Object entry : (List<?>) parent.getField(field)) {
                entries.put(String.valueOf(numbered((Message) entry, 1)), numbered((Message) entry, 2));
            }
            return entries;
        }
        if (field.isRepeated()) {
            return ((List<?>) parent.getField(field))
                    .stream().map(item -> single(item, field)).toList();
        }
        return field.hasPresence() && !parent.hasField(field) ? null : single(parent.getField(field), field);
    }

    static @Nullable Object of(Message message) {
        return switch (message.getDescriptorForType().getFullName()) {
            case "google.protobuf.Timestamp" ->
                Instant.ofEpochSecond((Long) numbered(message, 1), (Integer) numbered(message, 2));
            case "google.type.Date" -> LocalDate.of(intIn(message, 1), intIn(message, 2), intIn(message, 3));
            case "google.type.TimeOfDay" ->
                LocalTime.of(intIn(message, 1), intIn(message, 2), intIn(message, 3), intIn(message, 4));
            case "confluent.type.Decimal" -> {
                byte[] unscaled = (byte[]) numbered(message, 1);
                yield new BigDecimal(
                        unscaled.length == 0 ? BigInteger.ZERO : new BigInteger(unscaled), intIn(message, 3));
            }
            case "google.protobuf.Struct", "google.protobuf.ListValue" -> numbered(message, 1);
            case "google.protobuf.Value" ->
                message.getAllFields().keySet().stream()
                        .filter(kind -> kind.getNumber() != 1)
                        .findAny()
                        .map(kind -> of(message, kind))
                        .map(value -> value instanceof Double number ? asInJson(number) : value)
                        .orElse(null);
            default -> isWrapper(message.getDescriptorForType()) ? numbered(message, 1) : fieldsOf(message);
        };
    }

    /** An enum's number lies among the unknown fields if its type is missing. */
    static void requireDefined(Message parent, FieldDescriptor field) {
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && (parent.getUnknownFields().hasField(field.getNumber())
                        || (field.isRepeated() ? parent.getRepeatedFieldCount(field) > 0 : parent.hasField(field)))) {
            ProtobufFiles.requireDefined(field.getMessageType());
        }
    }

    /** Whether it stands for an object in JSON, whose keys are not its own fields. */
    static boolean holdsJson(Descriptor type) {
        return type.getFullName().equals("google.protobuf.Struct")
                || type.getFullName().equals("google.protobuf.Value");
    }

    static boolean isWrapper(Descriptor type) {
        return type.getFile().getName().equals("google/protobuf/wrappers.proto");
    }

    static String json(Object value) {
        try {
            return JSON.writeValueAsString(withTimesAsText(value));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static Map<String, Object> fieldsOf(Message message) {

        Map<String, Object> fields = new LinkedHashMap<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            Object value = of(message, field);
            if (value != null) {
                fields.put(field.getName(), value);
            }
        }
        return fields;
    }

    static @Nullable Object single(Object value, FieldDescriptor field) {
        return switch (ProtobufDialects.typeOf(field)) {
            case STRING ->
                value instanceof ByteString bytes ? Utf8.decode(bytes.toByteArray(), 0, bytes.size()) : value;
            case MESSAGE, GROUP -> of((Message) value);
            case ENUM -> {
                // A number that the schema does not name has no index.
                EnumValueDescriptor constant = (EnumValueDescriptor) value;
                yield constant.getIndex() < 0 ? Integer.toString(constant.getNumber()) : constant.getName();
            }
            case BYTES -> ((ByteString) value).toByteArray();
            case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) value);
            case UINT64, FIXED64 -> (Long) value < 0 ? new BigInteger(Long.toUnsignedString((Long) value)) : value;
            default -> value;
        };
    }

    @SuppressWarnings("NullAway") // Only a map's value can be null, and its caller takes that.
    private static Object numbered(Message message, int number) {
        FieldDescriptor field = message.getDescriptorForType().findFieldByNumber(number);
        if (field == null) {
            throw new StoreException("expected the registry's %s to have the field %s; found none"
                    .formatted(message.getDescriptorForType().getFullName(), number));
        }
        return field.isRepeated() ? of(message, field) : single(message.getField(field), field);
    }

    private static int intIn(Message message, int number) {
        return (Integer) numbered(message, number);
    }

    /** A {@code Value} keeps every number as a double. One that is exactly a whole number fits the columns that such a number does. */
    private static Object asInJson(Double number) {
        long whole = number.longValue();
        if (Math.abs(number) <= EXACT_IN_A_DOUBLE && number.equals((double) whole)) {
            return whole;
        }
        return number;
    }

    private static @Nullable Object withTimesAsText(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
            map.forEach((key, inner) -> copy.put(key, withTimesAsText(inner)));
            return copy;
        }
        if (value instanceof List<?> list) {
            return list.stream().map(ProtobufValues::withTimesAsText).toList();
        }
        return value instanceof Temporal ? value.toString() : value;
    }
}
