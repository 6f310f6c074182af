package io.fedcat.engines.flight.runner;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.Request;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the values of a result that Arrow's bare JDBC driver would turn into others. It reads them through the classes of {@code java.sql},
 * which lack some days, and have a time only to the millisecond.
 *
 * @param zone that of the client's JVM; null if it is not known
 */
record JdbcValues(@Nullable ZoneId zone) {
    private static final LocalDate LAST_JULIAN_DAY = LocalDate.of(1582, 10, 4);
    private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

    /** The driver writes four digits of a year, and no era. */
    private static final int LAST_YEAR = 9999;

    /** @param row null after the last */
    @Nullable
    List<@Nullable Object> checked(List<Field> columns, @Nullable List<@Nullable Object> row) {
        for (int at = 0; row != null && at < columns.size(); at++) {
            check(columns.get(at), row.get(at));
        }
        return row;
    }

    private void check(Field field, @Nullable Object value) {
        ArrowType type = field.getType();
        List<Field> children = field.getChildren();
        if (value == null) {
            return;
        }
        if (type instanceof ArrowType.List) {
            ((List<?>) value).forEach(item -> check(children.get(0), item));
        } else if (type instanceof ArrowType.Map) {
            List<Field> entry = children.get(0).getChildren();
            ((Map<?, ?>) value).forEach((key, item) -> {
                check(entry.get(0), key);
                check(entry.get(1), item);
            });
        } else if (type instanceof ArrowType.Struct) {
            children.forEach(member -> check(member, ((Map<?, ?>) value).get(member.getName())));
        } else if (!isHeld(type, value)) {
            throw Statuses.of(
                    CallStatus.INVALID_ARGUMENT,
                    ("Arrow's JDBC driver would read %s in '%s' as another value. Cast the column to varchar, or use fedcat-jdbc.jar. Or, if this client is"
                                    + " ADBC, or the value is a date that it reads with getString, send %s=unchecked")
                            .formatted(value, field.getName(), Request.READ_TIMES));
        }
    }

    private boolean isHeld(ArrowType type, Object value) {
        if (type instanceof ArrowType.Time) {
            return ((LocalTime) value).toNanoOfDay() % 1_000_000 == 0;
        }
        if (type instanceof ArrowType.Timestamp) {
            return isHeld(
                    value instanceof Instant instant
                            ? LocalDate.ofInstant(instant, ZoneOffset.UTC)
                            : ((LocalDateTime) value).toLocalDate());
        }
        return !(type instanceof ArrowType.Date) || isHeld((LocalDate) value);
    }

    private boolean isHeld(LocalDate day) {
        return day.getYear() >= 1
                && day.getYear() <= LAST_YEAR
                && !(day.isAfter(LAST_JULIAN_DAY) && day.isBefore(FIRST_GREGORIAN_DAY))
                && (zone == null || day.atStartOfDay(zone).toLocalDate().equals(day));
    }
}
