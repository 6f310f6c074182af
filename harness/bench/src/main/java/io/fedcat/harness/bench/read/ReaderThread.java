package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Target;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** An event loop, and what makes clients on it. */
public record ReaderThread(Target target, ScheduledExecutorService loop) {
    /** @param target has one thread */
    public static ReaderThread of(Target target) {
        Session idle = target.open();
        ScheduledExecutorService loop = CompletableFuture.supplyAsync(ThreadExecutorMap::currentExecutor, idle.thread())
                .join();
        return new ReaderThread(target, loop);
    }
}
