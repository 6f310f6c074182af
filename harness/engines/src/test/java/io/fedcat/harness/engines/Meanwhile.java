package io.fedcat.harness.engines;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** Takes numbered steps on another thread until it is closed, which throws if one of them failed. */
final class Meanwhile implements AutoCloseable {
    private final CompletableFuture<Void> ended;
    private volatile boolean stopped;

    Meanwhile(Duration pause, IntConsumer step) {
        ended = CompletableFuture.runAsync(
                () -> {
                    for (int number = 0; !stopped; number++) {
                        step.accept(number);
                        LockSupport.parkNanos(pause.toNanos());
                    }
                },
                task -> new Thread(task, "meanwhile").start());
    }

    @Override
    public void close() {
        stopped = true;
        ended.join();
    }
}
