package io.fedcat.engines.jdbc;

import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a clock's reading and the instant by which the classes of {@code java.sql} stand for it. They use
 * {@link GregorianCalendar}, which is Julian before 1582, and whose zones have another early history than those of {@code java.time}.
 */
final class Times {
    private Times() {}

    /** Only a calendar's zone counts, since a locale's own calendar may number years otherwise. */
    static TimeZone zoneOf(@Nullable Calendar calendar) {
        return calendar == null ? TimeZone.getDefault() : calendar.getTimeZone();
    }

    @SuppressWarnings("JavaUtilDate") // JDBC's classes extend it, and two of them refuse toInstant.
    static Instant instantOf(Date value) {
        return value instanceof Timestamp exact ? exact.toInstant() : Instant.ofEpochMilli(value.getTime());
    }

    static LocalDateTime clockAt(Instant instant, TimeZone zone) throws SQLException {
        Calendar fields = new GregorianCalendar(zone);
        fields.setTimeInMillis(instant.toEpochMilli());
        int year = fields.get(Calendar.YEAR);
        try {
            return LocalDateTime.of(
                    fields.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
                    fields.get(Calendar.MONTH) + 1,
                    fields.get(Calendar.DAY_OF_MONTH),
                    fields.get(Calendar.HOUR_OF_DAY),
                    fields.get(Calendar.MINUTE),
                    fields.get(Calendar.SECOND),
                    instant.get(ChronoField.NANO_OF_SECOND));
        } catch (DateTimeException e) {
            throw new SQLDataException("expected a day of the Gregorian calendar; " + e.getMessage(), "22008", e);
        }
    }

    /** If the calendar or the zone skips that reading, it is an instant of another. */
    static Instant instantAt(LocalDateTime clock, TimeZone zone) {
        Calendar fields = new GregorianCalendar(zone);
        fields.clear();
        int year = clock.getYear();
        fields.set(Calendar.ERA, year < 1 ? GregorianCalendar.BC : GregorianCalendar.AD);
        fields.set(
                year < 1 ? 1 - year : year,
                clock.getMonthValue() - 1,
                clock.getDayOfMonth(),
                clock.getHour(),
                clock.getMinute(),
                clock.getSecond());
        return Instant.ofEpochMilli(fields.getTimeInMillis()).plusNanos(clock.getNano());
    }
}
