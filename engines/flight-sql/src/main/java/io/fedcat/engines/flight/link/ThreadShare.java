package io.fedcat.engines.flight.link;

import io.fedcat.engines.duckdb.SqlOptions;

/**
 * The threads of a query that begins while the server is crowded. If each had a thread for every core, they would gain nothing, and would
 * starve whatever else runs on the machine, such as the workers on which their own freshness depends.
 *
 * @param options those of such a query. There are only these and the usual ones, since changing them takes time.
 * @param fromQueries how many running queries, this one included, make a crowd
 */
public record ThreadShare(SqlOptions options, int fromQueries) {
    private static final int LEAST_THREADS = 4;

    /** A full server gets three threads for two cores, since a query also waits. A crowd's threads fill three quarters of the cores. */
    public static ThreadShare of(SqlOptions usual, int maxQueries, int cores) {
        int threads = Math.min(usual.threads(), Math.max(LEAST_THREADS, cores * 3 / 2 / maxQueries));
        return new ThreadShare(new SqlOptions(threads, usual.memoryMib(), usual.mostListedFiles()), Math.max(2, (int)
                Math.ceil(cores * 0.75 / threads)));
    }
}
