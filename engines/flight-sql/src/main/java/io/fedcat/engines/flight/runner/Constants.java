package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.arrow.ArrowValues;
import io.fedcat.engines.flight.link.Request;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthViewVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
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
    /** From here on, two whole numbers may be the same double. */
    private static final double FIRST_AMBIGUOUS_DOUBLE = 0x1p53;

    private static final int MAX_DECIMAL_DIGITS = 38;

    /** DuckDB turns these into plain spaces, also inside a string if a quote in a block comment has misled it. */
    private static final Pattern OTHER_SPACE = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");

    private Constants() {}

    /**
     * @param vector holds the parameter as its one value
     * @param placeholder the type that DuckDB inferred for the parameter's place in the query
     */
    static String of(FieldVector vector, String placeholder, JavaClient client) {
        if (vector.getField().getDictionary() != null) {
            throw refusal("expected a parameter to be one plain value; found a dictionary's code. Decode it first");
        }
        try {
            // Arrow cannot validate views. It checks their bounds as they are read.
            if (!(vector instanceof BaseVariableWidthViewVector)) {
                ValueVectorUtility.validateFull(vector);
            }
            return vector.isNull(0) ? "NULL" : constant(vector, placeholder, client);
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

    private static String constant(FieldVector vector, String placeholder, JavaClient client)
            throws CharacterCodingException {
        return switch (vector.getMinorType()) {
            case BIT -> String.valueOf(vector.getObject(0));
            case TINYINT, SMALLINT, INT, UINT1, UINT2 -> typed(((BaseIntVector) vector).getValueAsLong(0), "INTEGER");
            case BIGINT, UINT4 -> whole(((BaseIntVector) vector).getValueAsLong(0), placeholder);
            case UINT8 -> unsigned(((UInt8Vector) vector).getObjectNoOverflow(0), placeholder);
            case FLOAT4 -> typed(vector.getObject(0), "FLOAT");
            case FLOAT8 -> number((Float8Vector) vector, placeholder, client);
            case DECIMAL, DECIMAL256 -> decimal((BigDecimal) vector.getObject(0));
            case VARCHAR, LARGEVARCHAR, VIEWVARCHAR -> text(((VariableWidthFieldVector) vector).get(0));
            case VARBINARY, LARGEVARBINARY, VIEWVARBINARY, FIXEDSIZEBINARY ->
                "from_base64('%s')".formatted(Base64.getEncoder().encodeToString((byte[]) vector.getObject(0)));
            case DATEDAY -> date((DateDayVector) vector, client);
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
                    TIMESTAMPNANOTZ -> timestamp((TimeStampVector) vector, client);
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

    /** JDBC sends whole numbers as doubles too, since {@link Parameters} asks it to. */
    private static String number(Float8Vector vector, String placeholder, JavaClient client) {
        double value = vector.get(0);
        boolean isRounded = Parameters.isWhole(placeholder) && Parameters.isCast(vector.getField());
        if (client.mayBeJdbc() && isRounded && Math.abs(value % 1) == 0.5) {
            throw refusal(
                    ("the JDBC driver sends a BigDecimal as a double, and a cast to %s may round %s differently for the two."
                                    + " Write the placeholder as ?::double::%1$s, or as ?::varchar::decimal(38, 9)::%1$s and use setString")
                            .formatted(placeholder.toLowerCase(Locale.ROOT), value));
        }
        if (!isAsAnnounced(vector) || !Parameters.isWhole(placeholder) || value % 1 != 0) {
            return typed(value, "DOUBLE");
        }
        if (Math.abs(value) >= FIRST_AMBIGUOUS_DOUBLE) {
            throw refusal(("a parameter of about %s may have been rounded by the driver. Write its placeholder as"
                            + " ?::varchar::bigint and use setString, or as ?::double if it is no whole number. Or, if only a long"
                            + " is ever bound to ?::bigint, write that, and add &%s=long to the connection's URL")
                    .formatted(value, Request.BOUND_BIGINTS));
        }
        return whole((long) value, placeholder);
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
    private static String text(byte[] utf8) throws CharacterCodingException {
        CharSequence text = UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8));
        if (OTHER_SPACE.matcher(text).find()) {
            return "decode(from_base64('%s'))".formatted(Base64.getEncoder().encodeToString(utf8));
        }
        return quoted(text).replace("\0", "' || chr(0) || '");
    }

    /** The driver divides milliseconds into days towards zero, so any time on 31 December 1969 but midnight arrives as day 0. */
    private static String date(DateDayVector vector, JavaClient client) {
        LocalDate day = LocalDate.ofEpochDay(vector.get(0));
        if (!day.isAfter(LocalDate.EPOCH) && isAsAnnounced(vector) && !client.bindsMidnights()) {
            throw refusal(
                    ("the JDBC driver sends the next day for a date before 1970 that has a time of day, so %s may not"
                                    + " be the date that was bound. Write the placeholder as ?::varchar::date, and use setString."
                                    + " Or, if every date comes from Date.valueOf and is bound without a Calendar,"
                                    + " add &%s=midnight to the connection's URL")
                            .formatted(day, Request.BOUND_DATES));
        }
        if (!day.isAfter(LocalDate.EPOCH)
                && isAsAnnounced(vector)
                && Midnights.mayLack(day.minusDays(1), client.zone())) {
            throw refusal(("the JDBC driver also sends %s for the day before, which had no midnight in %s."
                            + " Write the placeholder as ?::varchar::date, and use setString")
                    .formatted(
                            day,
                            client.zone() == null
                                    ? "some zones, and " + Request.JVM_ZONE + " names none"
                                    : client.zone()));
        }
        return temporal(day, "DATE");
    }

    private static String time(long ticks, ChronoUnit unit) {
        return temporal(
                LocalTime.ofNanoOfDay(
                        Math.multiplyExact(ticks, unit.getDuration().toNanos())),
                "TIME");
    }

    private static String timestamp(TimeStampVector vector, JavaClient client) {
        Temporal value = ArrowValues.timestamp(
                vector.get(0), (ArrowType.Timestamp) vector.getField().getType());
        String type = value instanceof Instant ? "TIMESTAMPTZ" : "TIMESTAMP";
        if (value instanceof Instant && client.zoneBlind() && isAsAnnounced(vector)) {
            throw refusal("the JDBC driver shifts a timestamptz by its JVM's time zone, which the server does not know."
                    + " Write the placeholder as ?::varchar::timestamptz, and use setString(instant.toString())."
                    + " Or start the JVM with -Duser.timezone=UTC, and add \"&" + Request.JVM_ZONE
                    + "=\" + ZoneId.systemDefault() + \"&" + Request.BOUND_TIMESTAMPS
                    + "=millis\" to the connection's URL");
        }
        // The driver's setter drops the microseconds, whatever type was announced, so nothing shows whether there were
        // any.
        if (isAsAnnounced(vector) && !client.bindsMillis()) {
            throw refusal(
                    ("the JDBC driver cuts a timestamp to milliseconds, so %s may not be the value that was bound."
                                    + " Write the placeholder as ?::varchar::%s, and use setString. Or, if milliseconds are enough,"
                                    + " add &%s=millis to the connection's URL")
                            .formatted(value, type.toLowerCase(Locale.ROOT), Request.BOUND_TIMESTAMPS));
        }
        return temporal(value, type);
    }

    private static String temporal(Temporal value, String type) {
        if (value.isSupported(ChronoField.NANO_OF_SECOND) && value.get(ChronoField.NANO_OF_SECOND) % 1000 != 0) {
            throw refusal("expected a parameter in whole microseconds; found " + value);
        }
        // Java writes a plus before a year of five digits, and DuckDB reads none.
        return typed(ArrowValues.text(value).replace("+", ""), type);
    }

    /** JDBC converts each value to the announced type, and sends the announcement back. Other clients choose their own types. */
    private static boolean isAsAnnounced(FieldVector vector) {
        return vector.getField().getMetadata().containsKey(ArrowTypes.TYPE_NAME);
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
