package io.fedcat.cli.worker;

import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tells from workers' events whether they left work undone, which decides the exit code under {@code --once}. */
final class UnfinishedWork {
    /** The workers whose last commit was refused. A refusal is routine only if the worker tries again and succeeds. */
    private final Set<String> lastRefused = ConcurrentHashMap.newKeySet();

    private volatile boolean failed;

    void observe(Event event) {
        String worker = event.worker() + " on " + event.source();
        if (event.step() == Step.REFUSED) {
            lastRefused.add(worker);
        } else if (event.step() == Step.SAVED || event.step() == Step.PUBLISHED) {
            lastRefused.remove(worker);
        } else if (event.cause() != null) {
            failed = true;
        }
    }

    boolean exists() {
        return failed || !lastRefused.isEmpty();
    }
}
