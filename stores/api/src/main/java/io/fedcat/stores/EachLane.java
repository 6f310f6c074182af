package io.fedcat.stores;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Works on the lanes of a row store side by side. They share nothing, and each mostly waits for its database. */
public final class EachLane {
    /** As many as a process has connections to a database. */
    private static final StoreThreads THREADS = new StoreThreads("fedcat-lanes", 16);

    private EachLane() {}

    public static <L, T> List<T> map(Collection<L> lanes, Function<L, T> work) {
        return THREADS.map(lanes, work);
    }

    /** See {@link StoreThreads#map(Collection, Function, Runnable)}. */
    public static <L, T> List<T> map(Collection<L> lanes, Function<L, T> work, Runnable onProgress) {
        return THREADS.map(lanes, work, onProgress);
    }
}
