package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;

/**
 * The {@link Clock} as one caller has read it.
 *
 * @param principal who the catalog takes that caller for, so that a server which acts for callers can share itself out among them
 */
public record ClockReading(
        long version,
        long clockMs,
        long horizon,
        long retentionMs,
        @Omittable FormatLevel level,
        @Omittable long plainKeysThrough,
        @Omittable long inheritedThrough,
        String principal) {
    public static ClockReading of(Clock clock, String principal) {
        return new ClockReading(
                clock.version(),
                clock.clockMs(),
                clock.horizon(),
                clock.retentionMs(),
                clock.level(),
                clock.plainKeysThrough(),
                clock.inheritedThrough(),
                principal);
    }
}
