package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.regex.Pattern;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthViewVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeSecVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.util.ValueVectorUtility;

/** Writes a parameter as a constant of DuckDB's SQL that has exactly its value, or refuses it. */
final class Constants {
    private static final int MAX_DECIMAL_DIGITS = 38;

    /** DuckDB turns these into plain spaces, also inside a string if a quote in a block comment has misled it. */
    private static final Pattern OTHER_SPACE = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");

    private static final Pattern WITHOUT_ZONE = Pattern.compile("DATE|TIME|TIMESTAMP(_[MN]?S)?");

    private Constants() {}

    /**
     * @param vector holds the parameter as its one value
     * @param placeholder the type that DuckDB inferred for the parameter's place in the query
     * @param typedText whether the value is a type, a colon and a text, as fedcat's JDBC driver writes it
     */
    static String of(FieldVector vector, String placeholder, boolean typedText) {
        if (vector.getField().getDictionary() != null) {
            throw refusal("expected a parameter to be one plain value; found a dictionary's code. Decode it first");
        }
        try {
            // Arrow cannot validate views. It checks their bounds as they are read.
            if (!(vector instanceof BaseVariableWidthViewVector)) {
                ValueVectorUtility.validateFull(vector);
            }
            if (vector.isNull(0)) {
                return "NULL";
            }
            return typedText
                    ? parsed(decoded(((VariableWidthFieldVector) vector).get(0)), placeholder)
                    : constant(vector, placeholder);
        } catch (DateTimeException | ArithmeticException e) {
            throw refusal("a parameter is out of range: " + e.getMessage());
        } catch (FlightRuntimeException refusal) {
            throw refusal;
        } catch (RuntimeException | CharacterCodingException e) {
            // Arrow has no one class of exception for buffers that do not fit their description.
            throw refusal(
                    "expected a parameter to be well-formed data of a supported type; Arrow says: " + e.getMessage());
        }
    }

    private static String parsed(String typedText, String placeholder) {
        int colon = typedText.indexOf(':');
        String type = typedText.substring(0, colon);
        String text = typedText.substring(colon + 1);
        return switch (type) {
            case "NULL" -> "NULL";
            case "TEXT" -> text(text);
            case "BINARY" -> binary(Base64.getDecoder().decode(text));
            case "BOOLEAN" -> String.valueOf(Boolean.parseBoolean(text));
            case "INTEGER" -> typed(Integer.parseInt(text), type);
            case "BIGINT" -> whole(Long.parseLong(text), placeholder);
            case "FLOAT" -> typed(Float.parseFloat(text), type);
            case "DOUBLE" -> typed(Double.parseDouble(text), type);
            case "DECIMAL" -> decimal(new BigDecimal(text));
            case "DATE" -> temporal(LocalDate.parse(text), type);
            case "TIME" -> temporal(LocalTime.parse(text), type);
            case "TIMESTAMP" -> timestamp(LocalDateTime.parse(text));
            case "TIMESTAMPTZ" -> timestamp(Instant.parse(text));
            case "MOMENT" -> {
                String[] both = text.split(" ", 2);
                yield moment(LocalDateTime.parse(both[0]), Instant.parse(both[1]), placeholder);
            }
            default -> throw refusal("expected a parameter's type before its text; found another word");
        };
    }

    /** JDBC's Timestamp is an instant to a timestamptz, and the reading of the client's clock to a type without a zone. */
    private static String moment(LocalDateTime clock, Instant instant, String placeholder) {
        if (placeholder.equals("TIMESTAMP WITH TIME ZONE") || placeholder.equals("TIMESTAMPTZ")) {
            return timestamp(instant);
        }
        if (WITHOUT_ZONE.matcher(placeholder).matches()
                || clock.toInstant(ZoneOffset.UTC).equals(instant)) {
            return timestamp(clock);
        }
        throw refusal(
                ("the query does not show whether a Timestamp means %s or the instant %s. Write its placeholder as"
                                + " ?::timestamp or ?::timestamptz, or bind a LocalDateTime or an Instant")
                        .formatted(clock, instant));
    }

    private static String constant(FieldVector vector, String placeholder) throws CharacterCodingException {
        return switch (vector.getMinorType()) {
            case BIT -> String.valueOf(vector.getObject(0));
            case TINYINT, SMALLINT, INT, UINT1, UINT2 -> typed(((BaseIntVector) vector).getValueAsLong(0), "INTEGER");
            case BIGINT, UINT4 -> whole(((BaseIntVector) vector).getValueAsLong(0), placeholder);
            case UINT8 -> unsigned(((UInt8Vector) vector).getObjectNoOverflow(0), placeholder);
            case FLOAT4 -> typed(vector.getObject(0), "FLOAT");
            case FLOAT8 -> typed(vector.getObject(0), "DOUBLE");
            case DECIMAL, DECIMAL256 -> decimal((BigDecimal) vector.getObject(0));
            case VARCHAR, LARGEVARCHAR, VIEWVARCHAR -> text(decoded(((VariableWidthFieldVector) vector).get(0)));
            case VARBINARY, LARGEVARBINARY, VIEWVARBINARY, FIXEDSIZEBINARY -> binary((byte[]) vector.getObject(0));
            case DATEDAY -> temporal(LocalDate.ofEpochDay(((DateDayVector) vector).get(0)), "DATE");
            case TIMESEC -> time(((TimeSecVector) vector).get(0), ChronoUnit.SECONDS);
            case TIMEMILLI -> time(((TimeMilliVector) vector).get(0), ChronoUnit.MILLIS);
            case TIMEMICRO -> time(((TimeMicroVector) vector).get(0), ChronoUnit.MICROS);
            case TIMENANO -> time(((TimeNanoVector) vector).get(0), ChronoUnit.NANOS);
            case TIMESTAMPSEC,
                    TIMESTAMPMILLI,
                    TIMESTAMPMICRO,
                    TIMESTAMPNANO,
                    TIMESTAMPSECTZ,
                    TIMESTAMPMILLITZ,
                    TIMESTAMPMICROTZ,
                    TIMESTAMPNANOTZ ->
                timestamp(ArrowValues.timestamp(((TimeStampVector) vector).get(0), (ArrowType.Timestamp)
                        vector.getField().getType()));
            default ->
                throw refusal(
                        ("expected a parameter to be a boolean, an integer, a float32, a float64, a decimal, text,"
                                        + " binary, a date32, a time or a timestamp; found %s")
                                .formatted(vector.getField().getType()));
        };
    }

    /** Functions such as {@code round} take no BIGINT. Elsewhere an INTEGER would make arithmetic overflow at 32 bits. */
    private static String whole(long value, String placeholder) {
        return typed(value, Parameters.fitsInteger(placeholder) && value == (int) value ? "INTEGER" : "BIGINT");
    }

    private static String unsigned(BigInteger value, String placeholder) {
        return value.bitLength() < Long.SIZE ? whole(value.longValue(), placeholder) : typed(value, "UBIGINT");
    }

    /** DuckDB would read a longer numeral as a double. */
    private static String decimal(BigDecimal value) {
        long scale = Math.max(0, value.scale());
        long digits = Math.max(0, (long) value.precision() - value.scale()) + scale;
        if (digits > MAX_DECIMAL_DIGITS) {
            throw refusal("expected a decimal of at most %s digits; found %s".formatted(MAX_DECIMAL_DIGITS, value));
        }
        return typed(value.toPlainString(), "DECIMAL(%s,%s)".formatted(digits, scale));
    }

    /** It has no type, like any string in SQL, so that it can stand for a UUID, an enum or an interval. */
    private static String text(String text) {
        if (OTHER_SPACE.matcher(text).find()) {
            return "decode(%s)".formatted(binary(text.getBytes(UTF_8)));
        }
        return quoted(text).replace("\0", "' || chr(0) || '");
    }

    private static String decoded(byte[] utf8) throws CharacterCodingException {
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8)).toString();
    }

    private static String binary(byte[] bytes) {
        return "from_base64('%s')".formatted(Base64.getEncoder().encodeToString(bytes));
    }

    private static String time(long ticks, ChronoUnit unit) {
        return temporal(
                LocalTime.ofNanoOfDay(
                        Math.multiplyExact(ticks, unit.getDuration().toNanos())),
                "TIME");
    }

    private static String timestamp(Temporal value) {
        return temporal(value, value instanceof Instant ? "TIMESTAMPTZ" : "TIMESTAMP");
    }

    private static String temporal(Temporal value, String type) {
        if (value.isSupported(ChronoField.NANO_OF_SECOND) && value.get(ChronoField.NANO_OF_SECOND) % 1000 != 0) {
            throw refusal("expected a parameter in whole microseconds; found " + value);
        }
        // Java writes a plus before a year of five digits, and DuckDB reads none.
        return typed(ArrowValues.text(value).replace("+", ""), type);
    }

    private static String typed(Object value, String type) {
        return quoted(value) + "::" + type;
    }

    private static String quoted(Object value) {
        return "'" + value.toString().replace("'", "''") + "'";
    }

    private static FlightRuntimeException refusal(String message) {
        return Statuses.of(CallStatus.INVALID_ARGUMENT, message);
    }
}
