package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.apache.arrow.flight.CallStatus;

/** Bounds how many queries use the engine at once. The others wait in order of arrival, first behind their own credential's. */
final class Admission {
    /** A query's place in the engine. */
    interface Slot extends AutoCloseable {
        @Override
        void close();
    }

    private static final Duration MAX_WAIT = Duration.ofSeconds(30);
    private static final int MAX_WAITING = 256;

    private final Semaphore slots;
    private final Duration maxWait;

    Admission(QueryLimits limits) {
        this.slots = new Semaphore(limits.maxQueries(), true);
        this.maxWait = limits.timeout().compareTo(MAX_WAIT) < 0 ? limits.timeout() : MAX_WAIT;
    }

    Slot enter(Caller caller) {
        long deadline = System.nanoTime() + maxWait.toNanos();
        acquire(caller.slots(), deadline);
        try {
            acquire(slots, deadline);
        } catch (RuntimeException e) {
            caller.slots().release();
            throw e;
        }
        return () -> {
            slots.release();
            caller.slots().release();
        };
    }

    private static void acquire(Semaphore semaphore, long deadline) {
        try {
            if (semaphore.getQueueLength() >= MAX_WAITING
                    || !semaphore.tryAcquire(
                            Duration.ofNanos(deadline - System.nanoTime()).toMillis(), MILLISECONDS)) {
                throw Statuses.of(
                        CallStatus.RESOURCE_EXHAUSTED,
                        "too many queries are running. Close the results that you no longer read, or try again later");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Statuses.of(CallStatus.UNAVAILABLE, "the server is stopping");
        }
    }
}
