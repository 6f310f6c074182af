package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.dead.DeadSet;
import java.util.Comparator;
import java.util.function.BiPredicate;

/** Finds the rows that must die for a table to have each key once. */
final class Duplicates {
    private Duplicates() {}

    /**
     * Of rows that {@link Precedence} ranks alike, one of the table's present log stays, and then the last of its lane. Of several lanes' it is the one
     * that was sent last, or the highest lane's if the log has no timestamps for them.
     *
     * @param table with the schema that it is to have
     * @param takes is offered each row, on many threads, and says whether it judges that one itself
     */
    static DeadSet of(Stores stores, Table table, BiPredicate<Key, Version> takes) {
        Comparator<Version> byAge = byAge(table);
        KeyMap winners = new KeyMap(table.schema().orderColumns().size());
        DeadSet.Builder losers = new DeadSet.Builder();
        LaneTies ties = new LaneTies(table);
        LiveRows live = LiveRows.keysOf(stores, table);
        live.forAll(live.eachKey((key, version) -> {
            if (!takes.test(key, version)) {
                winners.merge(key, version, (one, other) -> {
                    boolean isOtherLater = byAge.compare(one, other) < 0;
                    synchronized (losers) {
                        losers.add((isOtherLater ? one : other).origin());
                        ties.note(key, one, other);
                    }
                    return isOtherLater ? other : one;
                });
            }
        }));
        return ties.settle(stores, winners, losers.build());
    }

    /** The winner sorts last. */
    static Comparator<Version> byAge(Table table) {
        return Precedence.OF_ROWS
                .thenComparing(version -> table.find(version.origin().source()).isPresent())
                .thenComparing(
                        Version::origin,
                        Comparator.comparing(Origin::source)
                                .thenComparingInt(Origin::lane)
                                .thenComparingLong(Origin::position));
    }
}
