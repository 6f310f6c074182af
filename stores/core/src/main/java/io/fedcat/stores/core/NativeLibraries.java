package io.fedcat.stores.core;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreProvider;
import java.util.ServiceLoader;

/**
 * DuckDB, SQLite and the codecs each unpack a native library into the temporary directory when they are first used, and try that only
 * once. A service that met a full disk then would run on and never work again. So it loads them before it takes on any work, and ends if
 * it cannot.
 */
public final class NativeLibraries {
    private NativeLibraries() {}

    /** @throws StoreException if one cannot be loaded, after which the process should end */
    public static void loadAll() {
        loadForLogs();
        load(RowStore.Provider.class);
        load(FileStore.Provider.class);
    }

    /** As {@link #loadAll}, for a process that opens nothing but logs. */
    public static void loadForLogs() {
        load(LogStore.Provider.class);
    }

    private static void load(Class<? extends StoreProvider<?>> type) {
        for (StoreProvider<?> provider : ServiceLoader.load(type, NativeLibraries.class.getClassLoader())) {
            try {
                provider.loadLibraries();
            } catch (Exception | Error e) {
                // Snappy reports its failure with an Error of its own.
                throw new StoreException(
                        "could not load a native library. The temporary directory %s must have room, and allow execution"
                                .formatted(System.getProperty("java.io.tmpdir")),
                        e);
            }
        }
    }
}
