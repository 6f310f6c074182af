package io.fedcat.workers.keyed;

import io.fedcat.model.table.Author;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import java.util.Comparator;

/** Finds the rows that must die for a table to have each key once. */
public final class Duplicates {
    private Duplicates() {}

    /**
     * The row with the highest order stays. Among equals it is one that a statement wrote, then one of the table's present log, and then
     * the last of the highest lane. A loaded row comes last.
     *
     * @param table with the schema that it is to have
     */
    public static DeadSet of(Stores stores, Table table) {
        Comparator<Version> byAge = Comparator.comparing(Version::order)
                .thenComparing(Version::isOfAStatement)
                .thenComparing(version -> version.origin().author() != Author.LOAD)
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
        return losers.build();
    }
}
