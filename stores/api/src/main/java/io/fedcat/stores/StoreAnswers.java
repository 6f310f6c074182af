package io.fedcat.stores;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Counts the requests of one thread that a store's server has answered well. Work that makes many requests of a slow store computes as
 * little as work that hangs, and only this tells them apart.
 */
public final class StoreAnswers {
    private static final ThreadLocal<StoreAnswers> OF_THREAD = ThreadLocal.withInitial(StoreAnswers::new);

    private final AtomicLong count = new AtomicLong();

    private StoreAnswers() {}

    public static StoreAnswers ofThisThread() {
        return OF_THREAD.get();
    }

    public static void noteOne() {
        ofThisThread().count.incrementAndGet();
    }

    public long count() {
        return count.get();
    }

    /** Does a part of the counted thread's work on the calling one. */
    <T> T counting(Supplier<T> part) {
        StoreAnswers own = ofThisThread();
        OF_THREAD.set(this);
        try {
            return part.get();
        } finally {
            OF_THREAD.set(own);
        }
    }
}
