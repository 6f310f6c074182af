package io.fedcat.workers.pool;

import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.Stores;
import io.fedcat.workers.inspect.Backlog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One log of a pool's table, and what its watch alone tells of its health. An inspector of many tables comes too seldom for that. */
final class WatchedLog implements AutoCloseable {
    /** The pool learns of publishes a little late, so a shorter lag proves nothing. */
    private static final Duration LEAST_LAG = Duration.ofSeconds(4);

    private final String name;
    private final String location;
    private final LogWatch watch;
    private LaneBounds published;
    private @Nullable Backlog backlog;
    private long lagMs;
    private long unpublished;
    private boolean outOfReach;

    WatchedLog(Stores stores, Table table, Source log, LogWatch.Listener listener) {
        this.name = log.name();
        this.location = log.location();
        this.published = log.lanes();
        this.watch = stores.watches().watch(table, log, listener);
    }

    String name() {
        return name;
    }

    boolean isOf(Source log) {
        return log.name().equals(name) && log.location().equals(location);
    }

    void see(Source log, long version) {
        published = log.lanes();
        watch.published(published, version);
    }

    /** @param troubled whether the watch has told of a change since the last look */
    void look(boolean troubled) {
        Optional<LaneVector> ends = watch.ends();
        outOfReach = ends.isEmpty() && (outOfReach || troubled);
        unpublished = ends.map(seen -> Backlog.distance(published.end(), seen)).orElse(0L);
        backlog = unpublished == 0 ? null : backlog == null ? new Backlog() : backlog;
        lagMs = backlog == null
                ? 0
                : backlog.lagMs(published.end(), ends.orElseThrow(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    boolean isOutOfReach() {
        return outOfReach;
    }

    boolean isBehind() {
        return lagMs > LEAST_LAG.toMillis();
    }

    /** What was found of any source, with this log's lag if that is longer. */
    SourceHealth correct(SourceHealth found) {
        return found.name().equals(name) && isBehind() && lagMs > found.publishLagMs()
                ? new SourceHealth(name, found.kind(), found.rows(), unpublished, lagMs, found.overdueMs())
                : found;
    }

    @Override
    public void close() {
        watch.close();
    }
}
