package io.fedcat.workers.keyed;

import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.GraveFiles;
import io.fedcat.stores.key.GraveMap;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Precedence;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.ChangeOp;
import io.fedcat.stores.row.Origin;
import java.util.Comparator;

/** Finds the rows that must die for a table to have each key once. */
final class Duplicates {
    private Duplicates() {}

    /**
     * Of rows that {@link Precedence} ranks alike, one of the table's present log stays, and then the last of the highest lane.
     *
     * @param table with the schema that it is to have
     * @param wasPlain whether its log may have deletes that nobody has applied, and its rows may be replays
     * @param keepsGraves whether those that it has still count
     * @param graves gains those of such deletes
     */
    static DeadSet of(Stores stores, Table table, boolean wasPlain, boolean keepsGraves, Graves graves, Doubts doubts) {
        Comparator<Version> byAge = byAge(table);
        boolean wasUnjudged = wasPlain && table.schema().recordFormat() == Upsert.Format.PLAIN;
        int orderColumns = table.schema().orderColumns().size();
        GraveMap remembered = new GraveMap(new KeyMap(orderColumns));
        if (wasUnjudged && keepsGraves) {
            GraveFiles files = GraveFiles.of(stores, table);
            files.inForce().forEach(file -> files.read(file, remembered::bury));
        }
        DeleteNotes notes = new DeleteNotes(stores, table, wasUnjudged);
        KeyMap winners = new KeyMap(orderColumns);
        KeyMap outOfTurn = new KeyMap(orderColumns);
        DeadSet.Builder losers = new DeadSet.Builder();
        LiveRows live = LiveRows.keysOf(stores, table);
        live.forAll(live.eachKey((key, version) -> {
            Precedence.Verdict verdict = judge(remembered, notes, key, version);
            if (verdict == Precedence.Verdict.IN_DOUBT && !notes.isADelete(key, notes.rootOf(key, version.origin()))) {
                doubts.mayBeAReplay(version.origin());
            }
            if (verdict != Precedence.Verdict.WINS) {
                add(losers, version);
                return;
            }
            winners.merge(key, version, (one, other) -> {
                Version winner = byAge.compare(one, other) < 0 ? other : one;
                Version loser = winner.equals(one) ? other : one;
                add(losers, loser);
                if (!LogDeletes.followsInALane(winner.origin(), loser.origin()).orElse(false)) {
                    outOfTurn.put(key, loser);
                }
                return winner;
            });
        }));
        if (!wasUnjudged) {
            return losers.build();
        }
        UnappliedDeletes deletes = new UnappliedDeletes(stores, table, notes, remembered, graves, losers, doubts);
        if (!notes.haveBegun() && !LogDeletes.areAllHeld(stores, table)) {
            doubts.mayLackDeletes();
        }
        deletes.gather(winners, outOfTurn);
        DeadSet spared =
                deletes.judge(byAge, (key, row) -> judge(remembered, notes, key, row) == Precedence.Verdict.WINS);
        return losers.build().minus(spared);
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

    /**
     * Against its key's grave. A row from before the table was made plain may rightly have that grave's order. An update that kept a row's
     * order makes no difference.
     */
    private static Precedence.Verdict judge(GraveMap remembered, DeleteNotes notes, Key key, Version row) {
        Grave grave = remembered.get(key);
        Origin record = grave == null ? row.origin() : notes.rootOfItsOrder(key, row.origin());
        if (grave == null || record.source().equals(Edits.SOURCE)) {
            return Precedence.Verdict.WINS;
        }
        Precedence.Verdict verdict =
                Precedence.of(new Precedence.Change(ChangeOp.PUT, row.order(), Order.NONE, record.lane()), null, grave);
        boolean needsALaterArrival = verdict == Precedence.Verdict.IN_DOUBT || !record.equals(row.origin());
        return (needsALaterArrival && !notes.arrivedWhilePlain(record)) ? Precedence.Verdict.WINS : verdict;
    }

    private static void add(DeadSet.Builder losers, Version row) {
        synchronized (losers) {
            losers.add(row.origin());
        }
    }
}
