package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** The one thread that touches a client's state. */
public final class Loop implements Tasks {
    private final ContextInternal context;

    public Loop(ContextInternal context) {
        this.context = context;
    }

    @Override
    public void execute(CompletableFuture<?> result, Runnable task) {
        try {
            context.emit(unused -> task.run());
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(closed());
        }
    }

    /** Runs a task once the loop has done what it is doing. Only the loop may call it. */
    void later(Runnable task) {
        context.runOnContext(unused -> task.run());
    }

    @Override
    public ScheduledFuture<?> after(long delayMs, Runnable task) {
        return after(delayMs, MILLISECONDS, task);
    }

    @Override
    public ScheduledFuture<?> after(long delay, TimeUnit unit, Runnable task) {
        return context.nettyEventLoop().schedule(() -> execute(task), delay, unit);
    }

    static CatalogException closed() {
        return ErrorCode.UNAVAILABLE.exception("the client was closed");
    }
}
