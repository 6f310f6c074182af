package io.fedcat.client.transport;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientConnection;
import java.net.URI;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's connections to one node: a call stream, and HTTP connections. Each is opened when first needed. */
final class NodeConnections {
    private final Loop loop;
    private final Dialler dialler;
    private final URI url;
    private final WriteCopyGate copies = new WriteCopyGate(System.nanoTime());
    private @Nullable HttpCalls http;
    private @Nullable CallStream stream;

    /** Takes the renewals that would stand behind many writes. Few clients ever need it. */
    private @Nullable CallStream bypass;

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
            return (message.urgent() ? streamForUrgentCall() : stream()).send(message, askForNodes);
        }
        if (http == null) {
            http = new HttpCalls(loop, dialler, url, this::connect);
        }
        return http.send((Call.Http) call.message(), askForNodes, call.silenceMs());
    }

    /** The open stream, or else a new one. */
    CallStream stream() {
        stream = openOrNew(stream);
        return stream;
    }

    /** A node may refuse a second connection, so the call after a bypass has failed takes the usual stream. */
    private CallStream streamForUrgentCall() {
        if (bypass != null && bypass.hasEnded()) {
            bypass = null;
        } else if (stream != null && stream.isCrowded()) {
            bypass = openOrNew(bypass);
        }
        return bypass != null ? bypass : stream();
    }

    private CallStream openOrNew(@Nullable CallStream known) {
        return known == null || known.hasEnded() ? new CallStream(loop, dialler, url, connect()) : known;
    }

    private Stream<CallStream> streams() {
        return Stream.concat(Stream.ofNullable(stream), Stream.ofNullable(bypass));
    }

    void closeIdleStream() {
        boolean wasBypassOpen = bypass != null && !bypass.hasEnded();
        streams().filter(CallStream::isIdle).forEach(idle -> idle.end(Loop.closed()));
        if (wasBypassOpen && bypass != null && bypass.hasEnded()) {
            bypass = null;
        }
    }

    void close() {
        closed = true;
        streams().forEach(open -> open.end(Loop.closed()));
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
