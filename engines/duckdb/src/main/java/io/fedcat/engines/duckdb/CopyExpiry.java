package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.TableCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Deletes a server's local copies of the files that their tables no longer have. A purge waits for the retention after it has replaced a file,
 * and this looks several times within that. The copies of a table that it cannot look at, such as a dropped one, go after half of it.
 */
public final class CopyExpiry {
    private static final System.Logger LOG = System.getLogger(CopyExpiry.class.getName());
    private static final int LOOKS_PER_RETENTION = 8;
    private static final long LEAST_PAUSE_MS = 100;

    /** So few are fetched again for less than it costs to watch their table. */
    private static final int FEW_COPIES = 16;

    private static final Duration LEAST_UNREAD = Duration.ofMinutes(5);

    private static final class Watched {
        private final TableName name;
        private final Map<String, FollowedFiles> stores = new HashMap<>();

        /** By source, the copies of files that it had at the last look. */
        private final Map<String, Set<String>> present = new HashMap<>();

        private long lookedAt = System.nanoTime();
        private volatile long queriedAt = lookedAt;

        Watched(TableName name) {
            this.name = name;
        }
    }

    private final Stores stores;
    private final Map<Long, Watched> tables = new ConcurrentHashMap<>();
    private final AtomicBoolean started = new AtomicBoolean();

    public CopyExpiry(Stores stores) {
        this.stores = stores;
    }

    /** @param newest gives the cuts of all the tables that this process reads */
    public void startOnce(Supplier<Duration> retention, CutSource newest) {
        if (!started.getAndSet(true)) {
            Threads.named("expire-copies")
                    .newThread(() -> run(retention, newest))
                    .start();
        }
    }

    /** Call it before a table's files are copied. */
    public void note(Table table) {
        tables.computeIfAbsent(table.id(), id -> new Watched(table.name())).queriedAt = System.nanoTime();
    }

    private void run(Supplier<Duration> ofCatalog, CutSource newest) {
        while (true) {
            Duration retention = ofCatalog.get();
            Duration patience = retention.dividedBy(2);
            LocalCopyCache.ifInUse().ifPresent(copies -> {
                // These were copied under earlier cuts than the next.
                Map<Long, Set<String>> paths = copies.pathsByTable();
                tables.forEach((id, table) ->
                        look(copies, id, table, paths.getOrDefault(id, new HashSet<>()), newest, patience));
            });
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(
                    Math.max(LEAST_PAUSE_MS, retention.toMillis() / LOOKS_PER_RETENTION)));
        }
    }

    /** @param gone the paths of its copies, from which those that may stay are taken */
    private void look(
            LocalCopyCache copies, long id, Watched watched, Set<String> gone, CutSource newest, Duration patience) {
        long began = System.nanoTime();
        if (gone.size() <= FEW_COPIES && began - watched.queriedAt > LEAST_UNREAD.toNanos()) {
            watched.stores.clear();
            watched.present.clear();
        } else if (!gone.isEmpty()) {
            try (HeldCut held = newest.take(List.of(watched.name))) {
                Table table = held.cut().table(watched.name);
                if (table.id() == id) {
                    takePresent(table, watched, gone);
                }
            } catch (RuntimeException e) {
                LOG.log(System.Logger.Level.DEBUG, () -> "Could not list the files of " + watched.name, e);
                if (System.nanoTime() - watched.lookedAt < patience.toNanos()) {
                    return;
                }
            }
        }
        if (!gone.isEmpty()) {
            copies.deleteCopiesOf(id, gone);
        }
        watched.lookedAt = began;
    }

    /** It lists a store only for copies that it has not seen before, and that no change since the last look explains. */
    private void takePresent(Table table, Watched watched, Set<String> paths) {
        Set<String> unexplained = new HashSet<>(paths);
        TableCache.homeOf(table).ifPresent(home -> {
            String cache = stores.files(table, home).cache().pathOf("");
            if (unexplained.removeIf(path -> path.startsWith(cache))) {
                stores.cache(table)
                        .signed()
                        .available(table, any -> true, file -> CachedFiles.hasCopy(table, file))
                        .pieces()
                        .forEach(piece -> paths.remove(piece.file().path()));
            }
        });
        List<Source> sources = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .toList();
        Map<String, Set<String>> before = new HashMap<>(watched.present);
        Map<String, Set<String>> present = new HashMap<>();
        watched.present.clear();
        for (Source source : sources) {
            Set<String> own = new HashSet<>();
            watched.stores
                    .computeIfAbsent(source.name(), name -> new FollowedFiles())
                    .advance(stores, table, source)
                    .ifPresent(change -> {
                        own.addAll(before.getOrDefault(source.name(), Set.of()));
                        change.came().forEach(file -> own.add(file.path()));
                        own.removeAll(change.went());
                        unexplained.removeAll(change.went());
                    });
            own.retainAll(paths);
            unexplained.removeAll(own);
            present.put(source.name(), own);
        }
        for (Source source : sources) {
            Set<String> own = present.getOrDefault(source.name(), new HashSet<>());
            if (!unexplained.isEmpty()) {
                try (Stream<Split> splits =
                        TableScan.of(table).select(List.of()).fileSplitsThroughCache(stores, source)) {
                    splits.takeWhile(any -> !unexplained.isEmpty())
                            .map(split -> ((Split.OfFile) split).file().path())
                            .filter(unexplained::remove)
                            .forEach(own::add);
                }
            }
            paths.removeAll(own);
        }
        watched.present.putAll(present);
    }
}
