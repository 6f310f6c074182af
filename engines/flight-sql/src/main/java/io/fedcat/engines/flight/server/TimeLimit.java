package io.fedcat.engines.flight.server;

import java.io.IOException;
import java.time.Duration;

/** The time that one call has left. It stands still while a runner starts, since that is the server's time and not the query's. */
final class TimeLimit {
    interface Wait<T> {
        T get() throws IOException, InterruptedException;
    }

    private long deadlineNanos;
    private boolean standing;

    TimeLimit(Duration limit) {
        deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    <T> T notCounting(Wait<T> wait) throws IOException, InterruptedException {
        long began = System.nanoTime();
        synchronized (this) {
            standing = true;
        }
        try {
            return wait.get();
        } finally {
            synchronized (this) {
                standing = false;
                deadlineNanos += System.nanoTime() - began;
            }
        }
    }

    synchronized Duration left() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    }

    synchronized boolean isOverBy(Duration margin) {
        return !standing && System.nanoTime() - deadlineNanos > margin.toNanos();
    }
}
