package io.fedcat.data.util;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A few threads that all tables share, which bounds the memory of their jobs. A caller waits for a free one only while they make
 * progress. If a store that hangs has taken them all, the caller runs its job itself, so that store holds up no other table.
 */
public final class SharedThreads implements Executor {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Semaphore free;
    private final Executor threads;
    private volatile long progressedAt = System.nanoTime();

    public SharedThreads(String name, int count) {
        this.free = new Semaphore(count, true);
        this.threads = Executors.newCachedThreadPool(task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        });
    }

    /** Returns once the job has a thread, or has been done. */
    @Override
    public void execute(Runnable job) {
        if (!awaitThread()) {
            job.run();
            return;
        }
        progressedAt = System.nanoTime();
        threads.execute(() -> {
            try {
                job.run();
            } finally {
                free.release();
            }
        });
    }

    private boolean awaitThread() {
        try {
            do {
                if (free.tryAcquire(patienceLeft(), TimeUnit.NANOSECONDS)) {
                    return true;
                }
            } while (patienceLeft() > 0);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    private long patienceLeft() {
        return progressedAt + PATIENCE.toNanos() - System.nanoTime();
    }
}
