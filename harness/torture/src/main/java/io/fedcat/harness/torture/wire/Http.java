package io.fedcat.harness.torture.wire;

import io.fedcat.client.Credentials;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Frames;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plain HTTP to one node at a time, with no retry, cache or ordering that could hide what the node said. */
public final class Http implements AutoCloseable {
    /** Longer than any freeze, so that what a thawed node says to old requests is heard. */
    private static final long TIMEOUT_MS = 10_000;

    private static final int CONNECTIONS_PER_NODE = 1024;

    record Reply(Call call, MultiMap headers, Buffer body) {
        static Reply none(Call call) {
            return new Reply(call, MultiMap.caseInsensitiveMultiMap(), Buffer.buffer());
        }

        <T> T as(Class<T> type) {
            return Json.readReply(body.getBytes(), type);
        }

        @Nullable
        ErrorCode problem() {
            return call.status() == Call.NO_REPLY ? null : as(Problem.class).code();
        }
    }

    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(4)
            .setUseDaemonThread(true)
            .setMaxEventLoopExecuteTime(TimeUnit.HOURS.toNanos(1))
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    private final HttpClientAgent client;
    private final Credentials credentials;
    private final Recorder recorder;

    public Http(Recorder recorder, Credentials credentials) {
        this.credentials = credentials;
        HttpClientOptions options = new HttpClientOptions();
        if (credentials.authority() != null) {
            options.setTrustOptions(
                    new PemTrustOptions().addCertPath(credentials.authority().toString()));
        }
        this.client = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_NODE))
                // The history says which requests a broken connection took with it.
                .withConnectHandler(connection -> connection.exceptionHandler(broken -> {}))
                .build();
        this.recorder = recorder;
    }

    Vertx vertx() {
        return vertx;
    }

    long now() {
        return recorder.now();
    }

    /** Opens a call stream to that catalog, and gives the reply that has its socket; see model/README.md. */
    Future<HttpClientResponse> stream(Node node, String catalog, @Nullable String level) {
        RequestOptions upgrade = new RequestOptions()
                .setURI(Frames.PATH)
                .putHeader(Headers.CATALOG, catalog)
                .putHeader("connection", "upgrade")
                .putHeader("upgrade", Frames.PROTOCOL);
        if (level != null) {
            upgrade.putHeader(Headers.LEVEL, level);
        }
        return client.connect(new HttpConnectOptions()
                        .setHost(node.url().getHost())
                        .setPort(node.url().getPort())
                        .setSsl(node.isSecured()))
                .compose(connection -> {
                    connection.exceptionHandler(broken -> {});
                    return connection.request(signed(upgrade, node));
                })
                .compose(request -> request.exceptionHandler(broken -> {}).connect())
                .compose(response -> {
                    if (response.statusCode() == 101) {
                        return Future.succeededFuture(response);
                    }
                    // A secured node that is still recovering does not know the key yet.
                    response.request().connection().close();
                    return Future.failedFuture("the upgrade got status " + response.statusCode());
                });
    }

    CompletableFuture<Reply> get(String caller, Node node, String uri) {
        return send(
                caller,
                node,
                new RequestOptions().setURI(uri).putHeader(Headers.LEVEL, FormatLevel.NEWEST.toString()),
                Buffer.buffer());
    }

    /** It never fails: a request that got no reply says so in its status. */
    CompletableFuture<Reply> send(String caller, Node node, RequestOptions request, Buffer body) {
        return send(caller, node, request, body, client::request);
    }

    /** On a connection of its own, which the node may close unanswered. */
    CompletableFuture<Reply> getAsNewcomer(String caller, Node node, String uri) {
        RequestOptions request = new RequestOptions().setURI(uri).putHeader("connection", "close");
        return send(caller, node, request, Buffer.buffer(), signed -> openAlone(node, signed));
    }

    private Future<HttpClientRequest> openAlone(Node node, RequestOptions request) {
        return client.connect(new HttpConnectOptions()
                        .setHost(node.url().getHost())
                        .setPort(node.url().getPort())
                        .setSsl(node.isSecured())
                        .setConnectTimeout(TIMEOUT_MS))
                .compose(connection -> {
                    connection.exceptionHandler(broken -> {});
                    return connection.request(request);
                })
                // Only the pool heeds the request's own timeout, and a machine that loses power closes no connection.
                .map(open -> open.idleTimeout(TIMEOUT_MS));
    }

    private CompletableFuture<Reply> send(
            String caller,
            Node node,
            RequestOptions request,
            Buffer body,
            Function<RequestOptions, Future<HttpClientRequest>> opener) {
        signed(request, node)
                .setSsl(node.isSecured())
                .setHost(node.url().getHost())
                .setPort(node.url().getPort())
                .setTimeout(TIMEOUT_MS);
        long sent = recorder.now();
        Function<Integer, Call> ended = status -> new Call(caller, node.name(), sent, recorder.now(), status);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        // On one event loop throughout, or a body could arrive before anyone listens for it.
        vertx.runOnContext(onLoop -> opener.apply(request)
                .compose(open -> open.send(body)
                        .compose(head -> head.body()
                                .map(bytes -> new Reply(ended.apply(head.statusCode()), head.headers(), bytes))))
                .otherwise(failure -> Reply.none(ended.apply(Call.NO_REPLY)))
                .onSuccess(reply::complete));
        return reply;
    }

    private RequestOptions signed(RequestOptions request, Node node) {
        if (node.isSecured() && !showsCredential(request)) {
            credentials.credential().get().ifPresent(shown -> request.putHeader("authorization", "Bearer " + shown));
        }
        return request;
    }

    private static boolean showsCredential(RequestOptions request) {
        return request.getHeaders() != null && request.getHeaders().contains("authorization");
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
