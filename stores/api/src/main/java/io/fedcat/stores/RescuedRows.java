package io.fedcat.stores;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;

/**
 * The cached rows of a log or a row store that had lost them, as a salvage found them. They are {@linkplain Store#kept kept} in the file store, apart
 * from its cache, which may be deleted at any time.
 */
public interface RescuedRows {
    /** @param token the revision at which the rows were cached, or for a log any token of this catalog */
    void add(long token, Projection columns, BatchReader rows);
}
