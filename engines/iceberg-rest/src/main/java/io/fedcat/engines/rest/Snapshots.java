package io.fedcat.engines.rest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.KnownManifests;
import io.fedcat.engines.rest.export.Plannable;
import io.fedcat.engines.rest.export.ScanPlanner;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.engines.rest.plan.PlanReply;
import io.fedcat.engines.rest.plan.ScanRequest;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.jspecify.annotations.Nullable;

/** Turns the tables of cuts into replies to {@code loadTable} and {@code planTableScan}. All callers share it, each after taking a cut of their own. */
final class Snapshots implements AutoCloseable {
    private static final Duration FORGET_WHEN_IDLE_FOR = Duration.ofHours(1);
    private static final Map<String, String> PLANNED_BY_THE_FRONT =
            Map.of(RESTCatalogProperties.SCAN_PLANNING_MODE, "server");
    private static final int EXPORTS_AT_ONCE = 64;
    private static final int PLANS_AT_ONCE = 16;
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

    /** @param patience how long it may be stuck, as on a read that never returns, before another takes its place */
    private record Kept<T extends KeptTable>(T table, Duration patience, long heapBytes) {}

    private final Stores stores;
    private final CompletableFuture<Void> firstBusy = new CompletableFuture<>();

    private final ExportThreads threads = new ExportThreads(EXPORTS_AT_ONCE);
    private final KnownManifests manifests = new KnownManifests();
    private final ExportThreads planners = new ExportThreads(PLANS_AT_ONCE);
    private final Cache<Key, Kept<ExportQueue<Replies>>> exported;
    private final Cache<Key, Kept<PlannedTable>> planned;
    private final PlanReply plans;

    Snapshots(Stores stores, long heapBytes) {
        this.stores = stores;
        this.exported = newCache(heapBytes / 6);
        this.planned = newCache(heapBytes / 12);
        this.plans = new PlanReply(heapBytes / 16);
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
        return kept(exported, table, exactly, dialect, this::newExports)
                .request(table, oldestHeld, ofTheSameKey(table, cutAgain, exactly, dialect));
    }

    /** As {@link #load}, for a caller who lets the front plan its scans. */
    CompletableFuture<byte[]> loadToPlan(
            Table table,
            LongSupplier oldestHeld,
            Supplier<CompletableFuture<Table>> cutAgain,
            boolean exactly,
            Dialect dialect) {
        return kept(planned, table, exactly, dialect, this::newPlans)
                .load(table, oldestHeld, ofTheSameKey(table, cutAgain, exactly, dialect));
    }

    /**
     * @param table of a cut that has just been received, which shows that the caller may read it
     * @param cutAtItsVersion is asked if the scan's snapshot is an earlier one, which this front has not just loaded
     */
    CompletableFuture<byte[]> plan(
            ScanRequest scan,
            Table table,
            LongSupplier oldestHeld,
            Supplier<CompletableFuture<Table>> cutAtItsVersion,
            boolean exactly,
            Dialect dialect) {
        Function<Table, CompletableFuture<Plannable>> prepare = wanted -> {
            if (wanted.changedAt() != scan.version()) {
                throw ErrorCode.MALFORMED.exception(
                        "expected the id of a snapshot of %s; found %s", table.name(), scan.version());
            }
            return kept(planned, wanted, exactly, dialect, this::newPlans)
                    .prepare(wanted, oldestHeld, () -> CompletableFuture.completedFuture(wanted));
        };
        return kept(planned, table, exactly, dialect, this::newPlans)
                .find(scan.version())
                .orElseGet(() -> exactly || scan.version() >= table.changedAt()
                        ? prepare.apply(table)
                        : cutAtItsVersion.get().thenCompose(prepare))
                .thenApplyAsync(files -> plans.of(files, scan), planners);
    }

    CompletableFuture<Void> firstBusy() {
        return firstBusy.copy();
    }

    @Override
    public void close() {
        threads.close();
        planners.close();
    }

    private static <T extends KeptTable> Cache<Key, Kept<T>> newCache(long heapBytes) {
        return Caffeine.newBuilder()
                .maximumWeight(heapBytes)
                .<Key, Kept<T>>weigher((key, kept) -> (int) Math.min(Integer.MAX_VALUE, kept.heapBytes()))
                .expireAfterAccess(FORGET_WHEN_IDLE_FOR)
                .executor(Runnable::run)
                .build();
    }

    /** The patience doubles, so that an export which is only slow does end, and a silent store gathers few threads. */
    private <T extends KeptTable> T kept(
            Cache<Key, Kept<T>> all, Table table, boolean exactly, Dialect dialect, Function<Dialect, T> create) {
        stores.allowedLocations().admit(table);
        // It is weighed again at each request, since a table may have grown.
        long heapBytes = Footprint.ofExports(table);
        return all.asMap()
                .compute(Key.of(table, exactly, dialect), (key, kept) -> {
                    if (kept == null) {
                        return new Kept<>(create.apply(dialect), FIRST_PATIENCE, heapBytes);
                    }
                    return kept.table().isStuckFor(kept.patience())
                            ? new Kept<>(create.apply(dialect), kept.patience().multipliedBy(2), heapBytes)
                            : new Kept<>(kept.table(), kept.patience(), heapBytes);
                })
                .table();
    }

    private Supplier<CompletableFuture<Table>> ofTheSameKey(
            Table table, Supplier<CompletableFuture<Table>> cutAgain, boolean exactly, Dialect dialect) {
        return () -> cutAgain.get().thenApply(later -> {
            stores.allowedLocations().admit(later);
            return Key.of(later, exactly, dialect).equals(Key.of(table, exactly, dialect)) ? later : table;
        });
    }

    private ExportQueue<Replies> newExports(Dialect dialect) {
        SnapshotExporter exporter = new SnapshotExporter(stores, dialect, manifests);
        return newQueue(
                exporter::steps,
                (table, oldestHeld) -> exporter.export(table, oldestHeld)
                        .thenApply(metadata -> new Replies(
                                json(metadata, Map.of()),
                                () -> json(SnapshotExporter.allowingNegativeZero(metadata), Map.of()))));
    }

    private PlannedTable newPlans(Dialect dialect) {
        ScanPlanner planner = new ScanPlanner(stores, dialect, manifests);
        return new PlannedTable(
                newQueue(
                        planner::steps,
                        (table, oldestHeld) -> CompletableFuture.completedFuture(planner.prepare(table, oldestHeld))),
                table -> json(ScanPlanner.describe(stores, table, dialect), PLANNED_BY_THE_FRONT),
                table -> new ScanPlanner(stores, dialect, manifests).prepare(table, OptionalLong.empty()),
                threads,
                System::nanoTime);
    }

    private <T> ExportQueue<T> newQueue(LongSupplier steps, ExportQueue.Exporter<T> exporter) {
        return new ExportQueue<>(
                new ExportQueue.Exporter<>() {
                    @Override
                    public CompletableFuture<T> export(Table table, OptionalLong oldestHeld) {
                        oldestHeld.ifPresent(busy -> firstBusy.complete(null));
                        return exporter.export(table, oldestHeld);
                    }

                    @Override
                    public void expect(Table table) {
                        SnapshotExporter.expect(stores, table);
                    }

                    @Override
                    public long steps() {
                        return steps.getAsLong();
                    }
                },
                threads,
                System::nanoTime);
    }

    private static byte[] json(TableMetadata metadata, Map<String, String> config) {
        return Reply.json(LoadTableResponse.builder()
                .withTableMetadata(metadata)
                .addAllConfig(config)
                .build());
    }
}
