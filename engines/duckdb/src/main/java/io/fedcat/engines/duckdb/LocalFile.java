package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.Location;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.StoreException;
import java.nio.file.Files;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file as DuckDB can open it.
 *
 * @param copy null if DuckDB may open the file itself
 */
record LocalFile(Split.OfFile split, LocalCopyCache.@Nullable Copy copy) {
    /** Empty for a file that DuckDB may not read, or whose copy has no room. A copy stays until the database is closed. */
    static Optional<LocalFile> of(Split.OfFile split, FileAccess access, Database database) {
        if (access.equals(FileAccess.AS_ROWS)) {
            return Optional.empty();
        }
        if (access instanceof FileAccess.Mended mended) {
            return copied(split, mended.variant(), database);
        }
        return new Location(split.file().path()).mayBeOpenedByName()
                ? Optional.of(new LocalFile(split, null))
                : copied(split, database);
    }

    /** As {@link #of}, but it copies a local file too, which must be one of fedcat's own. */
    static Optional<LocalFile> copied(Split.OfFile split, Database database) {
        return copied(split, "", database);
    }

    private static Optional<LocalFile> copied(Split.OfFile split, String variant, Database database) {
        return LocalCopyCache.ofThisProcess().acquire(split.file(), variant).map(copy -> {
            database.afterClose(copy::release);
            return new LocalFile(split, copy);
        });
    }

    String path() {
        return copy == null ? split.file().path() : copy.path().toString();
    }

    /** Checks the scan's columns after DuckDB has read them. A file that has been deleted meanwhile cannot be checked. */
    void checkAgain(Stores stores, TableScan scan) {
        if (copy == null) {
            try {
                scan.check(stores, split);
            } catch (StoreException e) {
                if (Files.exists(new Location(path()).path())) {
                    throw e;
                }
            }
        }
    }

    /** Checks the scan's columns, and fetches them if a copy lacks them. DuckDB checks no checksum by itself. */
    void prepare(Stores stores, TableScan scan) {
        if (copy == null) {
            scan.check(stores, split);
        } else {
            copy.fill(path -> scan.copy(stores, split, path));
        }
    }
}
