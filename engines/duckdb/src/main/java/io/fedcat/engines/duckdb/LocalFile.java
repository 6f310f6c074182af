package io.fedcat.engines.duckdb;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A file as DuckDB can open it.
 *
 * @param copy null if DuckDB may open the file itself
 * @param dead the numbers of its dead rows
 */
record LocalFile(Split.OfFile split, LocalCopyCache.@Nullable Copy copy, RoaringBitmap dead) {
    LocalFile(Split.OfFile split, LocalCopyCache.@Nullable Copy copy) {
        this(split, copy, new RoaringBitmap());
    }

    LocalFile without(RoaringBitmap mask) {
        return new LocalFile(split, copy, mask);
    }

    /**
     * Empty for a file that DuckDB may not read, or whose copy has no room.
     *
     * @param atEnd is given what to run once a copy is no longer read
     */
    static Optional<LocalFile> of(TableScan scan, Split.OfFile split, FileAccess access, Consumer<Runnable> atEnd) {
        if (access.equals(FileAccess.AS_ROWS)) {
            return Optional.empty();
        }
        if (access instanceof FileAccess.Mended mended) {
            return copied(scan, split, mended.variant(), atEnd);
        }
        return new Location(split.file().path()).mayBeOpenedByName()
                ? Optional.of(new LocalFile(split, null))
                : copied(scan, split, "", atEnd);
    }

    static boolean hasCopy(TableScan scan, Split.OfFile split, FileAccess access) {
        String variant = access instanceof FileAccess.Mended mended ? mended.variant() : "";
        return LocalCopyCache.ifInUse()
                .filter(copies -> copies.hasFilled(
                        scan.table().id(),
                        variant,
                        split.file().bytes(),
                        split.file().path()))
                .isPresent();
    }

    /** As {@link #of}, but it copies a local file too. */
    static Optional<LocalFile> copied(TableScan scan, Split.OfFile split, String variant, Consumer<Runnable> atEnd) {
        return LocalCopyCache.ofThisProcess()
                .acquire(scan.table().id(), split.file(), variant)
                .map(copy -> {
                    atEnd.accept(copy::release);
                    return new LocalFile(split, copy);
                });
    }

    /** Names what a scan needs of each file of a source: its fields, and the footer, as read by a store that may read the file. */
    static Set<Object> partsFor(Stores stores, TableScan scan, Source source) {
        Set<Object> parts = new HashSet<>();
        Projection.of(scan.table(), source, scan.columns())
                .fields()
                .forEach(field -> parts.add(Integer.valueOf(field.name())));
        parts.add(stores.files(scan.table(), source));
        return parts;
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

    /** Whether {@link #prepare} has nothing to do, by a quick check of the copy. */
    boolean isReady(Set<Object> parts) {
        return copy != null && copy.sealed().areIntact(parts);
    }

    /** Checks every byte of the scan's columns in its copy, and returns whether that may have been damaged. */
    boolean mend(Stores stores, TableScan scan) {
        if (copy == null) {
            return false;
        }
        copy.sealed().clear();
        try {
            FileTime before = Files.getLastModifiedTime(copy.path());
            prepare(stores, scan, partsFor(stores, scan, scan.table().source(split.source())));
            return !before.equals(Files.getLastModifiedTime(copy.path()));
        } catch (IOException | StoreException leftToTheNextPlan) {
            return true;
        }
    }

    /** Checks the scan's columns, and fetches them if a copy lacks them. */
    void prepare(Stores stores, TableScan scan, Set<Object> parts) {
        if (copy == null) {
            scan.check(stores, split);
        } else {
            copy.fill(parts, path -> scan.copy(stores, split, path));
        }
    }
}
