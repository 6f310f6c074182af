package io.fedcat.engines.duckdb;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Where this process's queries spill. DuckDB lets every user read what it writes, so that lies in a directory that is private. */
final class SpillDirectory {
    private static @Nullable Path parent;

    private SpillDirectory() {}

    /** DuckDB makes this directory when it first spills, and removes it when it closes. */
    static synchronized Path forOneDatabase() {
        try {
            // A cleaner of the temporary directory may have removed it.
            if (parent == null || !Files.isDirectory(parent, LinkOption.NOFOLLOW_LINKS)) {
                parent = TemporaryDirectories.create("sql");
                // A query may begin after the shutdown hook has called delete.
                TemporaryDirectories.deleteAtExit(parent);
            }
            return parent.resolve(UUID.randomUUID().toString());
        } catch (IOException e) {
            throw new QueryException("could not make a temporary directory for queries to spill to: " + e, e);
        }
    }

    /** For a process that is exiting. */
    static synchronized void delete() {
        try {
            if (parent != null) {
                Disk.deleteTree(parent);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
