package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs all that touches a client's state, one task at a time. */
public interface Tasks {
    /** Runs a task that leads to {@code result}, at once if another task asks. Once tasks have stopped, the result fails. */
    void execute(CompletableFuture<?> result, Runnable task);

    default void execute(Runnable task) {
        execute(new CompletableFuture<>(), task);
    }

    Future<?> after(long delay, TimeUnit unit, Runnable task);

    default Future<?> after(long delayMs, Runnable task) {
        return after(delayMs, MILLISECONDS, task);
    }
}
