package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Decides when a process's writes to a table's row stores go into the cache, which must never hold them up for long. It is safe for any thread. */
final class RowSegments {
    private static final System.Logger LOG = System.getLogger(RowSegments.class.getName());

    private static final Duration REST = Duration.ofSeconds(10);

    /** A store that grows so fast gets a head for small writes too, since one write without it sends every reader to the store. */
    private static final double BUSY_ROWS_A_SECOND = 500;

    private static final long LEAST_BUSY_ROWS = 256;

    private record Size(double positions, long atNanos, boolean busy) {}

    private final TableCache cache;
    private final CacheRequests requests = new CacheRequests(TableCache.UPKEEP);
    private final Map<String, Size> sizes = new ConcurrentHashMap<>();
    private volatile long failedAtNanos = System.nanoTime() - REST.toNanos();

    RowSegments(TableCache cache) {
        this.cache = cache;
    }

    /** Whether it may have files that are too large to copy for a correction. */
    static boolean isLarge(Source rows) {
        return IntStream.range(0, rows.lanes().count())
                        .mapToDouble(lane -> LaneRange.shownBy(rows, lane).length())
                        .sum()
                > RevisionWriter.ALWAYS_COPIED;
    }

    /** It goes by the cuts of this process's earlier writes, and so costs no request. */
    boolean isBusy(Source rows) {
        double positions =
                Arrays.stream(rows.lanes().end().toArray()).asDoubleStream().sum();
        return sizes.merge(rows.name(), new Size(positions, System.nanoTime(), false), (before, now) -> {
                    double seconds = (now.atNanos - before.atNanos) / 1e9;
                    boolean grew =
                            now.positions - before.positions >= Math.max(LEAST_BUSY_ROWS, BUSY_ROWS_A_SECOND * seconds);
                    return seconds < 1 ? before : new Size(now.positions, now.atNanos, grew);
                })
                .busy;
    }

    void offer(Table table, Source rows, List<StagedRows> staged, boolean prefersPatch) {
        if (System.nanoTime() - failedAtNanos < REST.toNanos()) {
            return;
        }
        Effort effort = new Effort();
        try {
            requests.await(
                    () -> effort.doing(() -> {
                        new RevisionWriter(cache, table, rows, staged).write(prefersPatch, effort);
                        return true;
                    }),
                    Effort.LOOK_EVERY,
                    late -> {},
                    effort::isWorthWaitingFor);
        } catch (RuntimeException forARendererToMakeUp) {
            failedAtNanos = System.nanoTime();
            LOG.log(
                    System.Logger.Level.DEBUG,
                    () -> "Writing to " + table.name() + " without its cache",
                    forARendererToMakeUp);
        }
    }
}
