package io.fedcat.engines.rest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.KnownManifests;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/** Turns the tables of cuts into replies to {@code loadTable}. All callers share it, each after taking a cut of their own. */
final class Snapshots implements AutoCloseable {
    private static final Duration FORGET_WHEN_IDLE_FOR = Duration.ofHours(1);
    private static final int EXPORTS_AT_ONCE = 64;
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(90);

    /**
     * @param restoredAt because a restore takes a table back to an earlier {@code changedAt}
     * @param changedAt for a read at a version, when the table last changed; absent for fresh cuts
     */
    private record Key(
            CatalogId catalog,
            long restoredAt,
            long table,
            @Nullable Long changedAt,
            Dialect dialect) {
        static Key of(Table table, boolean exactly, Dialect dialect) {
            return new Key(
                    table.catalogId(), table.restoredAt(), table.id(), exactly ? table.changedAt() : null, dialect);
        }
    }

    /** The bodies for callers without and with {@link SnapshotExporter#NEGATIVE_ZERO_HEADER}. */
    @SuppressWarnings("ArrayRecordComponent") // Many requests share one body, and nothing changes or compares it.
    record Replies(byte[] usual, Supplier<byte[]> allowingNegativeZero) {}

    /** @param patience how long its queue may be stuck, as on a read that never returns, before another takes its place */
    private record Kept(ExportQueue<Replies> queue, Duration patience, long heapBytes) {}

    private final Stores stores;
    private final CompletableFuture<Void> firstBusy = new CompletableFuture<>();

    private final ExportThreads threads = new ExportThreads(EXPORTS_AT_ONCE);
    private final KnownManifests manifests = new KnownManifests();
    private final Cache<Key, Kept> queues;

    Snapshots(Stores stores, long heapBytes) {
        this.stores = stores;
        this.queues = Caffeine.newBuilder()
                .maximumWeight(heapBytes / 6)
                .<Key, Kept>weigher((key, kept) -> (int) Math.min(Integer.MAX_VALUE, kept.heapBytes()))
                .expireAfterAccess(FORGET_WHEN_IDLE_FOR)
                .executor(Runnable::run)
                .build();
    }

    /**
     * @param table of a cut that has just been received
     * @param exactly whether the reply must show this very version of the table, and not a later one
     */
    CompletableFuture<Replies> load(
            Table table,
            LongSupplier oldestHeld,
            Supplier<CompletableFuture<Table>> cutAgain,
            boolean exactly,
            Dialect dialect) {
        stores.allowedLocations().admit(table);
        Key key = Key.of(table, exactly, dialect);
        // It is weighed again at each load, since a table may have grown.
        long heapBytes = Footprint.ofExports(table);
        return queues.asMap()
                .compute(key, (unused, kept) -> renewed(kept, key.dialect(), heapBytes))
                .queue()
                .request(
                        table,
                        oldestHeld,
                        () -> cutAgain.get().thenApply(later -> {
                            stores.allowedLocations().admit(later);
                            return Key.of(later, exactly, dialect).equals(key) ? later : table;
                        }));
    }

    CompletableFuture<Void> firstBusy() {
        return firstBusy.copy();
    }

    @Override
    public void close() {
        threads.close();
    }

    /** The patience doubles, so that an export which is only slow does end, and a silent store gathers few threads. */
    private Kept renewed(@Nullable Kept kept, Dialect dialect, long heapBytes) {
        if (kept == null) {
            return new Kept(newQueue(dialect), FIRST_PATIENCE, heapBytes);
        }
        return kept.queue().isStuckFor(kept.patience())
                ? new Kept(newQueue(dialect), kept.patience().multipliedBy(2), heapBytes)
                : new Kept(kept.queue(), kept.patience(), heapBytes);
    }

    private ExportQueue<Replies> newQueue(Dialect dialect) {
        SnapshotExporter exporter = new SnapshotExporter(stores, dialect, manifests);
        return new ExportQueue<>(
                new ExportQueue.Exporter<>() {
                    @Override
                    public CompletableFuture<Replies> export(Table table, OptionalLong oldestHeld) {
                        oldestHeld.ifPresent(busy -> firstBusy.complete(null));
                        return exporter.export(table, oldestHeld)
                                .thenApply(metadata -> new Replies(
                                        json(metadata), () -> json(SnapshotExporter.allowingNegativeZero(metadata))));
                    }

                    @Override
                    public void expect(Table table) {
                        exporter.expect(table);
                    }
                },
                threads,
                System::nanoTime);
    }

    private static byte[] json(TableMetadata metadata) {
        return Reply.json(
                LoadTableResponse.builder().withTableMetadata(metadata).build());
    }
}
