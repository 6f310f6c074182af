package io.fedcat.stores.core.cache;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that a reader may use for a cut: those of the newest index, and the segments of its heads. While a log has segments, they
 * hold what is new, so the index is read in the background and a cut costs one request at most. It is safe for any thread.
 */
final class FoundChunks {
    private static final System.Logger LOG = System.getLogger(FoundChunks.class.getName());

    private static final Duration REFRESH_AFTER = Duration.ofMillis(500);
    private static final Duration USABLE_FOR = Duration.ofSeconds(5);

    /** A replaced file stays for longer. */
    private static final Duration USABLE_BY_QUERIES_FOR = Duration.ofMinutes(1);

    private static final long FEW_RECORDS = 4_096;

    private record Listed(Index index, long atNanos) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - atNanos >= age.toNanos();
        }
    }

    private final Executor threads;
    private final FoundSegments segments;
    private final FoundRevisions revisions;
    private final HeadRequests heads;
    private final AtomicReference<@Nullable Table> expected = new AtomicReference<>();
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private volatile Listed newest = new Listed(Index.NONE, System.nanoTime() - USABLE_BY_QUERIES_FOR.toNanos());

    FoundChunks(Executor threads) {
        this.threads = threads;
        this.heads = new HeadRequests(threads);
        this.segments = new FoundSegments(threads, heads);
        this.revisions = new FoundRevisions(heads);
    }

    /** Begins to fetch the new heads of a cut, and returns at once. */
    void expect(CacheDirectory directory, Table table) {
        if (segments.knowsNoBlock() && revisions.busySources().isEmpty()) {
            expected.set(null);
            return;
        }
        Table earlier =
                expected.getAndUpdate(last -> last == null || last.changedAt() < table.changedAt() ? table : last);
        if (earlier != null && earlier.changedAt() < table.changedAt()) {
            Stream.concat(segments.headsBetween(earlier, table), revisions.headsBetween(earlier, table))
                    .forEach(name -> heads.begin(directory, name));
        }
    }

    /** @param isForAQuery whether the caller reads around a file that is gone, and minds waiting */
    List<Chunk> forCut(CacheDirectory directory, Table table, boolean isForAQuery) {
        expect(directory, table);
        Listed listed = newest;
        boolean isBusy = !segments.follow(directory, table).isEmpty();
        boolean suffices = !isBusy && isForAQuery && directory.isRemote() && suffices(listed, table);
        if (!suffices && (!isBusy || listed.isOlderThan(USABLE_FOR))) {
            listed = refresh(directory);
        } else if (listed.isOlderThan(suffices ? USABLE_FOR : REFRESH_AFTER) && refreshing.compareAndSet(false, true)) {
            threads.execute(() -> refreshInBackground(directory));
        }
        Map<String, Chunk> all = new HashMap<>();
        List<Chunk> indexed = listed.index.chunks();
        search(directory, table, indexed)
                .forEach(segment -> all.put(segment.file().path(), segment));
        if (all.isEmpty()) {
            return indexed;
        }
        indexed.forEach(chunk -> all.put(chunk.file().path(), chunk));
        return List.copyOf(all.values());
    }

    /** Only the segments, for a renderer that has these chunks from the index. */
    List<Chunk> segmentsFor(CacheDirectory directory, Table table, List<Chunk> indexed) {
        segments.follow(directory, table);
        return search(directory, table, indexed);
    }

    Set<String> busySources() {
        return Stream.concat(segments.logs().stream(), revisions.busySources().stream())
                .collect(Collectors.toSet());
    }

    FoundRevisions revisions() {
        return revisions;
    }

    private List<Chunk> search(CacheDirectory directory, Table table, List<Chunk> indexed) {
        return Stream.concat(
                        segments.search(directory, table, indexed).stream(),
                        revisions.follow(directory, table, indexed).stream())
                .toList();
    }

    /** Whether the records that an index lacks are quicker to read from their logs than a newer one is to find. */
    private static boolean suffices(Listed listed, Table table) {
        if (listed.isOlderThan(USABLE_BY_QUERIES_FOR)) {
            return false;
        }
        long lacking = 0;
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.ROWS
                    && !source.lanes().start().equals(source.lanes().end())) {
                return false;
            }
            if (source.kind() == SourceKind.LOG) {
                lacking += FoundSegments.beyond(listed.index.chunks(), source);
            }
        }
        return lacking <= FEW_RECORDS;
    }

    private Listed refresh(CacheDirectory directory) {
        long began = System.nanoTime();
        Listed listed = new Listed(Index.newest(directory, newest.index), began);
        newest = listed;
        return listed;
    }

    private void refreshInBackground(CacheDirectory directory) {
        try {
            refresh(directory);
        } catch (RuntimeException forALaterCallerToMeet) {
            LOG.log(System.Logger.Level.DEBUG, "Could not read the cache's index", forALaterCallerToMeet);
        } finally {
            refreshing.set(false);
        }
    }
}
