package io.fedcat.stores;

import io.fedcat.data.error.OutOfReachException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a job wait once for a store that is down. When a call has waited long in vain, and no other has had an answer meanwhile, those that
 * follow at once fail with it. They are the job's next file, its second copy, or its way round the cache. It is safe for any thread.
 */
public final class Outage {
    static final Duration LONG_WAIT = Duration.ofSeconds(15);

    /** Calls that fail with it do not prolong this, so the store is soon asked again. */
    static final Duration REMEMBERED = Duration.ofSeconds(3);

    private record GivenUp(OutOfReachException failure, long atNanos) {}

    private final LongSupplier nanoClock;
    private volatile long answeredAtNanos;
    private volatile @Nullable GivenUp givenUp;

    public Outage() {
        this(() -> System.nanoTime());
    }

    Outage(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.answeredAtNanos = nanoClock.getAsLong();
    }

    public <T> T call(Supplier<T> request) {
        long began = nanoClock.getAsLong();
        GivenUp last = givenUp;
        if (last != null && began - last.atNanos < REMEMBERED.toNanos() && answeredAtNanos - last.atNanos < 0) {
            throw new OutOfReachException(String.valueOf(last.failure.getMessage()));
        }
        try {
            T answer = request.get();
            answeredAtNanos = nanoClock.getAsLong();
            return answer;
        } catch (OutOfReachException e) {
            long now = nanoClock.getAsLong();
            if (now - began >= LONG_WAIT.toNanos()
                    && answeredAtNanos - began <= 0
                    && !Thread.currentThread().isInterrupted()) {
                givenUp = new GivenUp(e, now);
            }
            throw e;
        }
    }
}
