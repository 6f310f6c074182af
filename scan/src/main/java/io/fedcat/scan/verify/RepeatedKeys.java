package io.fedcat.scan.verify;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Version;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.KeyMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Counts the live rows of a keyed table whose key another has too. It is safe for any number of threads. */
final class RepeatedKeys {
    private static final Version SEEN = Version.deleted(Order.NONE);

    private final Schema schema;
    private final AtomicLong repeated = new AtomicLong();

    private RepeatedKeys(Schema schema) {
        this.schema = schema;
    }

    /** If the keys do not fit in the heap, they are read once for each share of them. */
    static long count(Stores stores, Table table, List<Split> splits) {
        RepeatedKeys keys = new RepeatedKeys(table.schema());
        TableScan scan = TableScan.of(table).select(table.schema().keyColumns());
        long passes = 1 + splits.stream().mapToLong(Split::mostRows).sum() / KeyMap.mostKeys(0);
        LongStream.range(0, passes).forEach(pass -> {
            KeyMap seen = new KeyMap(0);
            splits.parallelStream()
                    .forEach(split -> keys.read(
                            scan.batches(stores, split), key -> Math.floorMod(key.low(), passes) == pass, seen));
        });
        return keys.repeated.get();
    }

    private void read(BatchReader batches, Predicate<Key> counts, KeyMap seen) {
        KeyReader keys = new KeyReader(schema, schema.keyColumns());
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    Key key = keys.key(batch, row);
                    if (counts.test(key)) {
                        seen.merge(key, SEEN, (first, again) -> {
                            repeated.incrementAndGet();
                            return first;
                        });
                    }
                }
            }
        }
    }
}
