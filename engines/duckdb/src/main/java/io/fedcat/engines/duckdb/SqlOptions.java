package io.fedcat.engines.duckdb;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What one query may use.
 *
 * @param memoryMib beyond this, sorts, joins and groups spill to the temporary directory
 * @param mostListedFiles how many files of a source DuckDB may read by itself, at some kilobytes each. The others pass
 *     through Java, which is slower and keeps nothing.
 */
public record SqlOptions(int threads, long memoryMib, long mostListedFiles) {
    /** A thread holds a row group of each column that it reads. */
    private static final long MIB_PER_THREAD = 256;

    private static final long MIN_MIB = 1024;
    private static final int USUAL_THREADS = 8;

    /** At 8 kB each, they add an eighth to the memory. */
    private static final long LISTED_FILES_PER_MIB = 16;

    public SqlOptions(int threads, long memoryMib) {
        this(threads, memoryMib, memoryMib * LISTED_FILES_PER_MIB);
    }

    public SqlOptions {
        if (threads < 1 || memoryMib < 1) {
            throw new IllegalArgumentException(
                    "Expected at least one thread and 1 MiB; found %d and %d".formatted(threads, memoryMib));
        }
    }

    /** A thread for each core that this process may use. DuckDB itself would count those that it may not. */
    public static SqlOptions forThisMachine() {
        return forThreads(Runtime.getRuntime().availableProcessors());
    }

    /**
     * For one of so many queries that may run at once. A query that runs alone should have all the cores. So beyond eight threads it gets more as
     * far as half the machine's memory allows, at half the usual memory for each.
     */
    public static SqlOptions forOneOf(int queries) {
        long machineMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return forOneOf(queries, Runtime.getRuntime().availableProcessors(), machineMib);
    }

    static SqlOptions forOneOf(int queries, int cores, long machineMib) {
        SqlOptions usual = forThreads(Math.min(cores, USUAL_THREADS));
        long affordable = machineMib / 2 / queries / (MIB_PER_THREAD / 2);
        int threads = (int) Math.min(cores, Math.max(usual.threads(), affordable));
        return new SqlOptions(threads, Math.max(usual.memoryMib(), threads * MIB_PER_THREAD / 2));
    }

    public static SqlOptions forThreads(int threads) {
        return new SqlOptions(threads, Math.max(MIN_MIB, threads * MIB_PER_THREAD));
    }
}
