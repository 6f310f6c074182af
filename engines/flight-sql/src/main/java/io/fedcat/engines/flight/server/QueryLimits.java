package io.fedcat.engines.flight.server;

import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.link.ThreadShare;
import java.time.Duration;

/**
 * What a server lets its queries use.
 *
 * @param maxQueries how many run at once. With security, one principal gets half of these.
 * @param perQuery the threads and the memory of each
 * @param maxSpillMib how much each may write to the temporary directory
 * @param timeout how long each may take, from its arrival until its client has been sent the last row
 */
public record QueryLimits(int maxQueries, SqlOptions perQuery, long maxSpillMib, Duration timeout) {
    /** Each has a socket that waits to be accepted, and a thread. */
    private static final int MAX_CALLS_OF_A_RUNNER = 16;

    int callsOfARunner() {
        return Math.min(maxQueries, MAX_CALLS_OF_A_RUNNER);
    }

    ThreadShare threadShare() {
        return ThreadShare.of(perQuery, maxQueries, Runtime.getRuntime().availableProcessors());
    }
}
