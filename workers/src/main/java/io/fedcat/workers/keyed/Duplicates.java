package io.fedcat.workers.keyed;

import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the rows that must die for a table to have each key once. */
public final class Duplicates {
    private Duplicates() {}

    /**
     * Of rows that {@link Precedence} ranks alike, one of the table's present log stays, and then the last of the highest lane.
     *
     * @param table with the schema that it is to have
     * @param wasPlain whether its log may have deletes that nobody has applied
     * @param graves gains those of such deletes
     */
    public static DeadSet of(Stores stores, Table table, boolean wasPlain, Graves graves) {
        Comparator<Version> byAge = Precedence.OF_ROWS
                .thenComparing(version -> table.find(version.origin().source()).isPresent())
                .thenComparing(
                        Version::origin,
                        Comparator.comparing(Origin::source)
                                .thenComparingInt(Origin::lane)
                                .thenComparingLong(Origin::position));
        KeyMap winners = new KeyMap(table.schema().orderColumns().size());
        DeadSet.Builder losers = new DeadSet.Builder();
        LiveRows live = LiveRows.keysOf(stores, table);
        Map<Key, List<NotedDelete>> noted = PlainDeletes.of(stores, table);
        Map<NotedDelete, Order> shownAsRows = new ConcurrentHashMap<>();
        live.forAll(live.eachKey((key, version) -> {
            noted.getOrDefault(key, List.of()).stream()
                    .filter(delete -> delete.isAt(version.origin()))
                    .forEach(delete -> shownAsRows.put(delete, version.order()));
            winners.merge(key, version, (one, other) -> {
                boolean otherWins = byAge.compare(one, other) < 0;
                synchronized (losers) {
                    losers.add((otherWins ? one : other).origin());
                }
                return otherWins ? other : one;
            });
        }));
        noted.forEach((key, deletes) -> {
            Version row = winners.get(key);
            // A statement may have deleted the row that one was shown as, which alone had its order.
            deletes.removeIf(delete -> delete.isARow() && !shownAsRows.containsKey(delete));
            for (NotedDelete delete : deletes) {
                Order order = shownAsRows.getOrDefault(delete, Order.NONE);
                if (order.isKnown()) {
                    graves.add(key, new Grave(Grave.Kind.CLOSED, order));
                }
                if (row != null
                        && ((order.isKnown() && !order.tiesWith(row.order()))
                                ? order.isAbove(row.order())
                                : delete.follows(row.origin()))) {
                    losers.add(row.origin());
                }
            }
        });
        if (wasPlain && table.schema().recordFormat() == Upsert.Format.PLAIN) {
            DeadSet applied = stores.deadRows().of(table);
            LogDeletes.forEach(stores, table, LogDeletes.Reach.PUBLISHED, (key, delete) -> {
                if (delete.order().isKnown() && !applied.contains(delete.origin())) {
                    graves.add(key, new Grave(Grave.Kind.CLOSED, delete.order()));
                }
                Version row = winners.get(key);
                if (row != null
                        && !applied.contains(delete.origin())
                        && LogDeletes.follows(delete, row).orElse(delete.order().isKnown())) {
                    losers.add(row.origin());
                }
            });
        }
        return losers.build();
    }
}
