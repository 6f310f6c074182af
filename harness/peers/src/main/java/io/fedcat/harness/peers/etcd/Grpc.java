package io.fedcat.harness.peers.etcd;

import com.google.protobuf.UnsafeByteOperations;
import io.fedcat.harness.peers.keyed.Hedger;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One client's unary calls, on the HTTP stack and with the failover of fedcat's client. */
final class Grpc {
    /** It delays no call, since other nodes are asked meanwhile. */
    private static final int CONNECT_TIMEOUT_MS = 2000;

    /** A flag for compression, and the length. */
    private static final int PREFIX_BYTES = 5;

    private final HttpClientAgent http;
    private final List<URI> nodes;
    private final Map<Integer, Future<HttpClientConnection>> connections = new HashMap<>(4);
    private final Hedger hedger;
    private final boolean keepsStandby;

    Grpc(Loop loop, HttpClientAgent http, List<URI> nodes, boolean quickFailover) {
        this.http = http;
        this.nodes = nodes;
        this.hedger = new Hedger(loop, nodes.size(), quickFailover, Hedger.SilentRoute.ASK_AGAIN);
        this.keepsStandby = quickFailover;
    }

    static HttpClientAgent clientOn(Vertx loops) {
        return loops.createHttpClient(new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2ConnectionWindowSize(16 << 20)
                .setConnectTimeout(CONNECT_TIMEOUT_MS));
    }

    CompletableFuture<Proto> read(String method, Proto request) {
        // From the second call on, so that a client which makes only one does not pay for the standby.
        if (keepsStandby && connections.size() == 1) {
            connectionTo(hedger.standby());
        }
        Buffer body = framed(request);
        return hedger.read(node -> send(node, method, body));
    }

    CompletableFuture<Proto> write(String method, Proto request) {
        Buffer body = framed(request);
        return hedger.write(node -> send(node, method, body));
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

    private CompletableFuture<Proto> send(int node, String method, Buffer body) {
        CompletableFuture<Proto> answer = new CompletableFuture<>();
        connectionTo(node)
                .compose(connection -> connection.request(
                        new RequestOptions().setMethod(HttpMethod.POST).setURI("/etcdserverpb.KV/" + method)))
                .compose(request -> request.exceptionHandler(unused -> {})
                        .putHeader("content-type", "application/grpc")
                        .putHeader("te", "trailers")
                        // A node that has lost its leader then says so at once.
                        .putHeader("hasleader", "true")
                        .send(body))
                .compose(HttpClientResponse::body)
                .onComplete((reply, failure) -> {
                    // A unary call that fails has no message.
                    if (failure == null && reply.length() >= PREFIX_BYTES) {
                        answer.complete(Proto.parse(
                                UnsafeByteOperations.unsafeWrap(reply.getBytes(PREFIX_BYTES, reply.length()))));
                    } else {
                        answer.completeExceptionally(ErrorCode.UNAVAILABLE.exception("the node did not answer"));
                    }
                });
        return answer;
    }

    private static Buffer framed(Proto request) {
        byte[] message = request.fields().toByteArray();
        return Buffer.buffer(PREFIX_BYTES + message.length)
                .appendByte((byte) 0)
                .appendInt(message.length)
                .appendBytes(message);
    }
}
