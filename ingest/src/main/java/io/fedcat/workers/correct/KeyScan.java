package io.fedcat.workers.correct;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Looks for a batch's keys by reading them, where there is no index. Its cut must stay pinned meanwhile. */
record KeyScan(Stores stores, Table table, Keys keys) {
    /**
     * The rows of a split that have any of the keys.
     *
     * @param places those of the corrections that name them
     */
    record Hits(Split split, Set<Origin> origins, BitSet places) {}

    /** Those of some of the table's own sources that may have any of the keys. */
    List<Split> splitsOf(Predicate<Source> wanted) {
        TableScan scan = TableScan.of(table).where(keys.filter());
        try (Stream<Split> splits =
                scan.splitsThroughCache(stores, wanted.and(source -> !source.showsAttachedTable()))) {
            return splits.toList();
        }
    }

    List<Hits> in(List<Split> splits) {
        if (splits.isEmpty()) {
            return List.of();
        }
        KeySieve sieve = new KeySieve(keys);
        return splits.parallelStream()
                .map(split -> in(split, sieve))
                .filter(hits -> !hits.origins.isEmpty())
                .toList();
    }

    /** Passes the rows on one at a time, with all columns. */
    void forEachRow(Hits hits, Consumer<Row> action) {
        forEach(TableScan.of(table), hits.split, (batch, row) -> {
            if (hits.origins.contains(batch.origin(row))) {
                action.accept(batch.row(row));
            }
        });
    }

    private Hits in(Split split, KeySieve sieve) {
        Hits hits = new Hits(split, new HashSet<>(), new BitSet());
        forEach(TableScan.of(table).select(keys.columns()), split, (batch, row) -> {
            for (int place :
                    sieve.passes(batch, row) ? keys.placesOf(batch.row(row).values()) : List.<Integer>of()) {
                hits.places.set(place);
                hits.origins.add(batch.origin(row));
            }
        });
        return hits;
    }

    private void forEach(TableScan scan, Split split, ObjIntConsumer<Batch> action) {
        try (BatchReader batches = scan.batches(stores, split)) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    action.accept(batch, row);
                }
            }
        }
    }
}
