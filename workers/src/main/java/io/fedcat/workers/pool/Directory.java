package io.fedcat.workers.pool;

import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables with sources that match a pool's patterns, and who held each when the pool last heard of it. It may be out of date,
 * which costs a refused claim or some time.
 */
final class Directory {
    private static final Duration LEFT_OVER_AFTER = Duration.ofSeconds(2);

    private final Map<TableName, KnownTable> tables = new HashMap<>();
    private final Map<String, List<KnownTable>> byPool = new HashMap<>();
    private final List<KnownTable> free = new ArrayList<>();

    /** Those that have been seen changing, and perhaps are idle again. */
    private final Set<KnownTable> changing = new HashSet<>();

    private int listing;

    int size() {
        return tables.size();
    }

    @Nullable
    KnownTable find(TableName name) {
        return tables.get(name);
    }

    Collection<KnownTable> all() {
        return Collections.unmodifiableCollection(tables.values());
    }

    List<KnownTable> free() {
        return Collections.unmodifiableList(free);
    }

    /** Those that hold any table. */
    Set<String> pools() {
        return Collections.unmodifiableSet(byPool.keySet());
    }

    List<KnownTable> heldBy(String pool) {
        return Collections.unmodifiableList(byPool.getOrDefault(pool, List.of()));
    }

    List<KnownTable> busy() {
        long now = System.nanoTime();
        changing.removeIf(table -> table.activity(now) == KnownTable.Activity.IDLE);
        return changing.stream()
                .filter(table -> table.activity(now) == KnownTable.Activity.BUSY)
                .toList();
    }

    void see(TableList.Entry entry) {
        if (entry.sources() == 0) {
            remove(entry.name());
            return;
        }
        long now = System.nanoTime();
        KnownTable table = tables.get(entry.name());
        if (table == null) {
            table = new KnownTable(entry.name(), entry.changedAt());
            tables.put(table.name, table);
            place(table, entry.pool());
        } else if (table.changedAt != entry.changedAt()) {
            table.noteChange(entry.changedAt(), now);
            changing.add(table);
        }
        table.listing = listing;
        setPool(table.name, entry.pool());
        table.isLeftOver = table.pool == null && now - table.freeSinceNanos > LEFT_OVER_AFTER.toNanos();
    }

    /** @param pool null if the table is free */
    void setPool(TableName name, @Nullable String pool) {
        KnownTable table = tables.get(name);
        if (table != null && !Objects.equals(table.pool, pool)) {
            displace(table);
            place(table, pool);
        }
    }

    /** Takes all of a pool's tables for free. */
    void forgetPool(String pool) {
        List.copyOf(heldBy(pool)).forEach(table -> setPool(table.name, null));
    }

    boolean mayBeClaimed(TableName name) {
        KnownTable table = tables.get(name);
        return table != null && table.mayBeClaimed(System.nanoTime());
    }

    void putOff(TableName name, Duration time) {
        KnownTable table = tables.get(name);
        if (table != null) {
            table.notBeforeNanos = System.nanoTime() + time.toNanos();
        }
    }

    void remove(TableName name) {
        KnownTable table = tables.remove(name);
        if (table != null) {
            displace(table);
            changing.remove(table);
        }
    }

    void beginListing() {
        listing++;
    }

    /** Removes the tables that have not been seen since the listing began, and gives their names. */
    List<TableName> endListing() {
        List<TableName> gone = tables.values().stream()
                .filter(table -> table.listing != listing)
                .map(table -> table.name)
                .toList();
        gone.forEach(this::remove);
        return gone;
    }

    private void place(KnownTable table, @Nullable String pool) {
        List<KnownTable> others = pool == null ? free : byPool.computeIfAbsent(pool, first -> new ArrayList<>());
        // They share one copy of the name.
        table.pool = others.isEmpty() ? pool : others.get(0).pool;
        table.slot = others.size();
        table.freeSinceNanos = System.nanoTime();
        table.isLeftOver = false;
        others.add(table);
    }

    private void displace(KnownTable table) {
        List<KnownTable> others = table.pool == null ? free : Objects.requireNonNull(byPool.get(table.pool));
        KnownTable last = others.remove(others.size() - 1);
        if (table.slot < others.size()) {
            last.slot = table.slot;
            others.set(table.slot, last);
        } else if (others.isEmpty() && table.pool != null) {
            byPool.remove(table.pool);
        }
    }
}
