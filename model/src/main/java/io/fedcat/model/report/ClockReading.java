package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.Omittable;
import java.util.List;

/**
 * The {@link Clock} as one caller has read it.
 *
 * @param principal who the catalog takes that caller for, so that a server which acts for callers can share itself out among them
 * @param readable the scopes that it may read, if it asked, and has at most {@value #MOST_SCOPES}. Empty says nothing.
 */
public record ClockReading(
        long version,
        long clockMs,
        long horizon,
        long retentionMs,
        @Omittable FormatLevel level,
        @Omittable long plainKeysThrough,
        @Omittable long inheritedThrough,
        String principal,
        @Omittable List<Scope> readable) {
    public static final int MOST_SCOPES = 1000;

    public ClockReading {
        readable = List.copyOf(readable);
    }

    public static ClockReading of(Clock clock, String principal) {
        return of(clock, principal, List.of());
    }

    public static ClockReading of(Clock clock, String principal, List<Scope> readable) {
        return new ClockReading(
                clock.version(),
                clock.clockMs(),
                clock.horizon(),
                clock.retentionMs(),
                clock.level(),
                clock.plainKeysThrough(),
                clock.inheritedThrough(),
                principal,
                readable);
    }
}
