package io.fedcat.workers.pool;

import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Listener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a pool works on.
 *
 * @param name who the pool is, in claims and history. A random suffix is added, because no two processes may share a name.
 * @param tables a table is taken if any of these patterns matches it
 * @param claimTtl how long the tables of a pool that died or froze go without workers
 * @param inbox holds a directory of corrections for each table with one row store, or null for no correctors
 */
public record PoolOptions(
        String name,
        List<TablePattern> tables,
        Duration claimTtl,
        @Nullable Path inbox,
        Listener listener) {
    private static final Duration TIME_TO_START = Duration.ofSeconds(5);

    public PoolOptions {
        tables = List.copyOf(tables);
    }

    /** For all tables, with claims of ten seconds, no correctors, and events logged. */
    public static PoolOptions of(String name) {
        return new PoolOptions(
                name, List.of(TablePattern.ALL), WorkerContext.DEFAULT_CLAIM_TTL, null, Listener.logging());
    }

    /** The lifetime of the claims that new events wait for. A successor needs the rest to notice, and to join the log. */
    static Duration leavingTimeToStart(Duration claimTtl) {
        return claimTtl.compareTo(TIME_TO_START.multipliedBy(2)) < 0
                ? Collections.min(List.of(claimTtl, TIME_TO_START))
                : claimTtl.minus(TIME_TO_START);
    }

    public PoolOptions withTables(TablePattern... patterns) {
        return new PoolOptions(name, List.of(patterns), claimTtl, inbox, listener);
    }
}
