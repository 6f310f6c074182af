package io.fedcat.workers.keyed;

import io.fedcat.model.table.Edits;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** Gives a key back the row that an insert has displaced. One that died in an earlier round is read again, and added by the edit. */
final class DisplacedRows {
    /** In the number for an origin, the lane lies below this bit, and the position above it. A mark holds one more, or 0 for no row. */
    private static final long OF_AN_EDIT = 1 << 20;

    private final String log;
    private final KeyStates states;
    private final Fingerprints values;
    private final Completions completions;

    /** By its mark, the row that each key's last insert has displaced in this round. */
    private final Map<Key, Version> inThisRound = new HashMap<>();

    DisplacedRows(String log, KeyStates states, Fingerprints values, Completions completions) {
        this.log = log;
        this.states = states;
        this.values = values;
        this.completions = completions;
    }

    void add(Key key, Order transaction, Version row) {
        inThisRound.put(Mark.DISPLACED_FROM.of(key, transaction), row);
    }

    /** After the transaction's next delete of the key. */
    void forget(Key key, Order transaction) {
        Key mark = Mark.DISPLACED_FROM.of(key, transaction);
        inThisRound.remove(mark);
        if (states.numberOf(mark) > 0) {
            states.markWithNumber(mark, 0);
        }
    }

    /** Call it after all records. It marks the rows whose delete may still come. */
    void finish() {
        inThisRound.forEach((mark, row) -> {
            Origin at = row.origin();
            states.markWithNumber(
                    mark,
                    1
                            + at.position() * 2 * OF_AN_EDIT
                            + (at.source().equals(Edits.SOURCE) ? OF_AN_EDIT : 0)
                            + at.lane());
        });
    }

    /**
     * @param wasDisplaced tells the values of the rows that the transaction has displaced
     * @return false if no store has that row any more
     */
    boolean restore(Key key, Order transaction, Version present, Origin delete, LongPredicate wasDisplaced) {
        Version earlier = inThisRound.get(Mark.DISPLACED_FROM.of(key, transaction));
        if (earlier != null) {
            states.revive(key, present, earlier);
            return true;
        }
        long number = states.numberOf(Mark.DISPLACED_FROM.of(key, transaction)) - 1;
        Fingerprints.Dead dead = number < 0
                ? null
                : values.ofDead(new Origin(
                        (number & OF_AN_EDIT) == 0 ? log : Edits.SOURCE,
                        (int) (number % OF_AN_EDIT),
                        number / (2 * OF_AN_EDIT)));
        if (dead == null || !dead.key().equals(key) || !wasDisplaced.test(dead.fingerprint())) {
            return false;
        }
        Version again = new Version(delete, dead.order());
        values.standFor(delete, dead);
        completions.add(key, again, dead.values());
        states.replace(key, present, again);
        return true;
    }
}
