package io.fedcat.catalog.tables;

import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.collections.InOrder;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.Task;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.TableName;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * The tables that exist, each in its {@linkplain KeptTable form}, with the indexes that lead to them.
 *
 * @param sweptTo the last name that {@link #packingIdle} has looked at. Like the forms, it is no part of the replicated state.
 */
record LiveTables(
        HashTrie<TableName, KeptTable> byName,
        TreePSet<TableName> names,
        LogUsers logUsers,
        @Nullable TableName sweptTo) {
    static final LiveTables NONE = new LiveTables(HashTrie.empty(), TreePSet.empty(), LogUsers.NONE, null);

    /** For each tick. Together they take under a millisecond, and a million tables are swept in a quarter of an hour. */
    private static final int MOST_LOOKED_AT = 256;

    private static final int MOST_PACKED = 64;

    /** @param runner as {@link io.fedcat.catalog.CatalogSnapshot#read} takes it */
    static LiveTables of(List<KeptTable> tables, Consumer<List<Runnable>> runner) {
        HashTrie.Editor<TableName, KeptTable> byName = NONE.byName.edit(
                tables.stream().mapToLong(KeptTable::changedAt).max().orElse(0));
        Task<TreePSet<TableName>> names = new Task<>(
                () -> InOrder.treeOf(tables.stream().map(KeptTable::name).toList(), Comparator.naturalOrder()));
        Task<LogUsers> logUsers = new Task<>(() -> LogUsers.of(tables));
        runner.accept(List.of(
                () -> tables.forEach(table -> {
                    BrokenInvariant.unless(byName.get(table.name()) == null, "each name once", table.name());
                    byName.set(table.name(), table);
                }),
                names,
                logUsers));
        return new LiveTables(byName.build(), names.result(), logUsers.result(), null);
    }

    KeptTable get(TableName name) {
        KeptTable found = byName.get(name);
        if (found == null) {
            throw Tables.unknown(name);
        }
        return found;
    }

    /** In the order of the trie. It costs about what has changed. */
    void forEachChangedAfter(long version, Consumer<KeptTable> visitor) {
        byName.forEachPerhapsPutAfter(version, (name, table) -> {
            if (table.changedAt() > version) {
                visitor.accept(table);
            }
        });
    }

    /** Either is null if the table did not exist. */
    LiveTables changed(TableName name, @Nullable TableState before, @Nullable TableState after, FormatLevel level) {
        LogUsers users =
                logUsers.changed(name, before == null ? null : before.table(), after == null ? null : after.table());
        if (after == null) {
            return new LiveTables(byName.minus(name), names.minus(name), users, sweptTo);
        } else if (before == null) {
            return new LiveTables(
                    byName.plus(
                            name,
                            PackedTable.ifSmall(after, level),
                            after.table().changedAt()),
                    names.plus(name),
                    users,
                    sweptTo);
        }
        KeptTable kept = get(name).beforePublishes() instanceof PackedTable packed
                ? packed.followedBy(after, level)
                : new UnpackedTable(after);
        return new LiveTables(byName.plus(name, kept, kept.changedAt()), names, users, sweptTo);
    }

    LiveTables with(PublishedTable table) {
        return new LiveTables(byName.plus(table.name(), table, table.changedAt()), names, logUsers, sweptTo);
    }

    /** Looks at the next few tables, and packs those that have not changed since that version. It moves the others out of {@link Slabs}. */
    LiveTables packingIdle(long version, FormatLevel level) {
        HashTrie<TableName, KeptTable> swept = byName;
        Iterator<TableName> next = (sweptTo == null ? names : names.tailSet(sweptTo, false)).iterator();
        TableName name = null;
        for (int looked = 0, packed = 0; looked < MOST_LOOKED_AT && packed < MOST_PACKED && next.hasNext(); looked++) {
            name = next.next();
            KeptTable table = get(name);
            if (!(table instanceof PackedTable)
                    && table.changedAt() < version
                    && PackedTable.ifSmall(table.unpacked(), level) instanceof PackedTable idle) {
                swept = swept.plus(name, idle);
                packed++;
            } else if (table.beforePublishes() instanceof PackedTable loaded && loaded.liesInSlab()) {
                PackedTable own = loaded.inOwnArray();
                swept = swept.plus(name, table instanceof PublishedTable published ? published.on(own) : own);
            }
        }
        return new LiveTables(swept, names, logUsers, next.hasNext() ? name : null);
    }
}
