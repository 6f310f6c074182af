package io.fedcat.client.transport;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientConnection;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One client's connections to one node: a call stream, and HTTP connections. Each is opened when first needed. */
final class NodeConnections {
    private final Loop loop;
    private final Dialler dialler;
    private final URI url;
    private final WriteCopyGate copies = new WriteCopyGate(System.nanoTime());
    private @Nullable HttpCalls http;
    private @Nullable CallStream stream;
    private boolean closed;

    NodeConnections(Loop loop, Dialler dialler, URI url) {
        this.loop = loop;
        this.dialler = dialler;
        this.url = url;
    }

    URI url() {
        return url;
    }

    WriteCopyGate copies() {
        return copies;
    }

    /** Notes that the node answered a call with {@code overloaded}. */
    void overloaded(Call call) {
        dialler.traffic().overloaded(call);
    }

    Future<Reply> send(Call call, boolean askForNodes) {
        dialler.traffic().sent(call);
        dialler.catalog().asked(url);
        if (call.message() instanceof Call.Streamed message) {
            return stream().send(message, askForNodes);
        }
        if (http == null) {
            http = new HttpCalls(loop, dialler, url, this::connect);
        }
        return http.send((Call.Http) call.message(), askForNodes, call.silenceMs());
    }

    /** The open stream, or else a new one. */
    CallStream stream() {
        if (stream == null || stream.hasEnded()) {
            stream = new CallStream(loop, dialler, url, connect());
        }
        return stream;
    }

    void closeIdleStream() {
        if (stream != null && stream.isIdle()) {
            stream.end(Loop.closed());
        }
    }

    void close() {
        closed = true;
        if (stream != null) {
            stream.end(Loop.closed());
        }
        if (http != null) {
            http.close();
        }
    }

    /**
     * It dials once the loop has handled its pending events. A new connection may get the descriptor of one that was just closed,
     * and Netty would hand it that one's event, and fail it.
     */
    private Future<HttpClientConnection> connect() {
        Promise<URI> due = Promise.promise();
        loop.later(() -> due.complete(url));
        return due.future().compose(dialler::connect).compose(connection -> {
            if (closed) {
                connection.close();
                return Future.failedFuture(Loop.closed());
            }
            // The request under way fails with the same error, and reports it.
            connection.exceptionHandler(unused -> {});
            return Future.succeededFuture(connection);
        });
    }
}
