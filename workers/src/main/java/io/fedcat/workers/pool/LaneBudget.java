package io.fedcat.workers.pool;

import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Workers keep something for each lane, written or not. So a pool runs only as many wide tables as a quarter of its heap holds. */
final class LaneBudget {
    private static final long BYTES_PER_LANE = 512;
    private static final long MAX_LANES = Runtime.getRuntime().maxMemory() / 4 / BYTES_PER_LANE;

    /** Tables up to this size always run, so that nobody's wide tables can keep them out. */
    private static final long FREE_LANES = 1024;

    private final Map<TableName, Long> admitted = new HashMap<>();
    private final Map<TableName, Long> declined = new HashMap<>();
    private long used;

    boolean hasRoomFor(Table table) {
        long charge = chargeOf(table);
        return charge == 0 || charge + used - admitted.getOrDefault(table.name(), 0L) <= MAX_LANES;
    }

    /** Charges for a table in place of its earlier definition, if there is room. */
    boolean admit(Table table) {
        release(table.name());
        boolean fits = hasRoomFor(table);
        long charge = chargeOf(table);
        if (charge > 0) {
            (fits ? admitted : declined).put(table.name(), charge);
            used += fits ? charge : 0;
        }
        return fits;
    }

    void release(TableName table) {
        used -= admitted.getOrDefault(table, 0L);
        admitted.remove(table);
        declined.remove(table);
    }

    boolean hasDeclined(TableName table) {
        return declined.containsKey(table);
    }

    /** Those that were declined, and would fit now. */
    List<TableName> fitting() {
        return declined.entrySet().stream()
                .filter(table -> table.getValue() + used <= MAX_LANES)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static long chargeOf(Table table) {
        long lanes = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .mapToLong(source -> source.lanes().count())
                .sum();
        return Math.max(0, lanes - FREE_LANES);
    }
}
