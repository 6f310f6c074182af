package io.fedcat.workers;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A worker on its own thread. It outlasts failed rounds: a catalog or a store that is down may come back. */
public final class Running implements AutoCloseable {
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final Worker worker;
    /** Not an interrupt, which would close the file channels that other workers of this process share. */
    private final CountDownLatch stop = new CountDownLatch(1);

    private final CompletableFuture<Void> ended;

    Running(Worker worker) {
        this.worker = worker;
        this.ended = CompletableFuture.runAsync(this::run, task -> new Thread(task, worker.context.name()).start());
    }

    /** Completes once the worker has stopped: after {@link #close}, or exceptionally after an {@link Error}. */
    public CompletableFuture<Void> ended() {
        return ended.copy();
    }

    /** Asks the worker to stop once the round under way is over. */
    public void stop() {
        stop.countDown();
    }

    /** Stops the worker, and waits for that. */
    @Override
    public void close() {
        stop();
        ended.join();
    }

    private void run() {
        try (worker) {
            Duration pause = Duration.ZERO;
            while (!stop.await(pause.toNanos(), TimeUnit.NANOSECONDS)) {
                pause = round();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Duration round() {
        try {
            return worker.round() ? Duration.ZERO : worker.pause();
        } catch (RuntimeException e) {
            worker.context.reportFailure(e);
            return PAUSE_AFTER_FAILURE;
        }
    }
}
