package io.fedcat.workers.keyed;

import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import java.util.Comparator;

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
        live.forAll(live.eachKey((key, version) -> winners.merge(key, version, (one, other) -> {
            boolean otherWins = byAge.compare(one, other) < 0;
            synchronized (losers) {
                losers.add((otherWins ? one : other).origin());
            }
            return otherWins ? other : one;
        })));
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
