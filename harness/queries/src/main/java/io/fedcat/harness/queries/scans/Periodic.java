package io.fedcat.harness.queries.scans;

import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;

/** A worker that repeats a task, with a pause between rounds. */
final class Periodic extends Worker {
    private final Runnable task;

    Periodic(WorkerContext context, Duration pause, Runnable task) {
        super(context, pause);
        this.task = task;
    }

    @Override
    public boolean round() {
        task.run();
        return false;
    }
}
