package io.fedcat.demo.stage;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Something that the demo's own process does again and again, on a thread of its own, until it fails or is closed. */
public final class Chore implements AutoCloseable {
    private final String name;
    /** Not an interrupt, which would close the stores' file channels under the other chores. */
    private final CountDownLatch stop = new CountDownLatch(1);

    private final CompletableFuture<Void> ended;

    Chore(String name, Duration pause, Runnable step) {
        this.name = name;
        this.ended = CompletableFuture.runAsync(() -> repeat(step, pause), task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            thread.start();
        });
    }

    /** @throws DemoFailure if a step has thrown */
    void requireWell() {
        try {
            ended.getNow(null);
        } catch (CompletionException e) {
            throw new DemoFailure("The %s failed: %s".formatted(name, e.getCause()));
        }
    }

    /** Lets the step under way finish, and waits for that. */
    public void finish() {
        stop.countDown();
        ended.exceptionally(failure -> null).join();
        requireWell();
    }

    /** As {@link #finish}, but it gives up on a step that waits for a catalog or a claim. */
    @Override
    public void close() {
        stop.countDown();
        ended.copy()
                .orTimeout(2, TimeUnit.SECONDS)
                .exceptionally(failure -> null)
                .join();
    }

    private void repeat(Runnable step, Duration pause) {
        try {
            do {
                step.run();
            } while (!stop.await(pause.toNanos(), TimeUnit.NANOSECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
