package io.fedcat.harness.peers.ceiling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.harness.peers.keyed.Cuts;
import io.fedcat.harness.peers.keyed.Shelf;
import io.fedcat.harness.peers.keyed.Value;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads with the shipped client, and writes by pushing to every node. Nothing is fenced, and nothing is durable. */
record CeilingClient(FedcatClient client, HttpClient pushes, List<URI> nodes) implements Cuts, Shelf {
    private static final long PUSH_TIMEOUT_MS = 2000;

    @Override
    public Executor thread() {
        return client.eventLoop();
    }

    @Override
    public CompletableFuture<Table> cut(TableName table) {
        return client.cut(table).thenApply(PinnedCut::table);
    }

    @Override
    public void forget(TableName table) {
        client.forget(table);
    }

    @Override
    public CompletableFuture<Long> raise(String key) {
        return CompletableFuture.completedFuture(0L);
    }

    /** It waits for the nodes, so that movers read what they wrote, but not for long for one that is frozen. */
    @Override
    public CompletableFuture<Boolean> write(Table table, @Nullable Fence fence) {
        Buffer value = Buffer.buffer(Value.encode(table));
        return Future.join(nodes.stream()
                        .map(node -> pushes.request(new RequestOptions()
                                        .setMethod(HttpMethod.PUT)
                                        .setAbsoluteURI(node + CeilingServer.PUSH_PATH + table.name())
                                        .setTimeout(PUSH_TIMEOUT_MS))
                                .compose(request ->
                                        request.exceptionHandler(unused -> {}).send(value))
                                .compose(HttpClientResponse::end))
                        .toList())
                .timeout(table.changedAt() == 1 ? PUSH_TIMEOUT_MS : 20, MILLISECONDS)
                .toCompletionStage()
                .toCompletableFuture()
                .handleAsync((unused, someNodeIsDown) -> true, thread());
    }

    @Override
    public void close() {
        client.close();
    }
}
