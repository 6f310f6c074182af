package io.fedcat.catalog.history;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;

/**
 * The place outside the heap that holds the entries of sealed {@link Segment}s. Only queries about the past read from it.
 * Applying a command never does, so the state machine stays free of I/O.
 */
public interface HistoryArchive {
    /** The archive of a catalog whose history is all in the heap. */
    HistoryArchive NONE = (version, table) -> {
        throw ErrorCode.UNAVAILABLE.exception(
                "this copy of the catalog does not hold the history of version %d", version);
    };

    /**
     * Reads the encoded {@link VersionEntry} of a version. It may block.
     *
     * @param table the table whose commits the caller is walking, newest first, so that an archive may read ahead
     * @throws CatalogException {@code unavailable}
     */
    byte[] entry(long version, TableName table);
}
