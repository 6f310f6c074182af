package io.fedcat.workers.keyed;

import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.row.ChangeOp;
import io.fedcat.stores.row.Origin;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Debezium sends a change of key as a delete and an insert at one place in PostgreSQL's log, perhaps to different lanes. */
final class KeyMoves {
    private final ChangeRound round;
    private @Nullable Map<Order, Origin> deletes;

    KeyMoves(ChangeRound round) {
        this.round = round;
    }

    boolean has(Order place) {
        return deleteAt(place) != null;
    }

    /** It is null unless the round has both at this place. The first call goes through its records. */
    @Nullable
    Origin deleteAt(Order place) {
        if (deletes == null) {
            Map<Order, Origin> all = round.format().isByLsn() ? placesOf(ChangeOp.DELETE, Order::isKnown) : Map.of();
            if (!all.isEmpty()) {
                all.keySet()
                        .retainAll(placesOf(ChangeOp.CREATE, all::containsKey).keySet());
            }
            deletes = all;
        }
        return deletes.get(place);
    }

    private Map<Order, Origin> placesOf(ChangeOp op, Predicate<Order> wanted) {
        Map<Order, Origin> found = new TreeMap<>();
        KeyReader keys =
                new KeyReader(round.table().schema(), round.table().schema().columns());
        round.forEachBatch(records -> IntStream.range(0, records.size())
                .filter(row -> round.format().op(records, row) == op)
                .mapToObj(row -> keys.version(records, row))
                .filter(record -> wanted.test(record.order()))
                .forEach(record -> found.put(record.order(), record.origin())));
        return found;
    }
}
