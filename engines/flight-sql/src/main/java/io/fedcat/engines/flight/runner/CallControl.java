package io.fedcat.engines.flight.runner;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.Link;
import io.grpc.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.CallStatus;

/**
 * What one call and the server tell each other while it runs. Any of the runner's other calls may end the process, and the server then
 * repeats this one elsewhere.
 */
final class CallControl {
    static final Context.Key<CallControl> KEY = Context.key("fedcat-call");

    private final Link link;
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private final CompletableFuture<Boolean> alone = new CompletableFuture<>();

    CallControl(Link link) {
        this.link = link;
    }

    /** Call it before anything that must not happen twice, or that leaves the caller with part of a result. */
    void awaitBeingAlone() {
        try {
            if (!alone.isDone()) {
                link.askToBeAlone();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!alone.join() || stopped.isDone()) {
            throw Statuses.of(CallStatus.CANCELLED, "the query was cancelled");
        }
    }

    /** A repeat must read the version that the caller is about to be told. */
    void noteVersion(long version) {
        try {
            link.writeVersion(version);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If it fails, the server kills the runner.
    void whenStopped(Runnable cancel) {
        stopped.thenRun(cancel);
    }

    void receive(Link.Signal signal) {
        if (signal == Link.Signal.STOP) {
            stopped.complete(true);
        }
        alone.complete(signal == Link.Signal.ALONE);
    }
}
