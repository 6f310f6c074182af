package io.fedcat.server.state;

import io.fedcat.model.table.TableName;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Wakes those who wait for a table to change. A table that nobody waits for costs one lookup. */
public final class Watchers {
    private final Map<TableName, Set<Runnable>> waiting = new ConcurrentHashMap<>();

    /** Runs {@code wake} once, on the apply thread, at the table's next change. */
    public void add(TableName table, Runnable wake) {
        waiting.compute(table, (unused, others) -> {
            Set<Runnable> all = others == null ? new HashSet<>() : others;
            all.add(wake);
            return all;
        });
    }

    public void remove(TableName table, Runnable wake) {
        waiting.computeIfPresent(table, (unused, all) -> all.remove(wake) && all.isEmpty() ? null : all);
    }

    void wake(TableName table) {
        Set<Runnable> all = waiting.remove(table);
        if (all != null) {
            all.forEach(Runnable::run);
        }
    }
}
