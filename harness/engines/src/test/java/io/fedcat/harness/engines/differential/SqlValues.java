package io.fedcat.harness.engines.differential;

import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

/** The order and the text of values. The model uses these in place of fedcat's own, so that it shares no bug with them. */
final class SqlValues {
    private SqlValues() {}

    /** The order of SQL, in which the two zeros are equal and NaN is the greatest number. */
    @SuppressWarnings("unchecked") // The two values have the same class.
    static int compare(Object left, Object right) {
        if (left instanceof Float || left instanceof Double) {
            return Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
        } else if (left instanceof Number) {
            return new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()));
        } else if (left instanceof String || left instanceof UUID) {
            return Arrays.compare(
                    left.toString().codePoints().toArray(),
                    right.toString().codePoints().toArray());
        } else if (left instanceof ByteBuffer) {
            return Arrays.compareUnsigned(bytes(left), bytes(right));
        }
        return ((Comparable<Object>) left).compareTo(right);
    }

    static boolean isNaN(Object value) {
        return value instanceof Number number && Double.isNaN(number.doubleValue());
    }

    static byte[] bytes(Object binary) {
        ByteBuffer buffer = ((ByteBuffer) binary).duplicate();
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    static String text(Object value) {
        if (value instanceof ByteBuffer) {
            return Base64.getEncoder().encodeToString(bytes(value));
        }
        return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
    }

    /** Reads a value of an engine's answer. */
    static Object parse(String text, ScalarType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case INT -> Integer.valueOf(text);
            case LONG -> Long.valueOf(text);
            case FLOAT -> Float.valueOf(text);
            case DOUBLE -> Double.valueOf(text);
            case DECIMAL -> new BigDecimal(text).setScale(type.scale());
            case DATE -> LocalDate.parse(text);
            case TIME -> LocalTime.parse(text);
            case TIMESTAMP -> LocalDateTime.parse(text);
            case TIMESTAMPTZ -> OffsetDateTime.parse(text).toInstant();
            case NESTED -> throw new IllegalArgumentException("expected a scalar; found " + type);
            case STRING -> text;
            case UUID -> UUID.fromString(text);
            case BINARY -> ByteBuffer.wrap(Base64.getDecoder().decode(text));
        };
    }
}
