package io.fedcat.engines.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes a parameter as its type, a colon and its exact text. The server's {@code Constants} reads that. */
final class TypedText {
    private TypedText() {}

    /** @param zone in which the classes of {@code java.sql} are meant */
    static String of(@Nullable Object value, TimeZone zone) throws SQLException {
        if (value == null) {
            return "NULL:";
        } else if (value instanceof String || value instanceof Character || value instanceof UUID) {
            return "TEXT:" + wellFormed(value.toString());
        } else if (value instanceof Boolean) {
            return "BOOLEAN:" + value;
        } else if (value instanceof Integer || value instanceof Short || value instanceof Byte) {
            return "INTEGER:" + value;
        } else if (value instanceof Long) {
            return "BIGINT:" + value;
        } else if (value instanceof BigDecimal || value instanceof BigInteger) {
            return "DECIMAL:" + value;
        } else if (value instanceof Float) {
            return "FLOAT:" + value;
        } else if (value instanceof Double) {
            return "DOUBLE:" + value;
        } else if (value instanceof byte[] bytes) {
            return "BINARY:" + Base64.getEncoder().encodeToString(bytes);
        }
        return ofTime(value, zone);
    }

    private static String ofTime(Object value, TimeZone zone) throws SQLException {
        if (value instanceof LocalDate) {
            return "DATE:" + value;
        } else if (value instanceof LocalTime) {
            return "TIME:" + value;
        } else if (value instanceof LocalDateTime) {
            return "TIMESTAMP:" + value;
        } else if (value instanceof Instant) {
            return "TIMESTAMPTZ:" + value;
        } else if (value instanceof OffsetDateTime time) {
            return ofTime(time.toInstant(), zone);
        } else if (value instanceof ZonedDateTime time) {
            return ofTime(time.toInstant(), zone);
        } else if (value instanceof Date day) {
            return ofTime(Times.clockAt(Times.instantOf(day), zone).toLocalDate(), zone);
        } else if (value instanceof Time time) {
            return ofTime(Times.clockAt(Times.instantOf(time), zone).toLocalTime(), zone);
        } else if (value instanceof java.util.Date moment) {
            // JDBC has one class for both kinds of timestamp, and only the server knows which the placeholder is.
            Instant instant = Times.instantOf(moment);
            return "MOMENT:" + Times.clockAt(instant, zone) + " " + instant;
        }
        throw Facade.unsupported("a parameter of %s. Bind a string, bytes, a number or a time"
                .formatted(value.getClass().getName()));
    }

    /** Half a surrogate pair would be sent as a question mark. */
    static String wellFormed(String text) throws SQLException {
        if (!UTF_8.newEncoder().canEncode(text)) {
            throw new SQLDataException("expected Unicode text; found half a surrogate pair", "22021");
        }
        return text;
    }
}
