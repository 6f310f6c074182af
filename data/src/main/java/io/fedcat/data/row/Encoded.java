package io.fedcat.data.row;

import io.fedcat.model.codec.Utf8;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField.Format;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value as a record has it, with the format that tells what it means. It is decoded only once its column is known to read it.
 *
 * @param value a number, text or bytes. A value that needs no format, such as a time in ISO 8601, stands for itself.
 * @param scale of a decimal, if its record states one
 */
public record Encoded(Object value, Format format, @Nullable Integer scale) {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?([eE][+-]?\\d{1,2})?");
    private static final ColumnType BINARY = ColumnType.of(ColumnType.Kind.BINARY);
    private static final ColumnType TIMESTAMP = ColumnType.of(ColumnType.Kind.TIMESTAMP);

    /** A key's or a header's bytes, which are text unless the format or the column says otherwise. */
    @SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares them.
    public record Bytes(byte[] bytes) {}

    public Encoded(Object value, Format format) {
        this(value, format, null);
    }

    /** The value itself if it has no format. */
    public static @Nullable Object of(@Nullable Object value, Format format) {
        return value == null || (format == Format.PLAIN && !(value instanceof Bytes))
                ? value
                : new Encoded(value, format);
    }

    /**
     * The value as {@link Values} takes it.
     *
     * @throws IllegalArgumentException if it is not of the format
     */
    Object decode(ColumnType type) {
        if (value instanceof Bytes raw && (format == Format.BIG_ENDIAN || type.kind() == ColumnType.Kind.BINARY)) {
            return format == Format.BIG_ENDIAN ? bigEndian(raw.bytes()) : raw.bytes();
        }
        Object found = value instanceof Bytes raw ? text(raw.bytes()) : value;
        if (type.kind() == ColumnType.Kind.NESTED) {
            return NestedValues.fit(found, type, NestedValues.OtherFields.IGNORED, this::decodeInner);
        }
        try {
            return switch (format) {
                case PLAIN, BIG_ENDIAN, JSON_TEXT, RECORD_REST -> found;
                case EPOCH_DAYS -> sinceEpoch(found, MICROS_PER_DAY, 1, type);
                case EPOCH_SECONDS -> sinceEpoch(found, 1_000_000, 1, type);
                case EPOCH_MILLIS -> sinceEpoch(found, 1000, 1, type);
                case EPOCH_MICROS -> sinceEpoch(found, 1, 1, type);
                case EPOCH_NANOS -> sinceEpoch(found, 1, 1000, type);
                case IN_UTC -> inUtc(found);
                case DEBEZIUM_DECIMAL -> decimal(found, type);
            };
        } catch (ArithmeticException | DateTimeException e) {
            throw new IllegalArgumentException(
                    "expected %s as %s; found '%.100s'"
                            .formatted(type, format.name().toLowerCase(Locale.ROOT), found),
                    e);
        }
    }

    private Object decodeInner(Object scalar, ColumnType type) {
        return Values.fitStored(
                format.gives(type.kind()) ? new Encoded(scalar, format, scale).decode(type) : scalar, type);
    }

    private static Object sinceEpoch(Object found, long times, long divisor, ColumnType type) {
        if (found instanceof Long || found instanceof Integer) {
            return at(Math.floorDiv(Math.multiplyExact(((Number) found).longValue(), times), divisor), type);
        }
        if (!(found instanceof Number || found instanceof String)
                || !NUMBER.matcher(found.toString()).matches()) {
            return found;
        }
        BigDecimal micros = new BigDecimal(found.toString())
                .multiply(BigDecimal.valueOf(times))
                .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.FLOOR);
        return at(micros.longValueExact(), type);
    }

    private static Object at(long micros, ColumnType type) {
        if (type.kind() == ColumnType.Kind.TIME) {
            return LocalTime.ofNanoOfDay(Math.multiplyExact(micros, 1000));
        }
        if (type.kind() == ColumnType.Kind.DATE) {
            if (micros % MICROS_PER_DAY != 0) {
                throw new ArithmeticException("not a whole day");
            }
            return LocalDate.ofEpochDay(micros / MICROS_PER_DAY);
        }
        Instant time =
                Instant.ofEpochSecond(Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1000L);
        return type.kind() == ColumnType.Kind.TIMESTAMP ? LocalDateTime.ofInstant(time, ZoneOffset.UTC) : time;
    }

    private static Object inUtc(Object found) {
        try {
            return ((LocalDateTime) Values.fitStored(found, TIMESTAMP)).toInstant(ZoneOffset.UTC);
        } catch (IllegalArgumentException perhapsWithAnOffset) {
            return found;
        }
    }

    /** Debezium gives a number of no fixed scale as an object of two fields. */
    private Object decimal(Object found, ColumnType type) {
        if (found instanceof Map<?, ?> parts
                && parts.get("scale") instanceof Integer own
                && parts.get("value") != null) {
            return new BigDecimal(unscaled(parts.get("value")), own);
        }
        boolean isBytes = found instanceof String || found instanceof ByteBuffer || found instanceof byte[];
        return isBytes ? new BigDecimal(unscaled(found), scale == null ? type.scale() : scale) : found;
    }

    private static BigInteger unscaled(Object bytes) {
        return new BigInteger(Values.bytes((ByteBuffer) Values.fit(bytes, BINARY)));
    }

    private static Long bigEndian(byte[] bytes) {
        if (bytes.length != Short.BYTES && bytes.length != Integer.BYTES && bytes.length != Long.BYTES) {
            throw new IllegalArgumentException(
                    "expected a number of 2, 4 or 8 bytes; found %d bytes".formatted(bytes.length));
        }
        return new BigInteger(bytes).longValue();
    }

    private static String text(byte[] bytes) {
        try {
            return Utf8.decode(bytes, 0, bytes.length);
        } catch (CatalogException e) {
            throw new IllegalArgumentException(
                    "expected text in UTF-8; found other bytes. A binary column takes any", e);
        }
    }
}
