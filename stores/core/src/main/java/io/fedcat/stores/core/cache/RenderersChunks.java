package io.fedcat.stores.core.cache;

import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The signed files of the last few indexes. The newest may be a front's, which has its own files in place of these. It is safe for
 * any number of threads.
 */
final class RenderersChunks {
    private static final System.Logger LOG = System.getLogger(RenderersChunks.class.getName());

    /** A front writes an index every few seconds at most, and a renderer then another. */
    private static final int INDEXES_TRIED = 4;

    private static final Duration REFRESH_AFTER = Duration.ofSeconds(2);

    /** A replaced file stays for longer. */
    private static final Duration USABLE_FOR = Duration.ofMinutes(1);

    private static final StoreThreads READERS = new StoreThreads("cache-indexes", 16);

    private record Listed(List<Index> indexes, List<Chunk> signed, long atNanos) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - atNanos >= age.toNanos();
        }
    }

    private final Executor threads;
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private volatile Listed last = new Listed(List.of(), List.of(), System.nanoTime() - USABLE_FOR.toNanos());

    RenderersChunks(Executor threads) {
        this.threads = threads;
    }

    /** Those that were found lately. It waits for nothing. */
    List<Chunk> lately(CacheDirectory directory) {
        Listed listed = last;
        if (listed.isOlderThan(REFRESH_AFTER) && refreshing.compareAndSet(false, true)) {
            threads.execute(() -> {
                try {
                    now(directory);
                } catch (RuntimeException forALaterCallerToMeet) {
                    LOG.log(System.Logger.Level.DEBUG, "Could not read the cache's indexes", forALaterCallerToMeet);
                } finally {
                    refreshing.set(false);
                }
            });
        }
        return listed.isOlderThan(USABLE_FOR) ? List.of() : listed.signed;
    }

    List<Chunk> now(CacheDirectory directory) {
        long began = System.nanoTime();
        List<Index> known = last.indexes;
        List<Index> indexes = READERS.map(
                directory.listIndexes().stream().limit(INDEXES_TRIED).toList(),
                name -> known.stream()
                        .filter(index -> index.name().equals(name))
                        .findAny()
                        .or(() -> Index.read(directory, name, known.isEmpty() ? Index.NONE : known.get(0)))
                        .orElse(Index.NONE));
        List<Chunk> signed = indexes.stream()
                .flatMap(index -> index.chunks().stream())
                .filter(chunk -> directory.isNamedAsSigned(chunk.file()))
                .distinct()
                .toList();
        last = new Listed(indexes, signed, began);
        return signed;
    }
}
