package io.fedcat.stores.parquet.bounded;

import io.fedcat.data.error.StoreException;

/** A file would take too much of the heap. It is no sign of missing data, for which a salvage may give rows up. */
public final class TooLargeException extends StoreException {
    TooLargeException(String path, long mostBytes) {
        super(
                ("expected a file that takes at most %s MiB in memory, a quarter of this process's heap; found more in %s."
                                + " If it is neither damaged nor forged, give the process a larger heap")
                        .formatted(mostBytes >> 20, path));
    }

    TooLargeException(String path) {
        super(
                "expected room in this process's heap for the files that %s lists; found it nearly full. If the table's manifests are not forged, give the process a larger heap"
                        .formatted(path));
    }
}
