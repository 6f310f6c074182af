package io.fedcat.engines.rest;

import io.fedcat.engines.rest.export.Plannable;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table, for the callers who let the front plan their scans. A load waits for nothing but its cut, and has the cut's files found
 * meanwhile. The plan that follows must show that very version. The queue passes over versions when it is behind, so such a one is
 * made from the one before it.
 */
final class PlannedTable implements KeptTable {
    /** A plan may be for a later load than this front has seen, whose pin the files must outlast. */
    private static final Duration REMEMBERED_FOR = Duration.ofSeconds(10);

    private record Described(long version, CompletableFuture<byte[]> reply) {}

    private static final class Loaded {
        final Table table;
        final long atNanos;
        final LongSupplier oldestHeld;

        /** Of this version or a later one. */
        final CompletableFuture<Plannable> queued;

        @Nullable
        CompletableFuture<Plannable> exact;

        Loaded(Table table, long atNanos, LongSupplier oldestHeld, CompletableFuture<Plannable> queued) {
            this.table = table;
            this.atNanos = atNanos;
            this.oldestHeld = oldestHeld;
            this.queued = queued;
        }
    }

    private final ExportQueue<Plannable> queue;
    private final Function<Table, byte[]> describe;
    private final Function<Table, Plannable> search;
    private final Executor threads;
    private final LongSupplier nanoClock;

    private final NavigableMap<Long, Loaded> recent = new TreeMap<>();
    private @Nullable Described newest;

    /**
     * @param describe gives the reply to a load
     * @param search finds a cut's files with no help from another's
     */
    PlannedTable(
            ExportQueue<Plannable> queue,
            Function<Table, byte[]> describe,
            Function<Table, Plannable> search,
            Executor threads,
            LongSupplier nanoClock) {
        this.queue = queue;
        this.describe = describe;
        this.search = search;
        this.threads = threads;
        this.nanoClock = nanoClock;
    }

    /** As in {@link ExportQueue#request}, the reply may show a later version. */
    synchronized CompletableFuture<byte[]> load(
            Table table, LongSupplier oldestHeld, Supplier<CompletableFuture<Table>> cutAgain) {
        note(table, oldestHeld, cutAgain);
        if (newest == null || newest.version < table.changedAt() || newest.reply.isCompletedExceptionally()) {
            newest = new Described(
                    table.changedAt(), CompletableFuture.supplyAsync(() -> describe.apply(table), threads));
        }
        return newest.reply;
    }

    /** It is empty unless this front has just loaded that version. */
    synchronized Optional<CompletableFuture<Plannable>> find(long version) {
        forgetOld();
        return Optional.ofNullable(recent.get(version))
                .filter(loaded -> !loaded.queued.isCompletedExceptionally())
                .map(this::exactly);
    }

    /** For a version that another front has loaded, or this one long ago. */
    synchronized CompletableFuture<Plannable> prepare(
            Table table, LongSupplier oldestHeld, Supplier<CompletableFuture<Table>> cutAgain) {
        return exactly(note(table, oldestHeld, cutAgain));
    }

    @Override
    public boolean isStuckFor(Duration patience) {
        return queue.isStuckFor(patience);
    }

    @SuppressWarnings("ReferenceEquality") // Requests that share an export get the same future.
    private Loaded note(Table table, LongSupplier oldestHeld, Supplier<CompletableFuture<Table>> cutAgain) {
        forgetOld();
        CompletableFuture<Plannable> queued = queue.request(table, oldestHeld, cutAgain);
        return recent.compute(
                table.changedAt(),
                (version, known) -> known != null && known.queued == queued
                        ? known
                        : new Loaded(table, nanoClock.getAsLong(), oldestHeld, queued));
    }

    private CompletableFuture<Plannable> exactly(Loaded loaded) {
        if (loaded.exact == null || loaded.exact.isCompletedExceptionally()) {
            loaded.exact = loaded.queued.thenCompose(found -> found.table().changedAt() == loaded.table.changedAt()
                    ? CompletableFuture.completedFuture(found)
                    : CompletableFuture.supplyAsync(() -> passedOver(loaded), threads));
        }
        return loaded.exact;
    }

    private Plannable passedOver(Loaded loaded) {
        return latestUpTo(loaded.table.changedAt())
                .flatMap(earlier -> earlier.extendedTo(loaded.table, loaded.oldestHeld.getAsLong()))
                .orElseGet(() -> search.apply(loaded.table));
    }

    private synchronized Optional<Plannable> latestUpTo(long version) {
        return recent.headMap(version, false).descendingMap().values().stream()
                .map(loaded -> loaded.queued)
                .filter(queued -> queued.isDone() && !queued.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .filter(found -> found.table().changedAt() <= version)
                .findFirst();
    }

    private void forgetOld() {
        long now = nanoClock.getAsLong();
        recent.values().removeIf(loaded -> now - loaded.atNanos > REMEMBERED_FOR.toNanos());
    }
}
