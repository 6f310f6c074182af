package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A length of time that people write, such as {@code 500ms}, {@code 30s} or {@code 1d}. */
public record TimeSpan(long ms) {
    public static final TimeSpan ZERO = new TimeSpan(0);

    private static final long MAX_MS = Duration.ofDays(36_500).toMillis();
    private static final Pattern TEXT = Pattern.compile("(\\d{1,13})([a-z]{1,2})");

    private record Unit(String symbol, long ms) {}

    /** The longest first. */
    private static final List<Unit> UNITS = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("m", 60_000),
            new Unit("s", 1000),
            new Unit("ms", 1));

    public TimeSpan {
        Limits.between("a duration in milliseconds", ms, 0, MAX_MS);
    }

    public static TimeSpan of(Duration duration) {
        return new TimeSpan(duration.toMillis());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static TimeSpan parse(String text) {
        Matcher parts = TEXT.matcher(text);
        for (Unit unit : UNITS) {
            if (parts.matches() && parts.group(2).equals(unit.symbol)) {
                return new TimeSpan(unit.ms
                        * Limits.between(
                                "a number of '" + unit.symbol + "'",
                                Long.parseLong(parts.group(1)),
                                0,
                                MAX_MS / unit.ms));
            }
        }
        throw ErrorCode.MALFORMED.exception(
                "expected a duration such as 500ms, 30s, 10m, 2h or 1d; found '%.200s'", text);
    }

    public Duration duration() {
        return Duration.ofMillis(ms);
    }

    @JsonValue
    @Override
    public String toString() {
        Unit longest =
                UNITS.stream().filter(unit -> ms % unit.ms == 0).findFirst().orElseThrow();
        return ms == 0 ? "0s" : ms / longest.ms + longest.symbol;
    }
}
