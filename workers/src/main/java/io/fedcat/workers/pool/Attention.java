package io.fedcat.workers.pool;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The few of a pool's tables that its own thread must attend to. It never goes through the others. Any thread may add to these. */
final class Attention {
    /** Those in which anything has happened lately. They are tended and reported often. */
    private final Set<PooledTable> stirred = ConcurrentHashMap.newKeySet();

    /** Those that need a new cut. */
    private final Set<PooledTable> outdated = ConcurrentHashMap.newKeySet();

    void stir(PooledTable table) {
        stirred.add(table);
    }

    void outdate(PooledTable table) {
        outdated.add(table);
    }

    /** It forgets those that have come to rest. */
    List<PooledTable> stirred() {
        List<PooledTable> found = new ArrayList<>();
        for (PooledTable table : List.copyOf(stirred)) {
            if (table.isAtRest()) {
                stirred.remove(table);
            }
            // It may have been stirred just before it was removed.
            if (!table.isAtRest()) {
                stirred.add(table);
                found.add(table);
            }
        }
        return found;
    }

    List<PooledTable> takeOutdated() {
        List<PooledTable> taken = new ArrayList<>();
        for (Iterator<PooledTable> tables = outdated.iterator(); tables.hasNext(); tables.remove()) {
            taken.add(tables.next());
        }
        return taken;
    }
}
