package io.fedcat.harness.peers.etcd;

import com.google.protobuf.UnsafeByteOperations;
import io.fedcat.harness.peers.keyed.Loop;
import io.fedcat.model.error.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One client's unary calls, on the HTTP stack and with the failover of fedcat's client: it has a home node, asks the
 * next as well when one fails or stays silent, stays with whichever answers, and later tries home again.
 */
final class Grpc {
    /** Three times that of fedcat's client, because a busy etcd's usual wait is longer, and asking twice would sink it. */
    private static final long PATIENCE_MS = 300;

    private static final long RETRY_PAUSE_MS = 20;
    private static final long GIVE_UP_MS = 2000;
    private static final long AWAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** A flag for compression, and the length. */
    private static final int PREFIX_BYTES = 5;

    private final Loop loop;
    private final HttpClientAgent http;
    private final List<URI> nodes;
    private final Map<Integer, Future<HttpClientConnection>> connections = new HashMap<>(4);
    private final int home;
    private int current;
    private long leftHomeAt;

    Grpc(Loop loop, HttpClientAgent http, List<URI> nodes) {
        this.loop = loop;
        this.http = http;
        this.nodes = nodes;
        this.home = ThreadLocalRandom.current().nextInt(nodes.size());
        this.current = home;
    }

    static HttpClientAgent clientOn(Vertx loops) {
        return loops.createHttpClient(new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2ConnectionWindowSize(16 << 20)
                .setConnectTimeout((int) GIVE_UP_MS));
    }

    /** Asks each node once at most, and fails if none answers. */
    CompletableFuture<Proto> read(String method, Proto request) {
        return call(method, request, nodes.size());
    }

    /** Asks until a node answers, since a write that was passed to a dead leader gets no answer for seconds. */
    CompletableFuture<Proto> write(String method, Proto request) {
        return call(method, request, Integer.MAX_VALUE);
    }

    private CompletableFuture<Proto> call(String method, Proto request, int mostAsks) {
        byte[] message = request.fields().toByteArray();
        Buffer body = Buffer.buffer(PREFIX_BYTES + message.length)
                .appendByte((byte) 0)
                .appendInt(message.length)
                .appendBytes(message);
        if (current != home && System.nanoTime() - leftHomeAt > AWAY_NANOS) {
            current = home;
        }
        Call call = new Call("/etcdserverpb.KV/" + method, body, current, mostAsks);
        call.askNext();
        return call.result;
    }

    void close() {
        List.copyOf(connections.values()).forEach(connecting -> connecting.onSuccess(HttpClientConnection::close));
    }

    private Future<HttpClientConnection> connectionTo(int node) {
        Future<HttpClientConnection> known = connections.get(node);
        if (known != null && !known.failed()) {
            return known;
        }
        Future<HttpClientConnection> connecting = http.connect(new HttpConnectOptions()
                .setHost(nodes.get(node).getHost())
                .setPort(nodes.get(node).getPort()));
        connections.put(node, connecting);
        return connecting.onSuccess(connection ->
                connection.exceptionHandler(unused -> {}).closeHandler(unused -> connections.remove(node, connecting)));
    }

    private final class Call {
        private final CompletableFuture<Proto> result = new CompletableFuture<>();
        private final String path;
        private final Buffer body;
        private final int first;
        private final int mostAsks;
        private @Nullable ScheduledFuture<?> timer;
        private int asked;
        private int failed;

        Call(String path, Buffer body, int first, int mostAsks) {
            this.mostAsks = mostAsks;
            this.path = path;
            this.body = body;
            this.first = first;
        }

        void askNext() {
            if (asked == mostAsks) {
                result.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no node answered"));
                return;
            }
            int node = (first + asked++) % nodes.size();
            cancelTimer();
            timer = loop.after(asked == mostAsks ? GIVE_UP_MS : PATIENCE_MS, this::askNext);
            connectionTo(node)
                    .compose(connection -> connection.request(
                            new RequestOptions().setMethod(HttpMethod.POST).setURI(path)))
                    .compose(request -> request.exceptionHandler(unused -> {})
                            .putHeader("content-type", "application/grpc")
                            .putHeader("te", "trailers")
                            // A node that has lost its leader then says so at once.
                            .putHeader("hasleader", "true")
                            .send(body))
                    .compose(HttpClientResponse::body)
                    .onComplete((reply, failure) -> answered(node, failure == null ? reply : Buffer.buffer()));
        }

        /** A unary call that fails has no message. */
        private void answered(int node, Buffer reply) {
            if (result.isDone()) {
                return;
            }
            if (reply.length() >= PREFIX_BYTES) {
                cancelTimer();
                leftHomeAt = current == home ? System.nanoTime() : leftHomeAt;
                current = node;
                result.complete(
                        Proto.parse(UnsafeByteOperations.unsafeWrap(reply.getBytes(PREFIX_BYTES, reply.length()))));
            } else if (++failed == mostAsks || asked < nodes.size()) {
                askNext();
            } else if (asked < mostAsks) {
                cancelTimer();
                timer = loop.after(RETRY_PAUSE_MS, this::askNext);
            }
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
