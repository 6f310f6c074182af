package io.fedcat.stores.parquet;

import io.fedcat.data.error.StoreException;

/** An attached file is sound, but does not hold a column in a way that Iceberg's readers agree on. */
public final class MisfitFileException extends StoreException {
    MisfitFileException(String message) {
        super(message);
    }
}
