package io.fedcat.engines.flight.runner;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds days whose midnight the clocks skipped. It asks {@link TimeZone}, as JDBC does, whose early history is not {@link ZoneId}'s. */
final class Midnights {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final List<TimeZone> ALL_ZONES =
            ZoneId.getAvailableZoneIds().stream().map(TimeZone::getTimeZone).toList();

    private Midnights() {}

    /** @param zone null if it may be any */
    static boolean mayLack(LocalDate day, @Nullable ZoneId zone) {
        long midnight = day.toEpochDay() * DAY_MS;
        return (zone == null ? ALL_ZONES : List.of(TimeZone.getTimeZone(zone)))
                .stream().anyMatch(each -> skips(each, midnight));
    }

    private static boolean skips(TimeZone zone, long localMs) {
        return IntStream.of(zone.getOffset(localMs - DAY_MS), zone.getOffset(localMs + DAY_MS))
                .noneMatch(offset -> zone.getOffset(localMs - offset) == offset);
    }
}
