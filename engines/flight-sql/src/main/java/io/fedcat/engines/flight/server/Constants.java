package io.fedcat.engines.flight.server;

import io.fedcat.stores.row.Values;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import org.apache.arrow.flight.CallStatus;
import org.jspecify.annotations.Nullable;

/** Writes a parameter's value as a constant of DuckDB's SQL. */
final class Constants {
    private Constants() {}

    static String of(@Nullable Object value) {
        if (value == null) {
            return "NULL";
        }
        if (value instanceof String text) {
            return quoted(text).replace("\0", "' || chr(0) || '");
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        if (value instanceof Float || value instanceof Double) {
            return quoted(value) + (value instanceof Float ? "::FLOAT" : "::DOUBLE");
        }
        if (value instanceof Boolean || value instanceof Number) {
            return value.toString();
        }
        if (value instanceof ByteBuffer binary) {
            return "from_base64(%s)".formatted(quoted(Values.text(binary)));
        }
        if (value instanceof LocalDate) {
            return quoted(value) + "::DATE";
        }
        if (value instanceof LocalTime time) {
            return quoted(DateTimeFormatter.ISO_LOCAL_TIME.format(time)) + "::TIME";
        }
        if (value instanceof LocalDateTime time) {
            return quoted(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)) + "::TIMESTAMP";
        }
        if (value instanceof Instant) {
            return quoted(value) + "::TIMESTAMPTZ";
        }
        throw Statuses.of(CallStatus.INVALID_ARGUMENT, "expected a parameter to be one plain value; found " + value);
    }

    private static String quoted(Object value) {
        return "'" + value.toString().replace("'", "''") + "'";
    }
}
