package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Omissions;
import io.fedcat.stores.propose.PassingLook;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the files that a {@link RenderPlan} asks for, for one cut, on several threads. */
final class Rendering {
    /** Each job holds a file's rows in memory. */
    private static final Executor WRITERS =
            new SharedThreads("cache-writer", Math.min(8, Runtime.getRuntime().availableProcessors()));

    /** It has few threads, so that most cores stay free for the files that callers are waiting for. */
    private static final Executor MERGERS = new SharedThreads("cache-merger", 2);

    private static final long MAX_READ_AHEAD_POSITIONS = 4_096;

    /** Each misfit makes a job start again. After this many, the rest of a lane's range is left for the next round. */
    private static final int MAX_SKIPPED_MISFITS = 4;

    /** Whom the files are written for. */
    enum Purpose {
        /** A renderer writes compact files, and leaves out the rows that do not fit the schema. */
        RENDERER,
        /** A caller is waiting for every row. */
        CALLER,
        /** A caller is waiting for every row that fits the schema. */
        TOLERANT_CALLER,
        /** The files of earlier callers are being merged in the background. */
        UPKEEP
    }

    private final Stores stores;
    private final Table table;
    private final Source home;
    private final KnownChunks known;
    private final Purpose purpose;
    private final BooleanSupplier vouches;
    private final Queue<MisfitException> misfits = new ConcurrentLinkedQueue<>();
    private int files;
    private long decoded;
    private long copied;
    private boolean more;

    /** @param vouches whether to sign the files. It is asked only if there are any to write. */
    Rendering(Stores stores, Table table, KnownChunks known, Purpose purpose, BooleanSupplier vouches) {
        this.vouches = vouches;
        this.stores = stores;
        this.table = table;
        this.home = TableCache.requireHome(table);
        this.known = known;
        this.purpose = purpose;
    }

    /** Does the jobs of a plan for each source, and returns the covers with the new files in place of those that they replace. */
    List<SourceCover> run(List<SourceCover> covers, Function<SourceCover, Stream<RenderPlan.Job>> plan, int maxJobs) {
        return covers.stream().map(cover -> run(cover, plan, maxJobs)).toList();
    }

    int files() {
        return files;
    }

    TableCache.Progress progress(TableCache.Left left) {
        return new TableCache.Progress(files, decoded, copied, List.copyOf(misfits), more, left);
    }

    private SourceCover run(SourceCover cover, Function<SourceCover, Stream<RenderPlan.Job>> plan, int maxJobs) {
        Iterator<RenderPlan.Job> jobs = plan.apply(cover).iterator();
        if (!jobs.hasNext()) {
            return cover;
        }
        Source source = cover.source();
        ChunkSchema schema = ChunkSchema.of(table, source, home);
        CacheDirectory plain = stores.files(table, home).cache();
        boolean signs = vouches.getAsBoolean();
        VouchedRows vouched = new VouchedRows(stores, table, source);
        Function<RenderPlan.Job, CacheDirectory> directories =
                job -> signs ? plain.vouching(job.voucher(schema, source), vouched::bearOut) : plain;
        Set<String> damaged = ConcurrentHashMap.newKeySet();
        Executor shared = purpose == Purpose.UPKEEP ? MERGERS : WRITERS;
        List<CompletableFuture<Optional<Written>>> started = new ArrayList<>();
        AtomicBoolean failed = new AtomicBoolean();
        // The executor takes a job only when it has a thread for it, so few are started after one has failed.
        while (jobs.hasNext() && started.size() < maxJobs && !failed.get()) {
            RenderPlan.Job job = jobs.next().filledFrom(cover.patches());
            // A pool accounts for its own threads only. So a quiet table's one file is written here, and a busy table's
            // spread.
            Executor writers = jobs.hasNext() ? shared : stores.executor(shared);
            started.add(CompletableFuture.supplyAsync(() -> write(directories, source, job, damaged), writers)
                    .whenComplete((written, failure) -> failed.compareAndSet(false, failure != null)));
        }
        // Every job ends first, so that a failure of one neither leaves others running nor loses their files.
        CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> null)
                .join();
        damaged.forEach(known::discard);

        LaneRanges uncovered = LaneRanges.shownBy(source);
        List<SourceCover.Use> uses = new ArrayList<>();
        List<Chunk> patches = new ArrayList<>();
        started.stream()
                .filter(job -> !job.isCompletedExceptionally())
                .flatMap(job -> job.join().stream())
                .forEach(written -> {
                    Chunk chunk = written.job().chunkOf(written.file(), schema, source);
                    known.add(chunk);
                    files++;
                    if (chunk.sieve().isPatch()) {
                        patches.add(chunk);
                        copied += chunk.sieve().positions().size();
                        return;
                    }
                    uses.add(new SourceCover.Use(chunk, uncovered.take(chunk.ranges())));
                    long fresh = LaneRanges.positions(written.job().fresh());
                    decoded += fresh;
                    copied += chunk.positions() - fresh;
                });
        started.forEach(Futures::await);
        more |= jobs.hasNext() && !uses.isEmpty();
        for (SourceCover.Use earlier : cover.uses()) {
            List<LaneRange> left = uncovered.take(earlier.ranges());
            if (!left.isEmpty()) {
                uses.add(earlier.narrowedTo(left));
            }
        }
        patches.addAll(cover.patches().all());
        return SourceCover.of(source, uses, new Patches(patches), uncovered.toList());
    }

    private record Written(RenderPlan.Job job, CachedFile file) {}

    /** Takes the rows of a damaged file from the store instead. Empty if the job had nothing but misfits. */
    private Optional<Written> write(
            Function<RenderPlan.Job, CacheDirectory> directories,
            Source source,
            RenderPlan.Job planned,
            Set<String> damaged) {
        Projection columns = Projection.all(table, home);
        RenderPlan.Job job = planned;
        int skipped = 0;
        while (!job.copied().isEmpty() || !job.fresh().isEmpty()) {
            CacheDirectory directory = directories.apply(job);
            try {
                if (job.takesWholeFiles()) {
                    return Optional.of(new Written(job, directory.merge(table.changedAt(), columns, job.copied())));
                }
                FreshRows fresh = reader(stores, table, source, job.fresh());
                CachedFile file = purpose == Purpose.RENDERER
                        ? directory.write(table.changedAt(), columns, job.copied(), fresh)
                        : directory.writeQuickly(table.changedAt(), columns, job.copied(), fresh);
                return Optional.of(new Written(job, file));
            } catch (DamagedCacheException e) {
                damaged.add(e.fileName());
                job = job.withoutFile(e.fileName());
            } catch (MisfitException e) {
                if (purpose != Purpose.RENDERER && purpose != Purpose.TOLERANT_CALLER) {
                    throw e;
                }
                misfits.add(e);
                job = job.withoutPositions(
                        e.lane(), e.position(), ++skipped > MAX_SKIPPED_MISFITS ? Long.MAX_VALUE : e.position() + 1);
            }
        }
        return Optional.empty();
    }

    /** The store may fetch short ranges together, within a limit in bytes. All else is streamed when its turn comes. */
    static FreshRows reader(Stores stores, Table table, Source source, List<LaneRange> ranges) {
        Projection columns = stores.deadRows()
                .pastDeadMisfits(table, Projection.all(table, source))
                .showing(PassingLook.at(table, source));
        List<LaneRange> brief = ranges.stream()
                .filter(range -> range.length() <= MAX_READ_AHEAD_POSITIONS)
                .toList();
        Omissions.Watch omissions = new Omissions.Watch();
        return new FreshRows(
                ranges, stores.lanes(table, source).prefetch(brief, omissions.over(columns)), omissions::seen);
    }
}
