package io.fedcat.engines.duckdb;

import java.util.HashSet;
import java.util.Set;

/**
 * All that a confined DuckDB may open. That cannot be changed, so it serves only queries that name exactly the same tables.
 *
 * @param tables the ids of the tables to which all of it belongs
 * @param directories those with this process's copies of the tables' files
 * @param files the files that are read where they are
 */
record Reach(Sandbox sandbox, Set<Long> tables, Set<String> directories, Set<String> files) {
    /** DuckDB resolves each path as it is confined. */
    private static final int MAX_INHERITED_FILES = 4096;

    Reach {
        tables = Set.copyOf(tables);
        directories = Set.copyOf(directories);
        files = Set.copyOf(files);
    }

    boolean isFor(Sandbox wantedSandbox, Set<Long> wantedTables) {
        return sandbox.equals(wantedSandbox) && tables.equals(wantedTables);
    }

    boolean covers(Reach needed) {
        return isFor(needed.sandbox, needed.tables)
                && directories.containsAll(needed.directories)
                && files.containsAll(needed.files);
    }

    /** With what earlier queries of the same tables needed, so that queries which skip different files come to share a DuckDB. */
    Reach and(Reach earlier) {
        return earlier.files.size() > MAX_INHERITED_FILES
                ? this
                : new Reach(sandbox, tables, union(directories, earlier.directories), union(files, earlier.files));
    }

    private static Set<String> union(Set<String> some, Set<String> more) {
        Set<String> all = new HashSet<>(some);
        all.addAll(more);
        return all;
    }
}
