package io.fedcat.harness.peers.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.ThreadingModel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;

/** The event loop of one client. */
public record Loop(ContextInternal context) implements Executor {
    /** Threads such as those of fedcat's client. */
    public static Vertx threads(int count) {
        return Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(count)
                .setPreferNativeTransport(true)
                .setMaxEventLoopExecuteTime(Duration.ofHours(1).toNanos())
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    }

    public static Loop next(Vertx threads) {
        return new Loop(((VertxInternal) threads).createContext(ThreadingModel.EVENT_LOOP));
    }

    @Override
    public void execute(Runnable task) {
        context.emit(unused -> task.run());
    }

    public ScheduledFuture<?> after(long delayMs, Runnable task) {
        return context.nettyEventLoop().schedule(() -> execute(task), delayMs, MILLISECONDS);
    }
}
