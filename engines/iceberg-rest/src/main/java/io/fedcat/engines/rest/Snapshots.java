package io.fedcat.engines.rest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.iceberg.SnapshotExporter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/** Turns the tables of cuts into replies to {@code loadTable}. All callers share it, each after taking a cut of their own. */
final class Snapshots implements AutoCloseable {
    private static final int MAX_QUEUES = 10_000;
    private static final Duration FORGET_WHEN_IDLE_FOR = Duration.ofHours(1);

    /**
     * @param restoredAt because a restore takes a table back to an earlier {@code changedAt}
     * @param changedAt for a read at a version, when the table last changed; absent for fresh cuts
     */
    private record Key(
            CatalogId catalog,
            long restoredAt,
            long table,
            @Nullable Long changedAt) {}

    /** The bodies for callers without and with {@link SnapshotExporter#NEGATIVE_ZERO_HEADER}. */
    @SuppressWarnings("ArrayRecordComponent") // Many requests share one body, and nothing changes or compares it.
    record Replies(byte[] usual, Supplier<byte[]> allowingNegativeZero) {}

    private final Stores stores;

    /** Each busy table has a thread, so a table whose store hangs delays no other. */
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "iceberg-export");
        thread.setDaemon(true);
        return thread;
    });

    private final Cache<Key, ExportQueue<Replies>> queues = Caffeine.newBuilder()
            .maximumSize(MAX_QUEUES)
            .expireAfterAccess(FORGET_WHEN_IDLE_FOR)
            .build();

    Snapshots(Stores stores) {
        this.stores = stores;
    }

    /**
     * @param table of a cut that has just been received
     * @param exactly whether the reply must show this very version of the table, and not a later one
     */
    CompletableFuture<Replies> load(Table table, boolean exactly) {
        stores.allowedLocations().admit(table);
        Key key = new Key(table.catalogId(), table.restoredAt(), table.id(), exactly ? table.changedAt() : null);
        return queues.get(key, unused -> newQueue()).request(table);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private ExportQueue<Replies> newQueue() {
        SnapshotExporter exporter = new SnapshotExporter(stores);
        return new ExportQueue<>(
                table -> {
                    TableMetadata metadata = exporter.export(table);
                    return new Replies(json(metadata), () -> json(SnapshotExporter.allowingNegativeZero(metadata)));
                },
                threads);
    }

    private static byte[] json(TableMetadata metadata) {
        return Reply.json(
                LoadTableResponse.builder().withTableMetadata(metadata).build());
    }
}
