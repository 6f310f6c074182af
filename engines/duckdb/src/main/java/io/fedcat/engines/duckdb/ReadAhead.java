package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cache.Cover;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts to read the few rows that a table's cache lacks while DuckDB still plans the query. That work is mostly waiting for a
 * store, and would otherwise come last and hold up DuckDB's threads.
 */
final class ReadAhead {
    private static final int MAX_SPLITS = 24;
    private static final long MAX_ROWS_OF_SPLIT = 8_192;

    /** The rest of a split with large values is read when DuckDB asks for it. */
    private static final long MAX_BYTES_OF_SPLIT = 2 << 20;

    private static final int BYTES_PER_VALUE = 32;
    private static final ExecutorService READERS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "read-ahead");
        thread.setDaemon(true);
        return thread;
    });

    private final Stores stores;
    private final TableScan scan;
    private final Map<Split, CompletableFuture<RowReader>> started = new ConcurrentHashMap<>();

    ReadAhead(Stores stores, TableScan scan) {
        this.stores = stores;
        // DuckDB asks for the first column when it needs none.
        this.scan = scan.columns().isEmpty()
                ? scan.select(scan.table().schema().columns().subList(0, 1))
                : scan;
    }

    /** Starts to find what a table's cache has, for which a row store must be asked about corrections. */
    static Supplier<Cover> cover(Stores stores, Table table) {
        CompletableFuture<Cover> cover =
                CompletableFuture.supplyAsync(() -> stores.cache(table).available(table), READERS);
        return () -> await(cover);
    }

    /** Starts on the short ranges among these splits. Closing the database closes the readers that were not taken. */
    void start(List<Split> splits, Database database) {
        splits.stream()
                .filter(split -> !(split instanceof Split.OfCache) && split.mostRows() <= MAX_ROWS_OF_SPLIT)
                .limit(MAX_SPLITS)
                .forEach(split -> started.put(split, CompletableFuture.supplyAsync(() -> buffer(split), READERS)));
        database.afterClose(() -> started.values().forEach(ReadAhead::discard));
    }

    /** The same as {@code wanted.read}. */
    RowReader read(TableScan wanted, Split split) {
        CompletableFuture<RowReader> reading =
                scan.columns().containsAll(wanted.columns()) ? started.remove(split) : null;
        if (reading == null) {
            return wanted.read(stores, split);
        }
        return project(
                await(reading),
                wanted.columns().stream().mapToInt(scan.columns()::indexOf).toArray());
    }

    private static <T> T await(CompletableFuture<T> work) {
        try {
            return work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nobody needs these rows, so nobody needs their errors.
    private static void discard(CompletableFuture<RowReader> reading) {
        reading.thenAccept(RowReader::close);
    }

    private RowReader buffer(Split split) {
        RowReader rest = scan.read(stores, split);
        Queue<Row> rows = new ArrayDeque<>();
        try {
            for (long bytes = 0; bytes < MAX_BYTES_OF_SPLIT; ) {
                Row row = rest.next();
                if (row == null) {
                    rest.close();
                    return rows::poll;
                }
                rows.add(row);
                bytes += sizeOf(row);
            }
        } catch (RuntimeException e) {
            rest.close();
            throw e;
        }
        return reader(() -> rows.isEmpty() ? rest.next() : rows.poll(), rest);
    }

    private static RowReader project(RowReader rows, int[] columns) {
        return reader(
                () -> {
                    Row row = rows.next();
                    if (row == null) {
                        return null;
                    }
                    @Nullable Object[] values = new Object[columns.length];
                    Arrays.setAll(values, column -> row.get(columns[column]));
                    return Row.of(row.origin(), row.position(), values);
                },
                rows);
    }

    private static RowReader reader(RowReader rows, RowReader toClose) {
        return new RowReader() {
            @Override
            public @Nullable Row next() {
                return rows.next();
            }

            @Override
            public void close() {
                toClose.close();
            }
        };
    }

    private static long sizeOf(Row row) {
        long bytes = 0;
        for (Object value : row.values()) {
            bytes += BYTES_PER_VALUE;
            bytes += value instanceof String text ? text.length() : 0;
            bytes += value instanceof ByteBuffer binary ? binary.remaining() : 0;
        }
        return bytes;
    }
}
