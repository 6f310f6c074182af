package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.toSet;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.Cover;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one table for a {@link Prefetcher}, from its second query until a minute after its last. It fetches only files that are new. */
final class Follower {
    private static final System.Logger LOG = System.getLogger(Follower.class.getName());
    private static final Duration INTEREST = Duration.ofMinutes(1);
    /** After this long without a query, it looks only now and then. */
    private static final Duration HURRY = Duration.ofSeconds(5);

    private static final long LEAST_PAUSE_MS = 8;
    private static final long MOST_PAUSE_MS = 1000;
    private static final int MAX_FILES = 16_384;

    /** A hand-off's files take long, and the newest rows must not wait behind them. */
    private static final int MAX_ROUNDS_AT_ONCE = 8;

    private final Stores stores;
    private final Table first;
    private final Map<Integer, Long> columnsReadAt = new ConcurrentHashMap<>();
    private final AtomicBoolean started = new AtomicBoolean();
    private volatile long queriedAt;
    private volatile boolean failed;

    /** Only its own thread uses these. */
    private final Map<String, FollowedFiles> stored = new HashMap<>();

    private final Set<String> replaced = new HashSet<>();
    private final Queue<CompletableFuture<?>> fetching = new ConcurrentLinkedQueue<>();
    private @Nullable Set<String> cached;
    private CompletableFuture<?> keeping = CompletableFuture.completedFuture(true);
    private long changedAt = -1;

    Follower(Stores stores, TableScan scan) {
        this.stores = stores;
        this.first = scan.table();
        note(scan);
    }

    void noteAgain(TableScan scan, CutSource newest) {
        note(scan);
        if (!started.getAndSet(true)) {
            Threads.named("prefetch").newThread(() -> follow(newest)).start();
        }
    }

    boolean hasEnded() {
        return failed || isOlder(queriedAt, INTEREST);
    }

    private void note(TableScan scan) {
        long now = System.nanoTime();
        queriedAt = now;
        scan.columns().forEach(column -> columnsReadAt.put(column.id(), now));
    }

    private void follow(CutSource newest) {
        try {
            for (long pauseMs = LEAST_PAUSE_MS; !hasEnded(); ) {
                Thread.sleep(isOlder(queriedAt, HURRY) ? MOST_PAUSE_MS : pauseMs);
                long began = System.nanoTime();
                fetching.removeIf(CompletableFuture::isDone);
                boolean changed = fetching.size() < MAX_ROUNDS_AT_ONCE && round(newest);
                // On a machine that is overloaded, it must not add to the load.
                pauseMs = changed
                        ? Math.max(
                                LEAST_PAUSE_MS,
                                Duration.ofNanos(System.nanoTime() - began).toMillis())
                        : Math.min(MOST_PAUSE_MS, pauseMs + pauseMs / 8);
            }
        } catch (RuntimeException | InterruptedException e) {
            // Whatever it is, a query will meet it too, and report it.
            LOG.log(System.Logger.Level.DEBUG, () -> "No longer prefetching " + first.name(), e);
        } finally {
            failed = true;
        }
    }

    private boolean round(CutSource newest) {
        try (HeldCut held = newest.take(List.of(first.name()))) {
            Table table = held.cut().table(first.name());
            if (table.changedAt() == changedAt) {
                return false;
            }
            changedAt = table.changedAt();
            TableScan scan = TableScan.of(table)
                    .select(table.schema().columns().stream()
                            .filter(column -> columnsReadAt.containsKey(column.id())
                                    && !isOlder(columnsReadAt.getOrDefault(column.id(), 0L), INTEREST))
                            .toList());
            fetchCached(scan);
            table.sources().stream()
                    .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                    .forEach(source -> fetchStored(scan, source));
            return true;
        }
    }

    private void fetchCached(TableScan scan) {
        Cover cover = stores.cache(scan.table()).signed().forAPrefetcher(scan.table());
        CachedFiles.forgetReplaced(scan.table(), cover);
        Set<String> before = cached;
        cached = cover.pieces().stream().map(piece -> piece.file().path()).collect(toSet());
        List<Split> fresh = scan.laneSplitsThroughCache(stores, cover).stream()
                .filter(split -> before != null
                        && split instanceof Split.OfCache piece
                        && !before.contains(piece.file().path()))
                .toList();
        if (!fresh.isEmpty()) {
            inBackground(atEnd -> CachedFiles.among(fresh, MAX_FILES, stores, scan, atEnd));
        }
        if (keeping.isDone()) {
            keeping = Threads.start(() -> {
                new RecentRows(stores, scan.table(), cover).keep(scan);
                return true;
            });
        }
    }

    private void fetchStored(TableScan scan, Source source) {
        stored.computeIfAbsent(source.name(), name -> new FollowedFiles())
                .advance(stores, scan.table(), source)
                .filter(change -> !change.came().isEmpty() || !change.went().isEmpty())
                .ifPresent(change -> fetchStored(scan, source, change));
    }

    private void fetchStored(TableScan scan, Source source, FollowedFiles.Change change) {
        List<Split.OfFile> fresh = change.came().stream()
                .limit(MAX_FILES)
                .map(file -> new Split.OfFile(source.name(), file))
                .toList();
        replaced.addAll(change.went());
        if (!replaced.isEmpty()) {
            LocalCopyCache copies = LocalCopyCache.ofThisProcess();
            copies.forget(scan.table().id(), "", replaced::contains);
            replaced.retainAll(copies.pathsByTable().getOrDefault(scan.table().id(), Set.of()));
        }
        inBackground(atEnd -> new ListedFiles(
                        scan,
                        source,
                        ListedFiles.localFiles(fresh, stores, scan, source, atEnd).stream()
                                .filter(file -> file.copy() != null)
                                .toList(),
                        false)
                .check(stores, () -> false));
    }

    /** A failure is left to the query that needs the file. */
    private void inBackground(Consumer<Consumer<Runnable>> fetch) {
        fetching.add(Threads.start(() -> {
            Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
            try {
                fetch.accept(releases::add);
                return true;
            } finally {
                releases.forEach(Runnable::run);
            }
        }));
    }

    private static boolean isOlder(long nanoTime, Duration age) {
        return System.nanoTime() - nanoTime > age.toNanos();
    }
}
