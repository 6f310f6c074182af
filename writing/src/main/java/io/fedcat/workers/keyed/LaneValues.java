package io.fedcat.workers.keyed;

import io.fedcat.data.row.Origin;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A value for each of some records, which seldom changes from one to the next in a lane. */
final class LaneValues<T extends Comparable<T>> {
    private final String log;
    private final Map<Integer, NavigableMap<Long, T>> changes = new HashMap<>();

    LaneValues(String log) {
        this.log = log;
    }

    /** @param record after all that it has of that lane */
    void put(Origin record, T value) {
        NavigableMap<Long, T> lane = changes.computeIfAbsent(record.lane(), unseen -> new TreeMap<>());
        if (lane.isEmpty() || lane.lastEntry().getValue().compareTo(value) != 0) {
            lane.put(record.position(), value);
        }
    }

    /** It is false for a row from before those records. */
    boolean isAbove(Origin row, T value) {
        NavigableMap<Long, T> lane = row.source().equals(log) ? changes.get(row.lane()) : null;
        Map.Entry<Long, T> own = lane == null ? null : lane.floorEntry(row.position());
        return own != null && own.getValue().compareTo(value) > 0;
    }
}
