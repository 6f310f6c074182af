package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.FileField;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;

/**
 * Reads what a writer has just stored, before any commit can name it. A FileIO may take a reply that ends early for a shorter
 * file, and Iceberg builds new metadata from what it has downloaded, so a write that returned is not yet one that can be read.
 */
public record ReadBack(FileIO io, Layout layout) {
    private static final StoreThreads READERS = new StoreThreads("read-back", 4);

    public void dataFiles(List<DataFile> files, Projection columns) {
        READERS.forEach(files, file -> dataFile(file, columns));
    }

    public void dataFile(DataFile file, Projection columns) {
        CheckedFile.check(io.newInputFile(file.location()), FileField.of(columns));
    }

    public void manifest(Manifest manifest) {
        manifest(Listing.loose(io, layout.resolveManifest(manifest.path()), manifest.rows()));
    }

    /**
     * @param base the manifests of the snapshot that it was built on, which need not be read again
     * @param addedRows how many rows it must have beyond those
     */
    public Snapshot snapshot(Snapshot pointer, List<Listing> base, long addedRows) {
        List<Listing> listings = StoredSnapshot.load(io, layout.resolve(pointer.metadata()), pointer.id())
                .listings();
        long expected = rowsOf(base) + addedRows;
        if (rowsOf(listings) != expected) {
            throw new StoreException("expected the new snapshot %s to have %d rows; found %d, so it is not used"
                    .formatted(pointer.metadata(), expected, rowsOf(listings)));
        }
        Set<String> known = base.stream().map(ReadBack::pathOf).collect(Collectors.toSet());
        listings.stream().filter(listing -> !known.contains(pathOf(listing))).forEach(ReadBack::manifest);
        return pointer;
    }

    /** A listing compares the rows of its files with the count that points to it. */
    private static void manifest(Listing listing) {
        listing.bareFiles(DataFile::recordCount);
    }

    private static long rowsOf(List<Listing> listings) {
        return listings.stream().mapToLong(Listing::countRows).sum();
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
