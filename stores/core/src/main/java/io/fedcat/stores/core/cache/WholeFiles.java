package io.fedcat.stores.core.cache;

import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Covers the cuts of one table with whole files, for readers that can read nothing else. See {@link TableCache#complete}. */
final class WholeFiles {
    private static final System.Logger LOG = System.getLogger(WholeFiles.class.getName());

    private final TableCache cache;
    private final Stores stores;
    private final LongSupplier nanoClock;
    private final Scrubber scrubber = Scrubber.quick();
    private @Nullable KnownChunks known;
    private CompletableFuture<Void> merging = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> checking = CompletableFuture.completedFuture(null);

    WholeFiles(TableCache cache, Stores stores, LongSupplier nanoClock) {
        this.cache = cache;
        this.stores = stores;
        this.nanoClock = nanoClock;
    }

    synchronized Cover complete(Table table, List<Cover.Piece> written, Rendering.Purpose purpose) {
        if (!TableCache.hasLaneRows(table)) {
            return new Cover(List.of(), List.of());
        }
        KnownChunks chunks = known(table);
        chunks.expire();
        chunks.offer(written.stream()
                .map(piece -> new Chunk(
                        piece.file(),
                        ChunkSchema.of(table, table.source(piece.source()), TableCache.requireHome(table)),
                        piece.ranges()))
                .toList());
        while (true) {
            long began = nanoClock.getAsLong();
            List<SourceCover> covers = new Rendering(stores, table, chunks, purpose, () -> false)
                    .run(chooseToComplete(table, chunks), RenderPlan::toComplete, Integer.MAX_VALUE);
            List<Chunk> used = covers.stream().flatMap(SourceCover::chunks).toList();
            chunks.settle(table, covers, false, () -> false);
            // After a pause, or a very long rendering, the collector may have taken the first files, which no index had
            // listed.
            if (nanoClock.getAsLong() - began < KnownChunks.LEASE.toNanos() || chunks.areAllPresent(used)) {
                startUpkeep(table, chunks, covers);
                return SourceCover.join(covers);
            }
        }
    }

    void awaitUpkeep() {
        CompletableFuture<?> running;
        synchronized (this) {
            running = CompletableFuture.allOf(merging, checking);
        }
        running.join();
    }

    /** Another writer's files end at other positions than ours, so taking them in costs copies. That pays only if much is missing. */
    private List<SourceCover> chooseToComplete(Table table, KnownChunks chunks) {
        chunks.expire();
        if (!chunks.all().isEmpty()) {
            takeInBusySources(table, chunks);
            chunks.dropMissingFiles();
            cache.scrub(table, chunks, scrubber);
            List<SourceCover> own = cache.choose(table, chunks.all());
            if (own.stream()
                            .mapToLong(cover -> LaneRanges.positions(cover.gaps()))
                            .sum()
                    <= RenderPlan.MAX_POSITIONS) {
                return own;
            }
        }
        chunks.reload();
        takeInBusySources(table, chunks);
        chunks.dropMissingFiles();
        cache.scrub(table, chunks, scrubber);
        return cache.choose(table, chunks.all());
    }

    /** Their segments, and the files into which a renderer has merged those. */
    private void takeInBusySources(Table table, KnownChunks chunks) {
        chunks.offer(cache.segments(table, chunks.all()));
        Set<String> busy = cache.busySources();
        if (!busy.isEmpty()) {
            chunks.offer(cache.find(table).stream()
                    .filter(chunk -> busy.contains(chunk.schema().source()))
                    .toList());
        }
    }

    /** Merges small files, and looks for missing ones, on other threads. Later covers use the results. */
    private void startUpkeep(Table table, KnownChunks chunks, List<SourceCover> covers) {
        CacheDirectory directory = cache.directory(table);
        if (merging.isDone()) {
            // A renderer merges a busy log's files.
            Set<String> busy = cache.busySources();
            KnownChunks merged = new KnownChunks(directory);
            merging = inBackground(table, () -> {
                Rendering rendering = new Rendering(stores, table, merged, Rendering.Purpose.UPKEEP, () -> false);
                List<SourceCover> after = rendering.run(
                        cache.tendPatches(rendering, covers, source -> !busy.contains(source)),
                        cover -> busy.contains(cover.source().name()) ? Stream.of() : RenderPlan.toMerge(cover),
                        Integer.MAX_VALUE);
                Set<String> replaced = fileNames(covers);
                replaced.removeAll(fileNames(after));
                synchronized (this) {
                    chunks.adopt(merged, replaced);
                }
            });
        }
        if (checking.isDone() && chunks.isFileCheckDueSoon()) {
            Supplier<KnownChunks.FileCheck> search = chunks.fileCheck();
            checking = inBackground(table, () -> {
                KnownChunks.FileCheck check = search.get();
                synchronized (this) {
                    chunks.dropMissingFiles(check);
                }
            });
        }
    }

    private static Set<String> fileNames(List<SourceCover> covers) {
        return covers.stream()
                .flatMap(cover -> cover.uses().stream())
                .map(use -> use.chunk().file().name())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static CompletableFuture<Void> inBackground(Table table, Runnable work) {
        return CompletableFuture.runAsync(work, TableCache.UPKEEP).exceptionally(failure -> {
            LOG.log(System.Logger.Level.WARNING, "Could not tidy the cache of " + table.name(), failure);
            return null;
        });
    }

    private KnownChunks known(Table table) {
        if (known == null) {
            known = new KnownChunks(cache.directory(table));
        }
        return known;
    }
}
