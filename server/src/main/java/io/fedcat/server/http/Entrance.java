package io.fedcat.server.http;

import io.fedcat.model.access.Identity;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.security.Need;
import io.fedcat.server.security.Visitor;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import java.util.function.Consumer;

/** The way from the network to the endpoints of one event loop. Every request takes it. */
interface Entrance {
    HttpServer server(Vertx vertx, HttpServerOptions options);

    void connected(HttpConnection connection);

    /** Passes the request on if its sender has what the route needs, and answers it otherwise. */
    void admit(Exchange exchange, Need need, Consumer<Exchange> endpoint);

    /** Counts the write against its sender's quotas. It does not check whether the write is allowed. */
    Identity senderOfWrite(Visitor visitor, RequestKind kind, int bytes);
}
