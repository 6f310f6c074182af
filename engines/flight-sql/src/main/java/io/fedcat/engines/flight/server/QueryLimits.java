package io.fedcat.engines.flight.server;

import com.sun.management.OperatingSystemMXBean;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.link.ThreadShare;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * What a server lets its queries use.
 *
 * @param maxQueries how many long ones and statements run at once. With security, one principal gets half of these.
 * @param perQuery the threads and the memory of each
 * @param memoryMib of all runners together
 * @param maxSpillMib how much each may write to the temporary directory
 * @param timeout how long each may take, from its arrival until its client has been sent the last row
 */
public record QueryLimits(int maxQueries, SqlOptions perQuery, long memoryMib, long maxSpillMib, Duration timeout) {
    static final int MOST_QUICK_SLOTS = 64;

    /** Each has a socket that waits to be accepted, and a thread. */
    private static final int CALLS_OF_A_RUNNER = 16;

    private static final long SPARES_MIB = 512;
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    /** With all the memory that the long queries may take, as far as three quarters of the machine's allow. */
    public QueryLimits(int maxQueries, SqlOptions perQuery, long maxSpillMib, Duration timeout) {
        this(maxQueries, perQuery, usualMemoryMib(maxQueries, perQuery), maxSpillMib, timeout);
    }

    /** What one query and the spare runners may take. */
    public static long leastMemoryMib(SqlOptions perQuery) {
        return perQuery.memoryMib() + RunnerCommand.OVERHEAD_MIB + SPARES_MIB;
    }

    private static long usualMemoryMib(int maxQueries, SqlOptions perQuery) {
        long machineMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long ofAll = maxQueries * (perQuery.memoryMib() + RunnerCommand.OVERHEAD_MIB) + SPARES_MIB;
        return Math.max(leastMemoryMib(perQuery), Math.min(ofAll, machineMib * 3 / 4));
    }

    /** How many calls run at once in their first second. There are more than cores, since they also wait for stores. */
    int quickSlots() {
        return Math.min(MOST_QUICK_SLOTS, 4 * Math.max(2, Runtime.getRuntime().availableProcessors()));
    }

    int callsOfARunner() {
        return CALLS_OF_A_RUNNER;
    }

    /** For a slot. */
    Duration maxWait() {
        return Collections.min(List.of(timeout, MAX_WAIT));
    }

    ThreadShare threadShare() {
        return ThreadShare.of(perQuery, maxQueries, Runtime.getRuntime().availableProcessors());
    }
}
