package io.fedcat.engines.duckdb;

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

    public static SqlOptions forThreads(int threads) {
        return new SqlOptions(threads, Math.max(MIN_MIB, threads * MIB_PER_THREAD));
    }
}
