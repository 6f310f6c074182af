package io.fedcat.workers.keyed;

import io.fedcat.stores.bad.Undecodable;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Under a deferrable primary key, a transaction of PostgreSQL's may have two rows of one key, as {@code SET id = id + 1} has. Its delete
 * of one then leaves the key a row. The table has kept the later, so it must tell if the delete may have meant that one.
 */
final class DoubledKeys {
    private final KeyStates states;

    /** By the origin of each such delete, that of the row that stays. */
    private final Map<Origin, Origin> spared = new HashMap<>();

    DoubledKeys(KeyStates states) {
        this.states = states;
    }

    /** For an insert that replaces a row. */
    void inserted(Key key, Order order, Order transaction) {
        if (transaction.isKnown()) {
            states.mark(Mark.DOUBLED.of(key, transaction), order);
        }
    }

    /** Whether a delete that would win is of one of two rows. */
    boolean spares(Key key, Version delete, Order transaction, Version row) {
        if (!transaction.isKnown() || !delete.order().isKnown()) {
            return false;
        }
        Order undoubled = states.markOf(Mark.UNDOUBLED.of(key)).orElse(Order.NONE);
        if (states.markOf(Mark.DOUBLED.of(key, transaction)).orElse(Order.NONE).isAbove(undoubled)) {
            states.mark(Mark.UNDOUBLED.of(key), delete.order());
            spared.put(delete.origin(), row.origin());
            return true;
        }
        return delete.order().tiesWith(undoubled);
    }

    /** The deletes that are not known to have had other values than the row that stays. */
    List<Origin> inDoubt(ChangeRound round) {
        if (spared.isEmpty()) {
            return List.of();
        }
        Set<Origin> rows = spared.values().stream()
                .filter(row -> row.source().equals(round.log().name()))
                .collect(Collectors.toSet());
        Map<Origin, Integer> hashes = new HashMap<>();
        round.readAround(
                Stream.concat(spared.keySet().stream(), rows.stream())::forEach,
                Projection.ofEnvelopes(round.table(), round.log(), List.of("before", "after"))
                        .asking(Undecodable.PASS_OVER_MISFITS),
                batch -> {
                    for (int row = 0; row < batch.size(); row++) {
                        Origin origin = batch.origin(row);
                        if (spared.containsKey(origin) || rows.contains(origin)) {
                            hashes.put(
                                    origin,
                                    Objects.hashCode(batch.column(rows.contains(origin) ? 1 : 0)
                                            .get(row)));
                        }
                    }
                });
        return spared.keySet().stream()
                .filter(delete -> !hashes.containsKey(delete)
                        || hashes.get(delete).equals(hashes.getOrDefault(spared.get(delete), hashes.get(delete))))
                .toList();
    }
}
