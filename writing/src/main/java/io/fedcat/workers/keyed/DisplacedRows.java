package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Author;
import io.fedcat.stores.key.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the source has under a key beside the table's one, while a transaction has doubled that key. It gives a key such a row
 * back. One that died in an earlier round is read again, and added by the edit.
 */
final class DisplacedRows {
    /** An earlier release noted no values. */
    private static final long UNNOTED = -1;

    /**
     * @param stored where its values can be read
     * @param values as much of their fingerprint as a mark holds
     * @param ofThisRound null if it died in an earlier one
     */
    private record Displaced(
            Origin stored, long values, @Nullable Version ofThisRound) {
        boolean has(long fingerprint) {
            return values == noted(fingerprint);
        }
    }

    /** @param rows the last is the latest */
    private record Doubling(Key key, Order transaction, int lane, List<Displaced> rows, List<Displaced> atFirst) {}

    private final String log;
    private final KeyStates states;
    private final Fingerprints values;
    private final Completions completions;
    private final HeldRows held;
    private final Map<Key, Doubling> doublings = new HashMap<>();

    /** By the record that adds a dead row again, where that row lies. */
    private final Map<Origin, Origin> addedAgain = new HashMap<>();

    DisplacedRows(String log, KeyStates states, Fingerprints values, Completions completions, HeldRows held) {
        this.log = log;
        this.states = states;
        this.values = values;
        this.completions = completions;
        this.held = held;
    }

    /** Those of one key and transaction, whose records lie in this lane. */
    Rows of(Key key, Order transaction, int lane) {
        return new Rows(doublings.computeIfAbsent(placeOf(key, transaction, 0), unseen -> {
            List<Displaced> rows = new ArrayList<>();
            for (long number; (number = states.numberOf(placeOf(key, transaction, rows.size())) - 1) >= 0; ) {
                rows.add(new Displaced(
                        HeldRows.originOf(log, number), states.numberOf(valuesOf(key, transaction, number)), null));
            }
            return new Doubling(key, transaction, lane, rows, List.copyOf(rows));
        }));
    }

    /** Call it after all records. It marks the rows whose key's next change may still come. */
    void finish() {
        doublings.values().stream()
                .filter(each -> !each.rows.equals(each.atFirst))
                .forEach(doubling -> {
                    Key key = doubling.key;
                    Order transaction = doubling.transaction;
                    doubling.atFirst.forEach(row -> held.release(row.stored, transaction, doubling.lane));
                    for (int place = 0; place < doubling.rows.size(); place++) {
                        Displaced row = doubling.rows.get(place);
                        long number = HeldRows.numberOf(row.stored);
                        states.markWithNumber(placeOf(key, transaction, place), number + 1);
                        if (row.values != UNNOTED) {
                            states.markWithNumber(valuesOf(key, transaction, number), row.values);
                        }
                        held.hold(row.stored, transaction, doubling.lane);
                    }
                    Key end = placeOf(key, transaction, doubling.rows.size());
                    if (states.numberOf(end) > 0) {
                        states.markWithNumber(end, 0);
                    }
                });
        held.finish();
    }

    /** Its mark holds one more than the number of an origin, or 0 for no row. */
    private static Key placeOf(Key key, Order transaction, int place) {
        return Mark.DISPLACED_FROM.of(key.with(place), transaction);
    }

    private static Key valuesOf(Key key, Order transaction, long origin) {
        return Mark.DISPLACED_VALUES.of(key.with(origin), transaction);
    }

    private static long noted(long fingerprint) {
        return fingerprint >>> 2;
    }

    final class Rows {
        private final Key key;
        private final List<Displaced> rows;

        private Rows(Doubling doubling) {
            this.key = doubling.key;
            this.rows = doubling.rows;
        }

        void add(Version row) {
            rows.add(new Displaced(
                    addedAgain.getOrDefault(row.origin(), row.origin()), noted(values.ofRow(row.origin())), row));
        }

        /** It is true if their marks have been forgotten. */
        boolean mayHave(long fingerprint) {
            return rows.isEmpty() || rows.stream().anyMatch(row -> row.values == UNNOTED || row.has(fingerprint));
        }

        boolean mayHaveAStatements() {
            return rows.isEmpty() || rows.stream().anyMatch(row -> row.stored.author() == Author.STATEMENT);
        }

        /** Takes out the one with these values. Failing that it is the first, as only that is older than the transaction. */
        void remove(long fingerprint) {
            rows.stream()
                    .filter(row -> row.has(fingerprint))
                    .findFirst()
                    .or(() -> rows.stream().findFirst())
                    .ifPresent(rows::remove);
        }

        void clear() {
            rows.clear();
        }

        /**
         * Takes out the latest, and makes it the key's row.
         *
         * @param wasDisplaced tells the values of the rows that the transaction has displaced
         * @return false if no store has that row any more
         */
        boolean restore(Version present, Origin delete, LongPredicate wasDisplaced) {
            if (rows.isEmpty()) {
                return false;
            }
            Displaced latest = rows.remove(rows.size() - 1);
            if (latest.ofThisRound != null) {
                states.revive(key, present, latest.ofThisRound);
                return true;
            }
            Fingerprints.Dead dead = values.ofDead(latest.stored);
            if (dead == null || !dead.key().equals(key) || !wasDisplaced.test(dead.fingerprint())) {
                return false;
            }
            Version again = new Version(delete, dead.order());
            addedAgain.put(delete, latest.stored);
            values.standFor(delete, dead);
            completions.add(key, again, dead.values());
            states.replace(key, present, again);
            return true;
        }
    }
}
