package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of one table's logs and row stores as Parquet files, so that they are decoded once for all queries. The
 * files can be deleted at any time. Any number of threads and processes may use a table's cache at once, with no claim.
 *
 * <p>Get it from {@link Stores#cache}, and pass it only cuts with the same table and {@linkplain #homeOf home}. The files of a
 * cover stay for as long as the cut is pinned.
 */
public final class TableCache {
    private static final System.Logger LOG = System.getLogger(TableCache.class.getName());

    /** A renderer that is far behind publishes its progress after this many files. */
    private static final int MAX_JOBS_PER_ROUND = 32;

    private static final Duration PATIENCE_FOR_INDEX = Duration.ofSeconds(5);
    private static final Duration PATIENCE_FOR_FILE = Duration.ofSeconds(10);

    static final Executor UPKEEP = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "cache-upkeep");
        thread.setDaemon(true);
        return thread;
    });

    /**
     * What one round of rendering did.
     *
     * @param decoded how many positions were read from logs and row stores
     * @param copied how many positions were copied from one cached file to another
     * @param misfits rows that do not fit the schema. They stay out of the cache, so queries meet them in their store.
     * @param more whether work was left for the next round
     */
    public record Progress(
            int files, long decoded, long copied, List<MisfitException> misfits, boolean more, Left left) {}

    /** How a round has left the cache of its cut. */
    public record Left(long uncached, boolean hasFiles, boolean hasPatches) {
        static Left of(List<SourceCover> covers) {
            return new Left(
                    uncachedIn(covers),
                    covers.stream().anyMatch(cover -> !cover.uses().isEmpty()),
                    covers.stream().anyMatch(cover -> !cover.patches().all().isEmpty()));
        }
    }

    private final Stores stores;
    private final WholeFiles wholeFiles;
    private final SignedFiles signedFiles;
    private final CacheRequests requests = new CacheRequests(UPKEEP);
    private final Scrubber scrubberOfRounds = Scrubber.slow();
    private final FoundChunks found = new FoundChunks(UPKEEP);
    private final RowSegments rowSegments = new RowSegments(this);
    private final PatchPlan patchPlan = new PatchPlan();
    private @Nullable KnownChunks known;

    public TableCache(Stores stores) {
        this(stores, System::nanoTime);
    }

    /** @param nanoClock tells how long a rendering took */
    public TableCache(Stores stores, LongSupplier nanoClock) {
        this.stores = stores;
        this.signedFiles = new SignedFiles(this, stores);
        this.wholeFiles = new WholeFiles(this, stores, nanoClock);
    }

    /** The file store beside which the cache is kept, and whose field ids it uses: the first that fedcat may write to. */
    public static Optional<Source> homeOf(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                .findFirst();
    }

    /** Covers as much of a cut as the indexes and heads say is cached. Rows are read through {@link #signed}, which checks that. */
    public Cover available(Table table) {
        if (homeOf(table).isPresent() && hasLaneRows(table)) {
            try {
                return SourceCover.join(choose(table, find(table)));
            } catch (StoreException e) {
                LOG.log(System.Logger.Level.DEBUG, () -> "Reading " + table.name() + " without its cache", e);
            }
        }
        return SourceCover.join(laneSources(table).map(SourceCover::none).toList());
    }

    public SignedFiles signed() {
        return signedFiles;
    }

    /** Begins the requests that covering a cut will need, for a caller who is still busy with an earlier one. */
    public void expect(Table table) {
        found.expect(directory(table), table);
    }

    /**
     * The cached files of a log or row store that a hand-off may take in place of its rows, the oldest first. The cut shows all of each, and each has
     * exactly the cut's columns. As in {@link #available}, a cache that fails counts as empty.
     */
    public List<Cover.Piece> movable(Table table, Source log) {
        Source home = requireHome(table);
        Map<Integer, ChunkSchema.Mapped> columns =
                ChunkSchema.of(table, log, home).columns();
        try {
            return TimeOrder.of(choose(table, log, find(table)).uses()).stream()
                    .filter(use ->
                            use.isWhole() && use.chunk().schema().columns().equals(columns))
                    .map(SourceCover.Use::piece)
                    .toList();
        } catch (StoreException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Moving rows of " + table.name() + " without its cache", e);
            return List.of();
        }
    }

    /**
     * Checks, copies or opens a cached file for a query, which can read the same rows from their own store instead.
     *
     * @param discard is given a result that comes too late
     * @throws StoreException if the work does, or if the cache's store is silent
     */
    public <T> T fetch(Supplier<T> work, Consumer<T> discard) {
        return requests.await(work, PATIENCE_FOR_FILE, discard);
    }

    /** As the other {@code fetch}, for work that has no result. */
    public void fetch(Runnable work) {
        fetch(
                () -> {
                    work.run();
                    return true;
                },
                late -> {});
    }

    /**
     * Covers all of a cut with {@linkplain Cover#files whole files}, and writes those that are missing. Callers take turns, and each
     * builds on the files of those before it, so it is cheapest to pass cuts in the order of their versions.
     *
     * @throws StoreException if rows cannot be read or do not fit the schema, or the table has no file store of its own
     */
    public Cover complete(Table table) {
        return wholeFiles.complete(table, List.of(), Rendering.Purpose.CALLER);
    }

    /**
     * As {@link #complete}, but rows that do not fit the schema are left as gaps. After a few in one lane, so is the rest of it.
     *
     * @param written durable files that a {@link CoverExtension} has written in the last seconds, under the same schema
     */
    public Cover completeButForMisfits(Table table, List<Cover.Piece> written) {
        return wholeFiles.complete(table, written, Rendering.Purpose.TOLERANT_CALLER);
    }

    /**
     * Writes what a row store has just staged under one token, so that the cut of its commit is cached already. If that fails or takes long, it is left to a renderer.
     *
     * @param table the cut that the revisions are built on, and whose columns their rows have
     * @param prefersPatch whether corrected rows go into a patch even if their files are small
     */
    public void offer(Table table, Source rows, List<StagedRows> staged, boolean prefersPatch) {
        rowSegments.offer(table, rows, staged, prefersPatch);
    }

    /** Whether even a small write to a row store should be {@linkplain #offer offered}. */
    public boolean isBusy(Source rows) {
        return rowSegments.isBusy(rows);
    }

    /** Whether even one correction should be, from format level 13 on. */
    public static boolean needsPatches(Source rows) {
        return RowSegments.isLarge(rows);
    }

    /** Brings the cache closer to a cut, merges small files, and publishes the result for all readers. */
    public Progress render(Table table) {
        return render(table, () -> FormatLevel.NEWEST);
    }

    /** @param level the catalog's, which is asked for only if a log is busy, or there is something to write */
    public Progress render(Table table, Supplier<FormatLevel> level) {
        return render(table, level, 1);
    }

    /** @param leastPositions while fewer are uncached, it only mends the files that there are */
    public synchronized Progress render(Table table, Supplier<FormatLevel> level, long leastPositions) {
        KnownChunks chunks = known(table);
        chunks.expire();
        chunks.reload();
        chunks.offer(segments(table, chunks.all()));
        Set<String> busy = busySources();
        chunks.dropMissingFiles();
        scrub(table, chunks, scrubberOfRounds);
        // Statements and hand-offs would each read their rows from the store.
        List<CachedFile> unsigned = signedFiles.unsignedAmong(table, chunks.all());
        if (!unsigned.isEmpty() && level.get().has(FormatLevel.LEVEL_13)) {
            unsigned.forEach(file -> chunks.discard(file.name()));
        }
        Rendering rendering = new Rendering(
                stores,
                table,
                chunks,
                Rendering.Purpose.RENDERER,
                () -> level.get().has(FormatLevel.LEVEL_13));
        List<SourceCover> covers = choose(table, chunks.all());
        boolean fills = uncachedIn(covers) >= leastPositions;
        covers = rendering.run(
                covers,
                cover -> fills
                        ? RenderPlan.toComplete(cover)
                        : RenderPlan.toComplete(cover)
                                .filter(job -> !job.copied().isEmpty()),
                MAX_JOBS_PER_ROUND);
        if (!busy.isEmpty() && rendering.files() > 0) {
            // A busy log's merge may take a second, for which the row store's new files should not wait.
            publish(table, chunks, covers, level);
        }
        covers = rendering.run(
                covers,
                cover -> busy.contains(cover.source().name()) && SegmentMerges.suit(table, cover.source(), level)
                        ? SegmentMerges.of(table, cover)
                        : RenderPlan.toMerge(cover.without(found.revisions().youngFiles())),
                Integer.MAX_VALUE);
        covers = tendPatches(rendering, covers, source -> true);
        publish(table, chunks, covers, level);
        signedFiles.register(table, chunks.all().size(), () -> level.get().has(FormatLevel.LEVEL_13));
        return rendering.progress(Left.of(covers));
    }

    private static long uncachedIn(List<SourceCover> covers) {
        // In doubles, since the sum may not fit a long.
        return (long) covers.stream()
                .flatMap(cover -> cover.gaps().stream())
                .mapToDouble(LaneRange::length)
                .sum();
    }

    /** Does what the {@link PatchPlan} asks for, in the sources of some names. */
    List<SourceCover> tendPatches(Rendering rendering, List<SourceCover> covers, Predicate<String> wanted) {
        List<SourceCover> filled = rendering.run(
                covers,
                cover -> wanted.test(cover.source().name())
                        ? patchPlan.toFill(
                                cover,
                                found.revisions().hasSeenPatchOf(cover.source().name()))
                        : Stream.of(),
                Integer.MAX_VALUE);
        return rendering.run(
                filled,
                cover -> wanted.test(cover.source().name()) ? PatchPlan.toMerge(cover) : Stream.of(),
                Integer.MAX_VALUE);
    }

    private static void publish(
            Table table, KnownChunks chunks, List<SourceCover> covers, Supplier<FormatLevel> level) {
        chunks.settle(table, covers, true, () -> level.get().has(FormatLevel.LEVEL_12));
    }

    /** Waits for the work in the background, so that nothing is written once the stores are closed. */
    public void awaitUpkeep() {
        wholeFiles.awaitUpkeep();
    }

    /** The chunks of the index, and the segments of the cut's heads. */
    List<Chunk> find(Table table) {
        return find(table, false);
    }

    private List<Chunk> find(Table table, boolean isForAQuery) {
        return requests.await(() -> found.forCut(directory(table), table, isForAQuery), PATIENCE_FOR_INDEX, late -> {});
    }

    List<Chunk> findIfItAnswers(Table table) {
        return findIfItAnswers(table, false);
    }

    /** @param isForAQuery whether the caller reads around a file that is gone, and minds waiting */
    List<Chunk> findIfItAnswers(Table table, boolean isForAQuery) {
        try {
            return find(table, isForAQuery);
        } catch (StoreException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Reading " + table.name() + " without its cache", e);
            return List.of();
        }
    }

    /** The segments of the cut's heads, for a writer that has these chunks already. */
    List<Chunk> segments(Table table, List<Chunk> known) {
        return found.segmentsFor(directory(table), table, known);
    }

    /** The names of the sources whose segments have been found lately. */
    Set<String> busySources() {
        return found.busySources();
    }

    /** Until a damaged file is replaced, fedcat's queries read around it, and those of other engines fail. */
    void scrub(Table table, KnownChunks chunks, Scrubber scrubber) {
        Source home = requireHome(table);
        scrubber.findDamaged(
                        chunks.all().stream().map(Chunk::file).toList(),
                        file -> stores.files(table, home).check(file.listed(), Projection.all(table, home)))
                .forEach(file -> chunks.discard(file.name()));
    }

    List<SourceCover> choose(Table table, List<Chunk> chunks) {
        return laneSources(table).map(source -> choose(table, source, chunks)).toList();
    }

    SourceCover choose(Table table, Source source, List<Chunk> chunks) {
        return SourceCover.choose(this, table, source, requireHome(table), chunks);
    }

    /** As {@link io.fedcat.stores.RowStore#differences}, but it asks the store only if the heads do not say. */
    List<Long> differences(Table table, Source rows, LaneRange range, long otherRevision) {
        return found.revisions()
                .differences(rows.name(), range, otherRevision)
                .orElseGet(() -> stores.rows(table, rows).differences(range, otherRevision));
    }

    /** Takes from some positions those for which there are whole files, and gives the files, with the patches for their holes. A cache that fails counts as empty. */
    List<Cover.Piece> takeWholeFiles(Table table, Source source, LaneRanges wanted) {
        List<Chunk> within = wanted.isEmpty()
                ? List.of()
                : findIfItAnswers(table).stream()
                        .filter(chunk -> chunk.schema().source().equals(source.name())
                                && (chunk.sieve().isPatch()
                                        || chunk.ranges().stream().allMatch(wanted::containsAll)))
                        .toList();
        SourceCover cover = choose(table, source, within);
        List<SourceCover.Use> whole =
                cover.uses().stream().filter(SourceCover.Use::isWhole).toList();
        whole.forEach(use -> wanted.take(use.ranges()));
        return SourceCover.join(List.of(SourceCover.of(source, whole, cover.patches(), List.of())))
                .pieces();
    }

    /** All the patches that hold rows as a cut shows them. A cache that fails counts as empty. */
    Patches patches(Table table, Source rows) {
        List<Chunk> all = findIfItAnswers(table).stream()
                .filter(chunk -> chunk.sieve().isPatch())
                .toList();
        List<SourceCover.Use> usable = SourceCover.sameSchema(table, rows, requireHome(table), all);
        return new Differences(this, table, rows, usable).patchesAmong(usable);
    }

    Stores stores() {
        return stores;
    }

    private KnownChunks known(Table table) {
        if (known == null) {
            known = new KnownChunks(directory(table));
        }
        return known;
    }

    CacheDirectory directory(Table table) {
        return stores.files(table, requireHome(table)).cache();
    }

    static Source requireHome(Table table) {
        return homeOf(table)
                .orElseThrow(() -> new StoreException(
                        "expected %s to have a file store of its own, beside which to keep its rows as Parquet; found none. Attach a source of kind files"
                                .formatted(table.name())));
    }

    static boolean hasLaneRows(Table table) {
        return laneSources(table)
                .anyMatch(
                        source -> !source.lanes().start().equals(source.lanes().end()));
    }

    private static Stream<Source> laneSources(Table table) {
        return table.sources().stream().filter(source -> source.kind() != SourceKind.FILES);
    }
}
