package io.fedcat.stores.cached;

import io.fedcat.data.error.StoreException;

/** A cached file is gone, or does not match its checksums. Its rows can be read from their store again. */
public final class DamagedCacheException extends StoreException {
    private static final long serialVersionUID = 1;

    private final String fileName;

    public DamagedCacheException(CachedFile file, Throwable cause) {
        super("could not read the cached file " + file.path(), cause);
        this.fileName = file.name();
    }

    public String fileName() {
        return fileName;
    }
}
