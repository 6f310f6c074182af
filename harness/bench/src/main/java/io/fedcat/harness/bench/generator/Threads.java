package io.fedcat.harness.bench.generator;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Named threads that do not keep their process alive. */
public final class Threads {
    private Threads() {}

    public static ScheduledExecutorService single(String name) {
        return Executors.newSingleThreadScheduledExecutor(task -> daemon(name, task));
    }

    public static Thread start(String name, Runnable task) {
        Thread thread = daemon(name, task);
        thread.start();
        return thread;
    }

    private static Thread daemon(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
