package io.fedcat.harness.queries.scans;

import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When a store had received how many rows. One thread at a time may use it. */
final class Arrivals {
    private final NavigableMap<Long, Instant> timeByTotal = new TreeMap<>(Map.of(0L, Instant.EPOCH));

    void note(long totalReceived) {
        timeByTotal.putIfAbsent(totalReceived, Instant.now());
    }

    /** The latest known time after which at least this many rows arrived. */
    Instant timeLeaving(long rows) {
        Map.Entry<Long, Instant> entry = timeByTotal.floorEntry(timeByTotal.lastKey() - rows);
        return entry == null ? Instant.EPOCH : entry.getValue();
    }
}
