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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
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

    private static final class Watched {
        private final TableName name;
        private long lookedAt = System.nanoTime();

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
        tables.computeIfAbsent(table.id(), id -> new Watched(table.name()));
    }

    private void run(Supplier<Duration> ofCatalog, CutSource newest) {
        while (true) {
            Duration retention = ofCatalog.get();
            Duration patience = retention.dividedBy(2);
            LocalCopyCache.ifInUse()
                    .ifPresent(copies -> tables.forEach((id, table) -> look(copies, id, table, newest, patience)));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(
                    Math.max(LEAST_PAUSE_MS, retention.toMillis() / LOOKS_PER_RETENTION)));
        }
    }

    private void look(LocalCopyCache copies, long id, Watched watched, CutSource newest, Duration patience) {
        long began = System.nanoTime();
        // These were copied under earlier cuts than the next.
        Set<String> gone = copies.pathsOf(id);
        if (!gone.isEmpty()) {
            try (HeldCut held = newest.take(List.of(watched.name))) {
                Table table = held.cut().table(watched.name);
                if (table.id() == id) {
                    forEachFile(table, gone::remove);
                }
            } catch (RuntimeException e) {
                LOG.log(System.Logger.Level.DEBUG, () -> "Could not list the files of " + watched.name, e);
                if (System.nanoTime() - watched.lookedAt < patience.toNanos()) {
                    return;
                }
            }
            copies.deleteCopiesOf(id, gone);
        }
        watched.lookedAt = began;
    }

    private void forEachFile(Table table, Consumer<String> path) {
        stores.cache(table)
                .signed()
                .available(table, any -> true, file -> CachedFiles.hasCopy(table, file))
                .pieces()
                .forEach(piece -> path.accept(piece.file().path()));
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.FILES) {
                try (Stream<Split> splits =
                        TableScan.of(table).select(List.of()).fileSplitsThroughCache(stores, source)) {
                    splits.map(Split.OfFile.class::cast)
                            .forEach(split -> path.accept(split.file().path()));
                }
            }
        }
    }
}
