package io.fedcat.stores.row;

import com.ethlo.time.DateTime;
import com.ethlo.time.ITU;
import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.UUID;

/**
 * The value of each column type in Java, and as text.
 *
 * <pre>
 * boolean       Boolean         true
 * int, long     Integer, Long   42
 * float, double Float, Double   1.5, NaN, -Infinity
 * decimal(P,S)  BigDecimal      12.50                         always of scale S
 * date          LocalDate       2027-01-04                    years 1 to 9999, as in timestamps
 * time          LocalTime       16:30:00.123456               cut to microseconds, as are timestamps
 * timestamp     LocalDateTime   2027-01-04T16:30:00
 * timestamptz   Instant         2027-01-04T16:30:00+01:00
 * string        String                                        no unpaired surrogates
 * uuid          UUID            123e4567-e89b-12d3-a456-426614174000
 * binary        ByteBuffer      3q2+7w==                      read it through {@link #bytes}
 * </pre>
 *
 * The limits are those that every store and engine can keep, so a value is the same wherever its row is.
 */
public final class Values {
    private static final int UUID_LENGTH = 36;
    private static final int LAST_YEAR = 9999;
    private static final Instant FIRST_INSTANT = Instant.parse("0001-01-01T00:00:00Z");
    private static final Instant LAST_INSTANT = Instant.parse("9999-12-31T23:59:59.999999Z");

    private Values() {}

    /**
     * The value of {@code type} that {@code value} stands for: itself, its text, or a number of another class. Only
     * floats and doubles are rounded.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static Object fit(Object value, ColumnType type) {
        try {
            return convert(value instanceof String text ? parse(text, type) : value, type);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException | ClassCastException e) {
            throw new IllegalArgumentException("expected %s; found '%.100s'".formatted(type, text(value)), e);
        }
    }

    /** The text from which {@link #fit} makes the same value again. */
    public static String text(Object value) {
        if (value instanceof ByteBuffer binary) {
            return Base64.getEncoder().encodeToString(bytes(binary));
        }
        return value.toString();
    }

    /** A copy of a binary value's bytes. The buffer is left as it was. */
    public static byte[] bytes(ByteBuffer binary) {
        byte[] bytes = new byte[binary.remaining()];
        binary.get(binary.position(), bytes);
        return bytes;
    }

    private static Object parse(String text, ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> require(text.equals("true"), text.equals("true") || text.equals("false"));
            case INT, LONG -> Long.valueOf(text);
            case FLOAT -> finiteUnlessNamed(Float.valueOf(text), text);
            case DOUBLE -> finiteUnlessNamed(Double.valueOf(text), text);
            case DECIMAL -> new BigDecimal(text);
            case DATE -> LocalDate.parse(text);
            case TIME -> LocalTime.parse(text);
            case TIMESTAMP -> parseTimestamp(text, false).toLocalDatetime();
            case TIMESTAMPTZ -> parseTimestamp(text, true).toOffsetDatetime();
            case STRING -> text;
            case UUID -> UUID.fromString(require(text, text.length() == UUID_LENGTH));
            case BINARY -> Base64.getDecoder().decode(text);
        };
    }

    /** The JDK's own parser took as long as all the rest of a record. */
    private static DateTime parseTimestamp(String text, boolean withOffset) {
        DateTime time = ITU.parseLenient(text);
        return require(time, time.getOffset().isPresent() == withOffset);
    }

    /** A failed cast is how a value of the wrong class is refused. */
    private static Object convert(Object value, ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value;
            case INT -> value instanceof Integer ? value : Integer.valueOf(Math.toIntExact((Long) value));
            case LONG -> value instanceof Integer narrow ? Long.valueOf(narrow) : (Long) value;
            case FLOAT -> rounded((Number) value, ((Number) value).floatValue());
            case DOUBLE -> rounded((Number) value, ((Number) value).doubleValue());
            case DECIMAL -> toDecimal((Number) value, type);
            case DATE -> require(value, isKept(((LocalDate) value).getYear()));
            case TIME -> ((LocalTime) value).truncatedTo(ChronoUnit.MICROS);
            case TIMESTAMP -> toTimestamp((LocalDateTime) value);
            case TIMESTAMPTZ -> toInstant(value instanceof OffsetDateTime time ? time.toInstant() : (Instant) value);
            case STRING -> require(value, isWellFormed((String) value));
            case UUID -> (UUID) value;
            case BINARY ->
                (value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : (ByteBuffer) value).asReadOnlyBuffer();
        };
    }

    private static Number finiteUnlessNamed(Number number, String text) {
        return require(number, !Double.isInfinite(number.doubleValue()) || text.endsWith("Infinity"));
    }

    /** No finite number may round to an infinity. */
    private static Number rounded(Number exact, Number rounded) {
        boolean wasInfinite =
                (exact instanceof Float || exact instanceof Double) && Double.isInfinite(exact.doubleValue());
        return require(rounded, wasInfinite || !Double.isInfinite(rounded.doubleValue()));
    }

    private static BigDecimal toDecimal(Number number, ColumnType type) {
        BigDecimal exact = number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
        // Checked before rescaling, which would take minutes for a number such as 1e999999999.
        BigDecimal shortest = exact.stripTrailingZeros();
        long wholeDigits = shortest.signum() == 0 ? 0 : (long) shortest.precision() - shortest.scale();
        boolean fits = shortest.scale() <= type.scale() && wholeDigits <= type.precision() - type.scale();
        return require(shortest, fits).setScale(type.scale());
    }

    private static LocalDateTime toTimestamp(LocalDateTime time) {
        return require(time, isKept(time.getYear())).truncatedTo(ChronoUnit.MICROS);
    }

    private static Instant toInstant(Instant time) {
        Instant cut = time.truncatedTo(ChronoUnit.MICROS);
        return require(cut, !cut.isBefore(FIRST_INSTANT) && !cut.isAfter(LAST_INSTANT));
    }

    private static boolean isKept(int year) {
        return year >= 1 && year <= LAST_YEAR;
    }

    private static boolean isWellFormed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
                return false;
            }
        }
        return true;
    }

    private static <T> T require(T value, boolean fits) {
        if (!fits) {
            throw new IllegalArgumentException("out of range");
        }
        return value;
    }
}
