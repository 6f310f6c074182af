package io.fedcat.harness.simulation.machine;

import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Stands in for a pool of threads: each task runs at once, in the process that gives it. */
final class DirectExecutor extends ThreadPoolExecutor {
    DirectExecutor() {
        super(0, 1, 1, TimeUnit.SECONDS, new SynchronousQueue<>());
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
