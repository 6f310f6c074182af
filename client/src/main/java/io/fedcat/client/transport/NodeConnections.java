package io.fedcat.client.transport;

import io.fedcat.model.Headers;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;

/** One client's keep-alive connections to one node. Each carries a request at a time. */
final class NodeConnections {
    private static final int MOST_CONNECTIONS = 256;

    /** A node answers within 2 s even without a majority, so a longer silence means that the connection is dead. */
    private static final long SILENCE_MS = 3000;

    private final Loop loop;
    private final HttpClientAgent http;
    private final URI url;
    private final Set<HttpClientConnection> open = new HashSet<>(2);
    private final Deque<HttpClientConnection> idle = new ArrayDeque<>(1);
    private final Deque<Runnable> queued = new ArrayDeque<>(1);
    private int inUse;
    private boolean closed;

    NodeConnections(Loop loop, HttpClientAgent http, URI url) {
        this.loop = loop;
        this.http = http;
        this.url = url;
    }

    URI url() {
        return url;
    }

    /** Sends a call when a connection is free, unless {@code wantedFor} is done by then. */
    Future<Reply> send(Call call, boolean askForNodes, CompletableFuture<?> wantedFor) {
        if (inUse < MOST_CONNECTIONS) {
            return sendNow(call, askForNodes);
        }
        Promise<Reply> reply = Promise.promise();
        queued.add(() -> {
            if (wantedFor.isDone()) {
                reply.fail("no longer wanted");
            } else {
                sendNow(call, askForNodes).onComplete(reply);
            }
        });
        return reply.future();
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(HttpClientConnection::close);
    }

    private Future<Reply> sendNow(Call call, boolean askForNodes) {
        inUse++;
        HttpClientConnection reused = idle.pollLast();
        Future<Reply> reply = reused != null
                ? exchange(reused, call, askForNodes)
                : connect().compose(connection -> exchange(connection, call, askForNodes));
        return reply.andThen(unused -> {
            inUse--;
            while (inUse < MOST_CONNECTIONS && !queued.isEmpty()) {
                queued.remove().run();
            }
        });
    }

    private Future<HttpClientConnection> connect() {
        HttpConnectOptions options =
                new HttpConnectOptions().setHost(url.getHost()).setPort(url.getPort() < 0 ? 80 : url.getPort());
        return http.connect(options).compose(connection -> {
            if (closed) {
                connection.close();
                return Future.failedFuture(Loop.closed());
            }
            open.add(connection);
            // The request under way fails with the same error, and reports it.
            connection.exceptionHandler(unused -> {});
            connection.closeHandler(unused -> discard(connection));
            return Future.succeededFuture(connection);
        });
    }

    private Future<Reply> exchange(HttpClientConnection connection, Call call, boolean askForNodes) {
        Promise<Reply> reply = Promise.promise();
        ScheduledFuture<?> silence = loop.after(SILENCE_MS + call.extraMs(), () -> reply.tryFail("it stayed silent"));
        connection
                .request(new RequestOptions().setMethod(call.method()).setURI(call.uri()))
                .compose(request -> write(request, call, askForNodes))
                .compose(response -> response.body()
                        .map(body -> new Reply(response.statusCode(), response.headers(), body.getBytes())))
                .onComplete(reply::tryComplete, reply::tryFail);
        return reply.future().andThen(outcome -> {
            silence.cancel(false);
            if (outcome.succeeded() && open.contains(connection)) {
                idle.add(connection);
            } else {
                discard(connection);
                connection.close();
            }
        });
    }

    private static Future<HttpClientResponse> write(HttpClientRequest request, Call call, boolean askForNodes) {
        request.putHeader(HttpHeaders.ACCEPT, call.accept());
        if (askForNodes) {
            request.putHeader(Headers.NODES, "?");
        }
        if (call.id() != null) {
            request.putHeader(Headers.REQUEST_ID, call.id().toString());
        }
        return call.body() == null
                ? request.send()
                : request.putHeader(HttpHeaders.CONTENT_TYPE, Call.JSON).send(call.body());
    }

    private void discard(HttpClientConnection connection) {
        open.remove(connection);
        idle.remove(connection);
    }
}
