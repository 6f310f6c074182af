package io.fedcat.engines.jdbc;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Date;
import java.sql.JDBCType;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.HexFormat;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives a value in the class that a getter or a setter wants, or refuses if that cannot hold it. Only a float and a double may round, and
 * a date or a time may be a part of a timestamp.
 */
final class Conversions {
    private Conversions() {}

    static Object convert(Object value, Class<?> wanted, @Nullable Calendar calendar) throws SQLException {
        Object converted;
        try {
            converted = wanted.isInstance(value) ? value : converted(value, wanted, calendar);
        } catch (ArithmeticException | IllegalArgumentException doesNotFit) {
            converted = null;
        }
        if (converted == null) {
            throw new SQLDataException(
                    "expected a value that a %s holds exactly; found %.100s. Use a class that holds it, or a string"
                            .formatted(wanted.getName(), value),
                    "22000");
        }
        return converted;
    }

    /** A parameter in the class of the {@link Types type} that its setter names. Text stands for any other type, as in SQL. */
    static Object toType(Object value, int type) throws SQLException {
        if (value instanceof java.util.Date moment) {
            Instant instant = Times.instantOf(moment);
            return switch (type) {
                case Types.DATE -> new Date(instant.toEpochMilli());
                case Types.TIME -> Times.clockAt(instant, TimeZone.getDefault()).toLocalTime();
                case Types.TIMESTAMP -> Timestamp.from(instant);
                case Types.TIMESTAMP_WITH_TIMEZONE -> instant;
                default -> convert(value, classOf(type), null);
            };
        }
        Class<?> wanted = classOf(type);
        if (value instanceof Number || value instanceof Boolean || value instanceof String) {
            return convert(value, wanted, null);
        }
        if (!(value instanceof Temporal time)) {
            return value;
        }
        try {
            return switch (type) {
                case Types.DATE -> LocalDate.from(time);
                case Types.TIME -> LocalTime.from(time);
                default -> convert(value, wanted, null);
            };
        } catch (DateTimeException e) {
            throw new SQLDataException(
                    "expected a value that has a %s; found %s. Bind it without a type"
                            .formatted(JDBCType.valueOf(type), value),
                    "22000",
                    e);
        }
    }

    private static Class<?> classOf(int type) {
        return switch (type) {
            case Types.BIT, Types.BOOLEAN -> Boolean.class;
            case Types.TINYINT, Types.SMALLINT, Types.INTEGER -> Integer.class;
            case Types.BIGINT -> Long.class;
            case Types.REAL -> Float.class;
            case Types.FLOAT, Types.DOUBLE -> Double.class;
            case Types.DECIMAL, Types.NUMERIC -> BigDecimal.class;
            case Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR, Types.NVARCHAR -> String.class;
            default -> Object.class;
        };
    }

    private static @Nullable Object converted(Object value, Class<?> wanted, @Nullable Calendar calendar)
            throws SQLException {
        if (wanted == String.class) {
            return text(value);
        } else if (wanted == Reader.class) {
            return new StringReader(text(value));
        } else if (value instanceof byte[] bytes) {
            return wanted == InputStream.class ? new ByteArrayInputStream(bytes) : null;
        } else if (value instanceof Boolean truth) {
            return number(truth ? 1 : 0, wanted);
        } else if (value instanceof Number number) {
            return number(number, wanted);
        } else if (value instanceof String text) {
            return parsed(text, wanted);
        }
        return time(value, wanted, Times.zoneOf(calendar));
    }

    private static String text(Object value) {
        if (value instanceof byte[] bytes) {
            return HexFormat.of().formatHex(bytes);
        }
        return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
    }

    private static @Nullable Object parsed(String text, Class<?> wanted) {
        if (wanted == UUID.class) {
            return UUID.fromString(text);
        }
        if (wanted == Boolean.class && (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))) {
            return Boolean.valueOf(text);
        }
        return number(new BigDecimal(text), wanted);
    }

    private static @Nullable Object number(Number value, Class<?> wanted) {
        if (wanted == Double.class) {
            return value.doubleValue();
        } else if (wanted == Float.class) {
            return Float.isFinite(value.floatValue()) || !Double.isFinite(value.doubleValue())
                    ? value.floatValue()
                    : null;
        } else if (wanted == BigDecimal.class) {
            return new BigDecimal(value.toString());
        }
        BigDecimal exact = value instanceof Double || value instanceof Float
                ? new BigDecimal(value.doubleValue())
                : new BigDecimal(value.toString());
        if (wanted == Long.class) {
            return exact.longValueExact();
        } else if (wanted == Integer.class) {
            return exact.intValueExact();
        } else if (wanted == Short.class) {
            return exact.shortValueExact();
        } else if (wanted == Byte.class) {
            return exact.byteValueExact();
        } else if (wanted == BigInteger.class) {
            return exact.toBigIntegerExact();
        } else if (wanted == Boolean.class) {
            return exact.signum() != 0;
        }
        return null;
    }

    private static @Nullable Object time(Object value, Class<?> wanted, TimeZone zone) throws SQLException {
        if (value instanceof OffsetDateTime moment) {
            Instant instant = moment.toInstant();
            if (wanted == Instant.class) {
                return instant;
            } else if (wanted == ZonedDateTime.class) {
                return moment.toZonedDateTime();
            } else if (wanted == Timestamp.class) {
                return Timestamp.from(instant);
            }
            return wanted == Date.class || wanted == Time.class
                    ? clock(Times.clockAt(instant, zone), wanted, zone)
                    : null;
        } else if (value instanceof LocalDate day) {
            return wanted == Time.class || wanted == LocalTime.class ? null : clock(day.atStartOfDay(), wanted, zone);
        } else if (value instanceof LocalTime time) {
            return wanted == Time.class ? clock(time.atDate(LocalDate.EPOCH), wanted, zone) : null;
        }
        return value instanceof LocalDateTime clock ? clock(clock, wanted, zone) : null;
    }

    /** The classes of {@code java.sql} lack what their calendar or the zone skips, and a {@link Time} lacks microseconds. */
    private static @Nullable Object clock(LocalDateTime clock, Class<?> wanted, TimeZone zone) throws SQLException {
        if (wanted == LocalDateTime.class) {
            return clock;
        } else if (wanted == LocalDate.class) {
            return clock.toLocalDate();
        } else if (wanted == LocalTime.class) {
            return clock.toLocalTime();
        } else if (wanted == Timestamp.class) {
            Instant instant = Times.instantAt(clock, zone);
            return Times.clockAt(instant, zone).equals(clock) ? Timestamp.from(instant) : null;
        } else if (wanted == Date.class) {
            Instant instant = Times.instantAt(clock.toLocalDate().atStartOfDay(), zone);
            return Times.clockAt(instant, zone).toLocalDate().equals(clock.toLocalDate())
                    ? new Date(instant.toEpochMilli())
                    : null;
        } else if (wanted == Time.class) {
            Time time =
                    new Time(Times.instantAt(clock.with(LocalDate.EPOCH), zone).toEpochMilli());
            return Times.clockAt(Times.instantOf(time), zone).toLocalTime().equals(clock.toLocalTime()) ? time : null;
        }
        return null;
    }
}
