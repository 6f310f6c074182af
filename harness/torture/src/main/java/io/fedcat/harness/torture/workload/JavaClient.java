package io.fedcat.harness.torture.workload;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The Java client, with a record of what it hands to its caller. */
public final class JavaClient implements AutoCloseable {
    /** @param pinnedUntil on the run's clock */
    public record Held(Cut cut, long pinnedUntil) {}

    private final String name;
    private final FedcatClient client;
    private final Wire wire;
    private final Recorder recorder;

    public JavaClient(String name, FedcatClient client, Wire wire) {
        this.name = name;
        this.client = client;
        this.wire = wire;
        this.recorder = wire.recorder();
    }

    public CompletableFuture<Optional<Held>> cut(List<TableName> tables) {
        // Asked on the client's own thread, so that cuts are recorded in the very order in which it delivers them.
        return CompletableFuture.supplyAsync(() -> ask(tables), client.eventLoop())
                .thenCompose(Function.identity());
    }

    /** Gives the receipt, if it is known to be saved. */
    public <R extends Receipt> CompletableFuture<Optional<R>> send(Request<R> request) {
        Writes.Letter letter = Writes.Letter.of(wire.writes().newId(), request);
        wire.writes().expect(letter);
        long sent = recorder.now();
        return client.submit(letter.id(), request).thenApply(outcome -> {
            Call call = Call.ofJavaClient(name, sent, recorder.now(), !(outcome instanceof Outcome.Unknown<R>));
            recorder.record(new Write(call, letter.id(), letter.kind(), letter.body(), outcome, null));
            return outcome instanceof Outcome.Saved<R> saved ? Optional.of(saved.receipt()) : Optional.empty();
        });
    }

    @Override
    public void close() {
        client.close();
    }

    private CompletableFuture<Optional<Held>> ask(List<TableName> tables) {
        long sent = recorder.now();
        return client.cut(tables).handle((pinned, failure) -> {
            Call call = Call.ofJavaClient(name, sent, recorder.now(), failure == null);
            if (failure != null) {
                Problem problem = Problem.of(failure);
                recorder.record(new FailedRead(call, "a cut of " + tables + ": " + problem.message(), problem.code()));
                return Optional.empty();
            }
            recorder.recordCut(call, null, pinned.cut());
            return Optional.of(new Held(pinned.cut(), sent + pinned.cut().pinnedForMs() * 1000));
        });
    }
}
