package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.engines.duckdb.InformationSchema;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.CutWish;
import io.fedcat.engines.flight.link.Link;
import io.grpc.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    private volatile CompletableFuture<byte[]> answer = new CompletableFuture<>();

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

    byte[] askForACut(CutWish wish) {
        return awaitAnswer(() -> link.askForACut(wish));
    }

    /** Its rows, as JSON. */
    String askForAView(InformationSchema view) {
        return new String(awaitAnswer(() -> link.askForAView(view)), UTF_8);
    }

    private byte[] awaitAnswer(Question question) {
        CompletableFuture<byte[]> asked = new CompletableFuture<>();
        answer = asked;
        whenStopped(() -> asked.completeExceptionally(cancelled()));
        if (!asked.isDone()) {
            ask(question);
        }
        return await(asked);
    }

    /** It throws a refusal as it is. */
    static byte[] await(CompletableFuture<byte[]> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException refusal ? refusal : e;
        }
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
        if (signal == Link.Signal.ANSWER) {
            try {
                answer.complete(link.readAnswer());
            } catch (RuntimeException refusal) {
                answer.completeExceptionally(refusal);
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
