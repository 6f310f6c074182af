package io.fedcat.workers.keyed;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.ChangeOp;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import java.util.Comparator;
import java.util.function.BiConsumer;

/** Finds the rows that must die for a table to have each key once. */
public final class Duplicates {
    private Duplicates() {}

    /**
     * Of rows that {@link Precedence} ranks alike, one of the table's present log stays, and then the last of the highest lane.
     *
     * @param table with the schema that it is to have
     * @param wasPlain whether its log may have deletes that nobody has applied
     */
    public static DeadSet of(Stores stores, Table table, boolean wasPlain) {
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
            table.sources().stream()
                    .filter(source -> source.kind() == SourceKind.LOG)
                    .forEach(log -> forEachDelete(stores, table, log, (key, delete) -> {
                        Version row = winners.get(key);
                        if (row != null && deletes(delete, row)) {
                            losers.add(row.origin());
                        }
                    }));
        }
        return losers.build();
    }

    /** Without an order, only its own lane shows that it came later. A plain table may show the delete itself as a row. */
    private static boolean deletes(Version delete, Version row) {
        Origin at = delete.origin();
        if (delete.order().isKnown() && !delete.order().tiesWith(row.order())) {
            return delete.order().isAbove(row.order());
        }
        boolean sharesItsLane =
                row.origin().source().equals(at.source()) && row.origin().lane() == at.lane();
        return sharesItsLane
                ? row.origin().position() <= at.position()
                : delete.order().isKnown();
    }

    /** Those that the log still holds for the table. One that a resolver has applied is dead. */
    private static void forEachDelete(Stores stores, Table table, Source log, BiConsumer<Key, Version> action) {
        LaneBounds shown = log.lanes();
        if (shown.end().equals(LaneVector.zeros(shown.count()))) {
            return;
        }
        LogStore store = stores.log(table, log);
        LaneVector held = store.heldFrom(shown.count()).orElse(shown.start());
        LaneVector first = store.firstPositions(shown.count());
        ChangeRecords format = ChangeRecords.ofKeys(table, log);
        KeyReader keys = new KeyReader(table.schema(), KeyReader.columnsOf(table.schema()));
        DeadSet dead = stores.deadRows().of(table);
        for (int lane = 0; lane < shown.count(); lane++) {
            long end = shown.end().get(lane);
            LaneRange range = new LaneRange(
                    lane, Math.min(end, Math.max(held.get(lane), first.get(lane))), end, shown.revisionOf(lane));
            ChangeRound.drain(
                    dead.dropFrom(store.batches(range, format.decoded().asking(Undecodable.PASS_OVER_MISFITS))),
                    batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            if (format.op(batch, row) == ChangeOp.DELETE) {
                                action.accept(keys.key(batch, row), keys.version(batch, row));
                            }
                        }
                    });
        }
    }
}
