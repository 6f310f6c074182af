package io.fedcat.engines.duckdb;

import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.Cover;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Starts to read the few rows that a table's cache lacks while DuckDB still plans the query. That work is mostly waiting for a
 * store, and would otherwise come last and hold up DuckDB's threads.
 */
final class ReadAhead {
    private static final int MAX_SPLITS = 24;
    private static final long MAX_ROWS_OF_SPLIT = 8_192;

    /** The rest of a split with large values is read when DuckDB asks for it. */
    private static final long MAX_BYTES_OF_SPLIT = 2 << 20;

    private final RecentRows recent;
    private final TableScan scan;
    private final IntConsumer meter;
    private final Map<Split, CompletableFuture<BatchReader>> started = new ConcurrentHashMap<>();

    private final Queue<OpenedAhead> passes = new ConcurrentLinkedQueue<>();
    private volatile boolean readsAll;

    /** @param meter see {@link EarlyStop#meterOf} */
    ReadAhead(RecentRows recent, TableScan scan, IntConsumer meter) {
        this.meter = meter;
        this.recent = recent;
        // DuckDB asks for the first column when it needs none.
        this.scan = scan.columns().isEmpty()
                ? scan.select(scan.table().schema().columns().subList(0, 1))
                : scan;
    }

    /** Starts to find what a table's cache has, for which a row store must be asked about corrections. */
    static Supplier<Cover> cover(Stores stores, Table table) {
        stores.deadRows().expect(table);
        CompletableFuture<Cover> cover = Threads.start(
                () -> stores.cache(table).signed().forAQuery(table, file -> CachedFiles.hasCopy(table, file)));
        return () -> Threads.await(cover);
    }

    /** For a query that reads all its splits. Starts on the short ranges among these. Closing the database closes the readers that were not taken. */
    void start(List<Split> splits, Database database) {
        splits.stream()
                .filter(split -> recent.has(split)
                        || (!(split instanceof Split.OfCache) && split.mostRows() <= MAX_ROWS_OF_SPLIT))
                .limit(MAX_SPLITS)
                .forEach(split -> started.put(split, Threads.start(() -> buffer(scan, split))));
        readsAll = true;
        database.afterClose(() -> passes.forEach(OpenedAhead::close));
        database.afterClose(() -> started.values().forEach(ReadAhead::discard));
    }

    /** For one pass over some splits. */
    OpenedAhead open(TableScan wanted, Iterator<Split> splits) {
        OpenedAhead pass =
                new OpenedAhead(splits, split -> read(wanted, split), readsAll ? split -> buffer(wanted, split) : null);
        passes.add(pass);
        return pass;
    }

    boolean hasStarted(Split split) {
        return started.containsKey(split);
    }

    /** The same as {@code wanted.batches}. */
    private BatchReader read(TableScan wanted, Split split) {
        CompletableFuture<BatchReader> reading =
                scan.columns().containsAll(wanted.columns()) ? started.remove(split) : null;
        if (reading == null) {
            return recent.read(wanted, split).map(batch -> {
                meter.accept(batch.size());
                return batch;
            });
        }
        List<Integer> places =
                wanted.columns().stream().map(scan.columns()::indexOf).toList();
        return Threads.await(reading)
                .map(batch ->
                        batch.withColumns(places.stream().map(batch::column).toList()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nobody needs these rows, so nobody needs their errors.
    private static void discard(CompletableFuture<BatchReader> reading) {
        reading.thenAccept(BatchReader::close);
    }

    private BatchReader buffer(TableScan wanted, Split split) {
        BatchMemory share = BatchMemory.takeShare(MAX_BYTES_OF_SPLIT);
        try {
            BatchReader batches = recent.read(wanted, split).ahead(share.bytes(), share::resize);
            return BatchReader.closing(batches, () -> {
                try (share) {
                    batches.close();
                }
            });
        } catch (RuntimeException | Error e) {
            share.close();
            throw e;
        }
    }
}
