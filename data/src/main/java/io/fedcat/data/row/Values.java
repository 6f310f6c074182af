package io.fedcat.data.row;

import com.ethlo.time.DateTime;
import com.ethlo.time.ITU;
import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of each column type in Java, and as text.
 *
 * <pre>
 * boolean       Boolean         true
 * int, long     Integer, Long   42
 * float, double Float, Double   1.5, NaN, -Infinity
 * decimal(P,S)  BigDecimal      12.50                         always of scale S
 * date          LocalDate       2027-01-04                    years 1 to 9999, as in timestamps
 * time          LocalTime       16:30:00.123456               whole microseconds, as in timestamps
 * timestamp     LocalDateTime   2027-01-04T16:30:00
 * timestamptz   Instant         2027-01-04T16:30:00+01:00
 * string        String                                        no unpaired surrogates
 * uuid          UUID            123e4567-e89b-12d3-a456-426614174000
 * binary        ByteBuffer      3q2+7w==                      read it through {@link #bytes}
 * list          List            [1,null]
 * struct        Map             {"a":1,"b":null}              every field by its name, in the type's order
 * map           Map             {"2027-01-04":1}              in the order of its entries; no key is null
 * </pre>
 *
 * The limits are those that every store and engine can keep, so a value is the same wherever its row is.
 */
public final class Values {
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern SQL_OFFSET =
            Pattern.compile("(.{1,40}:\\d\\d(?:\\.\\d+)?) ?(?:([+-]\\d\\d)(?::?(\\d\\d))?|UTC|GMT)");
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "+Infinity", "-Infinity");
    private static final Double NEGATIVE_ZERO = -0.0;
    private static final int NANOS_PER_MICRO = 1000;
    private static final int LAST_YEAR = 9999;
    static final Instant FIRST_INSTANT = Instant.parse("0001-01-01T00:00:00Z");
    static final Instant LAST_INSTANT = Instant.parse("9999-12-31T23:59:59.999999999Z");

    /** The JDK's work on a decimal grows with the square of its digits. This is also the limit of a number in JSON. */
    private static final int MAX_DIGITS = 1000;

    private static final int MAX_BITS = 4 * MAX_DIGITS;

    private Values() {}

    /**
     * The value of {@code type} that {@code value} stands for: itself, its text, or a number of another class. Only
     * floats and doubles are rounded.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static Object fit(Object value, ColumnType type) {
        if (type.kind() == ColumnType.Kind.NESTED) {
            return NestedValues.fit(value, type, NestedValues.OtherFields.REFUSED, Values::fit);
        }
        Object exact = fitExactly(value, type);
        if (exact instanceof Temporal time && nanosBeyondMicros(time) != 0) {
            throw new IllegalArgumentException(
                    "expected %s in whole microseconds; found '%.100s'".formatted(type, text(value)));
        }
        return exact;
    }

    /**
     * As {@link #fit}, for a value that a store already holds. A time is cut to microseconds instead of refused: most
     * producers' clocks give nanoseconds, a log's record cannot be changed, and no wider type could make it readable.
     */
    public static Object fitStored(Object value, ColumnType type) {
        if (type.kind() == ColumnType.Kind.NESTED) {
            return NestedValues.fit(
                    value,
                    type,
                    NestedValues.OtherFields.IGNORED,
                    (scalar, own) -> fitStored(scalar instanceof Encoded encoded ? encoded.decode(own) : scalar, own));
        }
        Object exact = fitExactly(value, type);
        return exact instanceof Temporal time && nanosBeyondMicros(time) != 0
                ? time.minus(nanosBeyondMicros(time), ChronoUnit.NANOS)
                : exact;
    }

    /** The text from which {@link #fit} makes the same value again. */
    public static String text(Object value) {
        if (value instanceof ByteBuffer binary) {
            return Base64.getEncoder().encodeToString(bytes(binary));
        }
        return value instanceof Map || value instanceof List ? NestedJson.text(value) : value.toString();
    }

    /** A copy of a binary value's bytes. The buffer is left as it was. */
    public static byte[] bytes(ByteBuffer binary) {
        byte[] bytes = new byte[binary.remaining()];
        binary.get(binary.position(), bytes);
        return bytes;
    }

    private static int nanosBeyondMicros(Temporal time) {
        return time instanceof LocalDate ? 0 : time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO;
    }

    private static Object fitExactly(Object value, ColumnType type) {
        if (isHuge(value)) {
            // Even its text would take minutes to make.
            throw new IllegalArgumentException(
                    "expected %s; found a number of over %d digits".formatted(type, MAX_DIGITS));
        }
        try {
            return convert(value instanceof String text ? parse(text, type) : value, type);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException | ClassCastException e) {
            throw new IllegalArgumentException("expected %s; found '%.100s'".formatted(type, text(value)), e);
        }
    }

    private static boolean isHuge(Object value) {
        Object digits = value instanceof BigDecimal decimal ? decimal.unscaledValue() : value;
        return digits instanceof BigInteger whole && whole.bitLength() > MAX_BITS;
    }

    private static Object parse(String text, ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> require(text.equals("true"), text.equals("true") || text.equals("false"));
            case INT, LONG -> Long.valueOf(numeral(text));
            case FLOAT -> finiteUnlessNamed(Float.valueOf(numeral(text)), text);
            case DOUBLE -> finiteUnlessNamed(Double.valueOf(numeral(text)), text);
            case DECIMAL -> new BigDecimal(numeral(require(text, text.length() <= MAX_DIGITS)));
            case DATE -> parseDate(text);
            case TIME -> LocalTime.parse(text);
            case TIMESTAMP -> parseTimestamp(text, false).toLocalDatetime();
            case TIMESTAMPTZ -> parseTimestamp(withUsualOffset(text), true).toOffsetDatetime();
            case STRING, NESTED -> text;
            case UUID -> UUID.fromString(require(text, UUID_TEXT.matcher(text).matches()));
            case BINARY -> parseBase64(text);
        };
    }

    /** The JDK's parsers also take other scripts' digits, spaces, hexadecimal and suffixes such as the d of "5d". */
    private static LocalDate parseDate(String text) {
        // Java would also read a year with a sign and zeros before it.
        return LocalDate.parse(require(text, !text.startsWith("+0")));
    }

    private static String numeral(String text) {
        return require(text, isNumeral(text) || NOT_FINITE.contains(text));
    }

    static boolean isNumeral(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if ((c < '0' || c > '9') && "+-.eE".indexOf(c) < 0) {
                return false;
            }
        }
        return true;
    }

    /** The JDK's decoder ignores the spare bits of the last character, so it would read two texts as one value. */
    private static byte[] parseBase64(String text) {
        byte[] bytes = Base64.getDecoder().decode(text);
        byte[] lastGroup = Arrays.copyOfRange(bytes, bytes.length - bytes.length % 3, bytes.length);
        return require(
                bytes,
                text.replace("=", "")
                        .endsWith(Base64.getEncoder().withoutPadding().encodeToString(lastGroup)));
    }

    /** Databases also write an offset as +01 or +0100, after a space, or as UTC. */
    private static String withUsualOffset(String text) {
        Matcher parts = SQL_OFFSET.matcher(text);
        if (text.endsWith("Z") || !parts.matches()) {
            return text;
        }
        return parts.group(1)
                + (parts.group(2) == null
                        ? "Z"
                        : parts.group(2) + ":" + Objects.requireNonNullElse(parts.group(3), "00"));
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
            case INT -> value instanceof Integer ? value : Integer.valueOf(Math.toIntExact(toLong(value)));
            case LONG -> toLong(value);
            case FLOAT -> rounded((Number) value, ((Number) value).floatValue());
            case DOUBLE -> rounded((Number) value, ((Number) value).doubleValue());
            case DECIMAL -> toDecimal((Number) value, type);
            case DATE -> require(value, isKept(((LocalDate) value).getYear()));
            case TIME -> (LocalTime) value;
            case TIMESTAMP -> require(value, isKept(((LocalDateTime) value).getYear()));
            case TIMESTAMPTZ -> toInstant(value instanceof OffsetDateTime time ? time.toInstant() : (Instant) value);
            case STRING -> require(value, isWellFormed((String) value));
            case UUID -> (UUID) value;
            case NESTED -> fit(value, type);
            case BINARY ->
                (value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : (ByteBuffer) value).asReadOnlyBuffer();
        };
    }

    /** JSON's -0 arrives as a double, since no whole number could keep its sign for a column of doubles. */
    private static Long toLong(Object value) {
        return value instanceof Integer || NEGATIVE_ZERO.equals(value)
                ? Long.valueOf(((Number) value).longValue())
                : (Long) value;
    }

    private static boolean isBinary(Number number) {
        return number instanceof Float || number instanceof Double;
    }

    private static Number finiteUnlessNamed(Number number, String text) {
        return require(number, !Double.isInfinite(number.doubleValue()) || text.endsWith("Infinity"));
    }

    /** No finite number may round to an infinity. */
    private static Number rounded(Number exact, Number rounded) {
        boolean wasInfinite = isBinary(exact) && Double.isInfinite(exact.doubleValue());
        return require(rounded, wasInfinite || !Double.isInfinite(rounded.doubleValue()));
    }

    private static BigDecimal toDecimal(Number number, ColumnType type) {
        BigDecimal exact = isBinary(number)
                ? shortestDecimal(number)
                : number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
        // Checked before rescaling, which would take minutes for a number such as 1e999999999.
        BigDecimal shortest = exact.stripTrailingZeros();
        long wholeDigits = shortest.signum() == 0 ? 0 : (long) shortest.precision() - shortest.scale();
        boolean fits = shortest.scale() <= type.scale() && wholeDigits <= type.precision() - type.scale();
        return require(shortest, fits).setScale(type.scale());
    }

    /**
     * The decimal of the fewest digits that stands for a float or a double. Their {@code toString} would not do, since
     * it gives more digits on some JDKs than on others.
     */
    private static BigDecimal shortestDecimal(Number binary) {
        BigDecimal exact = new BigDecimal(binary.doubleValue());
        for (int digits = 1; ; digits++) {
            BigDecimal decimal = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN));
            double readBack = binary instanceof Float ? decimal.floatValue() : decimal.doubleValue();
            if (readBack == binary.doubleValue()) {
                return decimal;
            }
        }
    }

    private static Instant toInstant(Instant time) {
        return require(time, !time.isBefore(FIRST_INSTANT) && !time.isAfter(LAST_INSTANT));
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
