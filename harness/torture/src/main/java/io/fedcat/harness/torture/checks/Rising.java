package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A number that must never go back, such as the version, and what its readings say of it at any other time. */
final class Rising {
    /** The number had this value at some instant from {@code sent} to {@code received}. */
    record Reading(long sent, long received, long value, Object source) {
        static Reading of(Exchange exchange, long value) {
            return new Reading(exchange.call().sent(), exchange.call().received(), value, exchange);
        }
    }

    private final NavigableMap<Long, Reading> highestByReceipt = new TreeMap<>();
    private final NavigableMap<Long, Reading> firstByValue = new TreeMap<>();
    private final NavigableMap<Long, Reading> lowestBySending = new TreeMap<>();
    private final NavigableMap<Long, Reading> lastByValue = new TreeMap<>();
    private final List<Reading> readings;

    Rising(Stream<Reading> all) {
        readings = new ArrayList<>(all.toList());
        readings.sort(Comparator.comparingLong(Reading::sent).reversed());
        for (Reading reading : readings) {
            if (lastByValue.isEmpty() || reading.value() < lastByValue.firstKey()) {
                lastByValue.put(reading.value(), reading);
                lowestBySending.put(reading.sent(), reading);
            }
        }
        readings.sort(Comparator.comparingLong(Reading::received));
        for (Reading reading : readings) {
            if (firstByValue.isEmpty() || reading.value() > firstByValue.lastKey()) {
                firstByValue.put(reading.value(), reading);
                highestByReceipt.put(reading.received(), reading);
            }
        }
    }

    List<Reading> readings() {
        return readings;
    }

    /** The highest reading that had been received before that time. */
    Optional<Reading> highestBefore(long time) {
        return Optional.ofNullable(highestByReceipt.lowerEntry(time)).map(Map.Entry::getValue);
    }

    /** The least that the number can have been at that time. */
    long least(long time) {
        return highestBefore(time).map(Reading::value).orElse(0L);
    }

    /** The most that the number can have been at that time. */
    long most(long time) {
        Map.Entry<Long, Reading> later = lowestBySending.higherEntry(time);
        return later == null ? Long.MAX_VALUE : later.getValue().value();
    }

    /** The time by which the number had surely reached a value. */
    long reachedBy(long value) {
        Map.Entry<Long, Reading> first = firstByValue.ceilingEntry(value);
        return first == null ? Long.MAX_VALUE : first.getValue().received();
    }

    /** The time until which the number had surely not reached a value. */
    long belowUntil(long value) {
        Map.Entry<Long, Reading> last = lastByValue.lowerEntry(value);
        return last == null ? 0 : last.getValue().sent();
    }

    /** Expects no reading to be below one that was received before it was sent. */
    void expectNeverBack(Promise promise, String number, Findings findings) {
        for (Reading reading : readings) {
            findings.expect(
                    promise,
                    reading.value() >= least(reading.sent()),
                    () -> "the %s went back to %d in %s, after %s"
                            .formatted(number, reading.value(), reading.source(), highestBefore(reading.sent())));
        }
    }
}
