package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Checks.eventually;

import io.fedcat.local.LocalNode;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Plain HTTP to one node. It has none of the Java client's care, which could hide a node's mistakes. */
public final class Http {
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final URI url;

    public Http(LocalNode node) {
        url = node.url();
    }

    /** One attempt. */
    public CompletableFuture<Answer> send(Call call) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + call.uri()))
                .method(call.method(), HttpRequest.BodyPublishers.ofString(call.body()))
                .timeout(Checks.PATIENCE);
        call.headers().forEach(request::header);
        long start = System.nanoTime();
        return CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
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
