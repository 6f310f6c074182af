package io.fedcat.engines.rest;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs a few jobs at a time, so that thousands of tables which are asked for at once get no thread each. A job that takes long stops
 * counting, so a table whose store hangs keeps no other waiting. The caller never waits.
 */
final class ExportThreads implements Executor, AutoCloseable {
    private static final long COUNTS_FOR_MS = 2_000;

    private final Semaphore free;
    private final ExecutorService dispatcher = Executors.newSingleThreadExecutor(ExportThreads::newThread);
    private final ExecutorService threads = Executors.newCachedThreadPool(ExportThreads::newThread);

    ExportThreads(int atOnce) {
        this.free = new Semaphore(atOnce);
    }

    @Override
    public void execute(Runnable job) {
        dispatcher.execute(() -> {
            try {
                free.acquire();
            } catch (InterruptedException closed) {
                return;
            }
            var unused = CompletableFuture.runAsync(job, threads)
                    .orTimeout(COUNTS_FOR_MS, TimeUnit.MILLISECONDS)
                    .whenComplete((done, failure) -> free.release());
        });
    }

    @Override
    public void close() {
        dispatcher.shutdownNow();
        threads.shutdownNow();
    }

    private static Thread newThread(Runnable task) {
        Thread thread = new Thread(task, "iceberg-export");
        thread.setDaemon(true);
        return thread;
    }
}
