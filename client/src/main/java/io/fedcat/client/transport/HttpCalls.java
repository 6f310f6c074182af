package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.Headers;
import io.fedcat.model.stream.StreamReply.Hints;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.RequestOptions;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keep-alive HTTP connections to one node. Each carries a request at a time, since some wait long for their answers. */
final class HttpCalls {
    private static final int MAX_IDLE = 16;

    private final Loop loop;
    private final Dialler dialler;
    private final URI node;
    private final Supplier<Future<HttpClientConnection>> connect;
    private final Set<HttpClientConnection> open = new HashSet<>();
    private final Deque<HttpClientConnection> idle = new ArrayDeque<>();

    HttpCalls(Loop loop, Dialler dialler, URI node, Supplier<Future<HttpClientConnection>> connect) {
        this.loop = loop;
        this.dialler = dialler;
        this.node = node;
        this.connect = connect;
    }

    Future<Reply> send(Call.Http message, boolean askForNodes, long silenceMs) {
        RequestOptions request = new RequestOptions()
                .setMethod(message.method())
                .setURI(message.uri().get());
        if (askForNodes) {
            request.putHeader(Headers.NODES, "?");
        }
        HttpClientConnection reused = idle.pollLast();
        return reused != null
                ? exchange(reused, request, message, silenceMs)
                : connect.get().compose(connection -> {
                    open.add(connection);
                    connection.closeHandler(unused -> discard(connection));
                    return exchange(connection, request, message, silenceMs);
                });
    }

    void close() {
        List.copyOf(open).forEach(HttpClientConnection::close);
    }

    private Future<Reply> exchange(
            HttpClientConnection connection, RequestOptions request, Call.Http message, long silenceMs) {
        Buffer content = message.body();
        Promise<Reply> reply = Promise.promise();
        Silence silence = new Silence(
                silenceMs + Call.sendingMs(content == null ? 0 : content.length()),
                () -> reply.tryFail("it stayed silent"));
        dialler.request(connection, request)
                .compose(open -> content == null ? open.send() : open.send(content))
                .compose(response -> bodyOf(response, message.sink(), silence, reply)
                        .map(body -> new Reply(
                                response.statusCode(),
                                hintsOf(response),
                                body.getBytes(),
                                dialler.checkCatalog(node, response, Call.isAboutNode(request.getURI())))))
                .onComplete(reply::tryComplete, reply::tryFail);
        return reply.future().andThen(outcome -> {
            silence.stop();
            if (outcome.succeeded() && open.contains(connection) && idle.size() < MAX_IDLE) {
                idle.add(connection);
            } else {
                discard(connection);
                connection.close();
            }
        });
    }

    private static Future<Buffer> bodyOf(
            HttpClientResponse response, @Nullable Consumer<byte[]> sink, Silence silence, Promise<Reply> reply) {
        if (sink == null || response.statusCode() != 200) {
            return response.handler(part -> silence.broken()).body();
        }
        return response.handler(part -> {
                    silence.broken();
                    try {
                        if (!reply.future().isComplete()) {
                            sink.accept(part.getBytes());
                        }
                    } catch (UncheckedIOException e) {
                        reply.tryFail(e);
                    }
                })
                .end()
                .map(Buffer.buffer());
    }

    /** Gives a reply up once none of it has come for some time. A large one may take far longer than that in all. */
    private final class Silence {
        private final long allowedMs;
        private final Runnable giveUp;
        private long sinceNanos = System.nanoTime();
        private boolean stopped;
        private ScheduledFuture<?> timer;

        Silence(long allowedMs, Runnable giveUp) {
            this.allowedMs = allowedMs;
            this.giveUp = giveUp;
            this.timer = loop.after(allowedMs, this::check);
        }

        void broken() {
            sinceNanos = System.nanoTime();
        }

        void stop() {
            stopped = true;
            timer.cancel(false);
        }

        private void check() {
            long leftMs = allowedMs - NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
            if (leftMs <= 0) {
                giveUp.run();
            } else if (!stopped) {
                timer = loop.after(leftMs, this::check);
            }
        }
    }

    private static Hints hintsOf(HttpClientResponse response) {
        return new Hints(0, "", Objects.requireNonNullElse(response.getHeader(Headers.NODES), ""));
    }

    private void discard(HttpClientConnection connection) {
        open.remove(connection);
        idle.remove(connection);
    }
}
