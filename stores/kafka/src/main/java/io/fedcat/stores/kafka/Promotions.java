package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Values;
import io.fedcat.model.codec.Utf8;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a value whose writer has changed its type, as far as Avro and Protobuf call that compatible. It changes no value. */
final class Promotions {
    private Promotions() {}

    /** A value that its column cannot take stays as it is, and fails to fit. */
    static @Nullable Object of(@Nullable Object value, ColumnType.Kind column) {
        return switch (column) {
            case BINARY -> value instanceof String text ? text.getBytes(UTF_8) : value;
            case STRING -> asText(value);
            case INT, LONG -> asWhole(value);
            default -> value;
        };
    }

    /** Protobuf also has one encoding for booleans and whole numbers. */
    static @Nullable Object ofProtobuf(Object value, ColumnType.Kind column) {
        if (value instanceof Boolean flag && isNumber(column)) {
            return flag ? 1 : 0;
        }
        boolean isWhole = value instanceof Integer || value instanceof Long || value instanceof BigInteger;
        return isWhole && column == ColumnType.Kind.BOOLEAN
                ? (Object) (((Number) value).longValue() != 0)
                : of(value, column);
    }

    static boolean isNumber(ColumnType.Kind kind) {
        return switch (kind) {
            case INT, LONG, FLOAT, DOUBLE, DECIMAL -> true;
            default -> false;
        };
    }

    private static @Nullable Object asText(@Nullable Object value) {
        Object found = value instanceof ByteBuffer buffer ? Values.bytes(buffer) : value;
        if (found instanceof byte[] bytes) {
            try {
                return Utf8.decode(bytes, 0, bytes.length);
            } catch (CatalogException noText) {
                return value;
            }
        }
        // The text of a float differs between JDKs.
        return found instanceof Integer || found instanceof Long || found instanceof Boolean ? found.toString() : value;
    }

    private static @Nullable Object asWhole(@Nullable Object value) {
        if (value instanceof Float || value instanceof Double) {
            double number = ((Number) value).doubleValue();
            if (number == Math.rint(number) && number >= -0x1p63 && number < 0x1p63) {
                return (long) number;
            }
        }
        return value;
    }
}
