package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Checks.eventually;

import io.fedcat.client.Credentials;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Probe;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Plain HTTP to one node. It has none of the Java client's care, which could hide a node's mistakes. */
public final class Http {
    private static final HttpClient PLAIN = builder().build();

    private final URI url;
    private final HttpClient client;
    private final Credentials credentials;

    /** On a secured node, a call that shows no credential of its own is the operator's. */
    public Http(LocalNode node) {
        this(node, node.clientOptions().credentials());
    }

    public Http(LocalNode node, Credentials credentials) {
        this.credentials = credentials;
        url = node.url();
        Path authority = node.clientOptions().credentials().authority();
        client = authority == null
                ? PLAIN
                : builder().sslContext(Probe.trusting(authority)).build();
    }

    private static HttpClient.Builder builder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    }

    /** One attempt. */
    public CompletableFuture<Answer> send(Call call) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + call.uri()))
                .method(call.method(), HttpRequest.BodyPublishers.ofString(call.body()))
                .timeout(Checks.PATIENCE);
        credentials.credential().get().ifPresent(shown -> request.header("authorization", "Bearer " + shown));
        call.headers().forEach(request::setHeader);
        long start = System.nanoTime();
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> new Answer(call, response, Duration.ofNanos(System.nanoTime() - start)));
    }

    /** The first answer that is not a 503. On a busy machine an election may come at any time. */
    public Answer ask(Call call) {
        return eventually("an answer to " + call).until(() -> send(call).join(), answer -> answer.status() != 503);
    }

    public Cut cut(TableName table) {
        return ask(Call.get("/v1/cut?table=" + table)).as(Cut.class);
    }
}
