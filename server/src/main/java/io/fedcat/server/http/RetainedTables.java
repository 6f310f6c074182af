package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.delta.Lineage;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's budget for the tables that cuts keep alive while they wait to be encoded. Meanwhile a commit may replace such a
 * table, or a read replica may evict it and load another copy, and then nothing else accounts for its memory.
 *
 * <p>A principal is charged once for each object, so any number of its cuts may wait with the same tables. It may take half
 * of what the others leave. Its only cut is always admitted, so a cut of any size can be served. It is thread-safe.
 */
final class RetainedTables {
    private final long capacity;
    private final Map<String, Share> shares = new HashMap<>();

    /** The sum of all the shares' charges. */
    private long charged;

    private final class Share {
        final IdentityHashMap<Table, Integer> cutsByTable = new IdentityHashMap<>();
        long bytes;

        /** One very large cut must not take the other principals' room. */
        long charge() {
            return Math.min(bytes, capacity / 2);
        }

        void grow(long growth) {
            charged -= charge();
            bytes += growth;
            charged += charge();
        }
    }

    RetainedTables(long capacity) {
        this.capacity = capacity;
    }

    /**
     * @param tables the distinct tables of one cut
     * @return what releases them, to be run exactly once
     * @throws CatalogException {@code overloaded}
     */
    Runnable retain(String principal, List<Table> tables) {
        if (tables.isEmpty()) {
            return () -> {};
        }
        long[] sizes = tables.stream().mapToLong(Lineage::bytesOf).toArray();
        add(principal, tables, sizes);
        return () -> remove(principal, tables, sizes);
    }

    private synchronized void add(String principal, List<Table> tables, long[] sizes) {
        Share share = shares.computeIfAbsent(principal, first -> new Share());
        long growth = 0;
        for (int i = 0; i < sizes.length; i++) {
            growth += share.cutsByTable.containsKey(tables.get(i)) ? 0 : sizes[i];
        }
        long room = (capacity - (charged - share.charge())) / 2;
        if (growth > 0 && !share.cutsByTable.isEmpty() && share.bytes + growth > room) {
            throw ErrorCode.OVERLOADED.exception("too many large cuts are waiting to be encoded on this node");
        }
        tables.forEach(table -> share.cutsByTable.merge(table, 1, Integer::sum));
        share.grow(growth);
    }

    private synchronized void remove(String principal, List<Table> tables, long[] sizes) {
        Share share = requireNonNull(shares.get(principal));
        for (int i = 0; i < sizes.length; i++) {
            if (share.cutsByTable.computeIfPresent(tables.get(i), (same, cuts) -> cuts > 1 ? cuts - 1 : null) == null) {
                share.grow(-sizes[i]);
            }
        }
        if (share.cutsByTable.isEmpty()) {
            shares.remove(principal);
        }
    }
}
