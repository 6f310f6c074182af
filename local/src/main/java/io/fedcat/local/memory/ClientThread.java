package io.fedcat.local.memory;

import io.fedcat.client.transport.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stands in for a client's event loop. Its thread ends when it has been idle for a second. */
final class ClientThread implements Tasks {
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, this::newThread);
    private volatile @Nullable Thread thread;

    ClientThread() {
        executor.setKeepAliveTime(1, TimeUnit.SECONDS);
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(CompletableFuture<?> result, Runnable task) {
        if (Thread.currentThread().equals(thread)) {
            task.run();
        } else {
            executor.execute(task);
        }
    }

    @Override
    public Future<?> after(long delay, TimeUnit unit, Runnable task) {
        return executor.schedule(task, delay, unit);
    }

    private Thread newThread(Runnable work) {
        Thread made = new Thread(
                () -> {
                    thread = Thread.currentThread();
                    work.run();
                },
                "fedcat-memory-client");
        made.setDaemon(true);
        return made;
    }
}
