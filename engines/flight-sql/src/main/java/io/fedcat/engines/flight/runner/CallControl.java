package io.fedcat.engines.flight.runner;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.CutWish;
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

    private interface Question {
        void ask() throws IOException;
    }

    private final Link link;
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private final CompletableFuture<Boolean> alone = new CompletableFuture<>();
    private volatile CompletableFuture<byte[]> cut = new CompletableFuture<>();

    CallControl(Link link) {
        this.link = link;
    }

    /** Call it before anything that must not happen twice. */
    void awaitBeingAlone() {
        if (!alone.isDone()) {
            ask(link::askToBeAlone);
        }
        if (!alone.join() || stopped.isDone()) {
            throw cancelled();
        }
    }

    CompletableFuture<byte[]> askForACut(CutWish wish) {
        CompletableFuture<byte[]> asked = new CompletableFuture<>();
        cut = asked;
        whenStopped(() -> asked.completeExceptionally(cancelled()));
        if (!asked.isDone()) {
            ask(() -> link.askForACut(wish));
        }
        return asked;
    }

    /** Has the call repeated in a runner that may hold its credential, and returns what ends it here. */
    RuntimeException askForTheCredential() {
        ask(link::askForTheCredential);
        return cancelled();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If it fails, the server kills the runner.
    void whenStopped(Runnable cancel) {
        stopped.thenRun(cancel);
    }

    /** It reads what follows the signal. */
    void receive(Link.Signal signal) throws IOException {
        if (signal == Link.Signal.CUT) {
            try {
                cut.complete(link.readAnswer());
            } catch (RuntimeException refusal) {
                cut.completeExceptionally(refusal);
            }
            return;
        }
        if (signal == Link.Signal.STOP) {
            stopped.complete(true);
        }
        alone.complete(signal == Link.Signal.ALONE);
    }

    private static void ask(Question question) {
        try {
            question.ask();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static RuntimeException cancelled() {
        return Statuses.of(CallStatus.CANCELLED, "the query was cancelled");
    }
}
