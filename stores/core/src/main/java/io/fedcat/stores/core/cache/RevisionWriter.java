package io.fedcat.stores.core.cache;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Revision;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Omissions;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.cached.Voucher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Puts one write of a row store into the cache before its commit: the new rows as segments, the corrected rows in replacements of
 * small files or else in a patch, and then the {@link RevisionHead}. No reader of the next cut then needs the row store.
 */
final class RevisionWriter {
    /** A correction copies so many rows at most, since other writers wait for it.  */
    private static final long COPIED_PER_CORRECTION = 16;

    static final long ALWAYS_COPIED = 32_768;

    /** Not the renderer's, since a commit waits for these. */
    private static final Executor WRITERS = new SharedThreads("cache-revision-writer", 16);

    private final TableCache cache;
    private final Table table;
    private final Source source;
    private final CacheDirectory directory;
    private final Projection columns;
    private final ChunkSchema schema;
    private final NavigableMap<Integer, StagedRows> lanes = new TreeMap<>();
    private final Map<Integer, RevisionHead.Step> steps = new TreeMap<>();

    /** @param table the cut that the revisions, which all have one number, are built on */
    RevisionWriter(TableCache cache, Table table, Source source, List<StagedRows> staged) {
        Source home = TableCache.requireHome(table);
        this.cache = cache;
        this.table = table;
        this.source = source;
        this.directory = cache.directory(table);
        this.columns = Projection.all(table, home);
        this.schema = ChunkSchema.of(table, source, home);
        for (StagedRows lane : staged) {
            Revision next = lane.revision();
            lanes.put(next.lane(), lane);
            steps.put(next.lane(), new RevisionHead.Step(next.base(), next.corrected()));
        }
    }

    void write(boolean prefersPatch, Effort effort) {
        long began = System.nanoTime();
        List<LaneRange> added = lanes.values().stream().map(StagedRows::added).toList();
        List<CompletableFuture<Chunk>> files = new ArrayList<>();
        new LaneRanges(added)
                .batches(RenderPlan.MAX_POSITIONS)
                .forEach(ranges -> files.add(
                        CompletableFuture.supplyAsync(() -> effort.doing(() -> writeAdded(ranges)), WRITERS)));
        forCorrections(prefersPatch)
                .forEach(file -> files.add(CompletableFuture.supplyAsync(() -> effort.doing(file), WRITERS)));
        RevisionHead head =
                new RevisionHead(steps, files.stream().map(Futures::await).toList());
        if (System.nanoTime() - began < SegmentWriter.LISTED_FOR.toNanos()) {
            head.write(
                    directory,
                    RevisionHead.nameOf(
                            source.name(),
                            lanes.firstEntry().getValue().revision().number()));
        }
    }

    /** Whole files are quickest to read. Below level 13, those that are too large to replace are left to a renderer. */
    private List<Supplier<Chunk>> forCorrections(boolean prefersPatch) {
        Positions corrected = Positions.union(steps.entrySet().stream()
                .map(lane -> Positions.of(lane.getKey(), lane.getValue().corrected())));
        if (corrected.isEmpty()) {
            return List.of();
        }
        List<SourceCover.Use> touched = cache.choose(table, source, cache.find(table)).uses().stream()
                .filter(use -> !corrected.within(use.ranges()).isEmpty())
                .toList();
        AtomicLong room = new AtomicLong(Math.max(ALWAYS_COPIED, COPIED_PER_CORRECTION * corrected.size()));
        List<Supplier<Chunk>> replacements = touched.stream()
                .filter(use -> use.isWhole() && use.sieve().isAll())
                .sorted(Comparator.comparingLong(use -> use.chunk().positions()))
                .takeWhile(use -> room.addAndGet(-use.chunk().positions()) >= 0)
                .<Supplier<Chunk>>map(use -> () -> replace(use, corrected))
                .toList();
        return (prefersPatch || replacements.size() < touched.size()) && hasLevel13()
                ? List.of(() -> writePatch(corrected))
                : replacements;
    }

    private boolean hasLevel13() {
        return lanes.firstEntry().getValue().revision().level().has(FormatLevel.LEVEL_13);
    }

    private Chunk writePatch(Positions corrected) {
        List<LaneRange> ranges =
                corrected.hull(lane -> 0).stream().map(this::afterCommit).toList();
        Sieve sieve = new Sieve(Sieve.Kind.PATCH, corrected);
        CachedFile file = directory
                .vouching(new Voucher(schema, corrected.hull(source.lanes()::revisionOf), sieve, staged(corrected)))
                .write(table.changedAt(), columns, List.of(), new FreshRows(ranges, stagedWithin(ranges)));
        return new Chunk(file, schema, ranges, sieve);
    }

    private Chunk replace(SourceCover.Use use, Positions corrected) {
        if (hasLevel13()) {
            Voucher voucher = new Voucher(schema, use.ranges(), Sieve.ALL, staged(corrected.within(use.ranges())));
            try {
                return replace(
                        use,
                        corrected,
                        directory.vouching(voucher, new VouchedRows(cache.stores(), table, source)::bearOut));
            } catch (DamagedCacheException perhapsOnlyUnsigned) {
                // A front can use an unsigned replacement, until a renderer has written a signed one.
            }
        }
        return replace(use, corrected, directory);
    }

    private Voucher.Staged staged(Positions corrected) {
        return new Voucher.Staged(lanes.firstEntry().getValue().revision().number(), corrected);
    }

    private Chunk replace(SourceCover.Use use, Positions corrected, CacheDirectory files) {
        CachedFile file = files.write(
                table.changedAt(),
                columns,
                List.of(new CacheDirectory.Selection(use.chunk().file(), use.ranges(), Sieve.withHoles(corrected))),
                new FreshRows(lanes.values().stream().map(StagedRows::added).toList(), stagedWithin(use.ranges())));
        return new Chunk(
                file, schema, use.ranges().stream().map(this::afterCommit).toList());
    }

    /** If new rows are never committed, the store shows later ones in their place, which outdate them. */
    private Chunk writeAdded(List<LaneRange> ranges) {
        CacheDirectory files = hasLevel13()
                ? directory.vouching(new Voucher(schema, ranges, Sieve.ALL, Voucher.Staged.NONE))
                : directory;
        return new Chunk(
                files.write(table.changedAt(), columns, List.of(), new FreshRows(ranges, stagedWithin(ranges))),
                schema,
                ranges);
    }

    private Function<LaneRange, BatchReader> stagedWithin(List<LaneRange> ranges) {
        LaneRanges wanted = new LaneRanges(ranges);
        return lane -> new DecodedRange(
                        lane, Objects.requireNonNull(lanes.get(lane.lane())).within(wanted), Omissions.NONE)
                .reader();
    }

    private LaneRange afterCommit(LaneRange range) {
        StagedRows staged = lanes.get(range.lane());
        return staged == null
                ? range
                : new LaneRange(
                        range.lane(),
                        range.from(),
                        range.to(),
                        staged.revision().number());
    }
}
