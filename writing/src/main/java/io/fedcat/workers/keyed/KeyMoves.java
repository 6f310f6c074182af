package io.fedcat.workers.keyed;

import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.stores.key.Grave;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Debezium sends a change of key as a delete and an insert at one place in PostgreSQL's log, perhaps to different lanes. */
final class KeyMoves {
    private final ChangeRound round;
    private final KeyIndex index;
    private @Nullable Map<Order, Origin> deletes;
    private long @Nullable [] buried;

    KeyMoves(ChangeRound round, KeyIndex index) {
        this.round = round;
        this.index = index;
    }

    /** Whether an earlier round had a delete at this place. The first call goes through all graves. */
    boolean hadADeleteAt(Order place) {
        if (buried == null) {
            LongStream.Builder places = LongStream.builder();
            index.forEachGrave(grave -> {
                if (grave.kind() != Grave.Kind.MARK) {
                    places.add(grave.order().first());
                }
            });
            buried = places.build().sorted().toArray();
        }
        return Arrays.binarySearch(buried, place.first()) >= 0;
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
