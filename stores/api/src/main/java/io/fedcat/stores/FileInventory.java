package io.fedcat.stores;

import io.fedcat.model.retention.Retention;
import java.util.Collection;
import java.util.List;

/** What a file store's listings have for its table, in use or not. It is for one purge, and remembers where the store has been. */
public interface FileInventory {
    /**
     * The paths of all Parquet files, with those of the cache and those at former locations.
     *
     * @throws io.fedcat.data.error.StoreException if any of these places cannot be seen
     */
    List<String> filesOfRows();

    /** The locations from which the store was relocated, as far as its manifests name files there. */
    List<String> formerLocations();

    /** Whether a snapshot is left that was written under a lower token. */
    boolean hasSnapshotBelow(long token);

    /** Erases the cache at the former locations, and the metadata there that none of these retained versions needs. */
    void emptyFormerLocations(List<Retention.Store> retained);

    /** The paths of all files of which a front may have made a copy: those of rows, and the manifests. */
    List<String> originals();

    /**
     * A front's converted copies have no origins, so they go with the files that they were made of.
     *
     * @param all of the table's file stores, since one cache has the copies of them all
     */
    void deleteCopiesOfDeletedFiles(Collection<FileInventory> all);
}
