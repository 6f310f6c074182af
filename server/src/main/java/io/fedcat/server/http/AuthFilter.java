package io.fedcat.server.http;

import io.fedcat.model.access.Identity;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.security.Requester;
import io.fedcat.server.security.RouteAccess;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import java.util.function.Consumer;

/** The way from the network to the endpoints of one event loop. Every request takes it. */
interface AuthFilter {
    HttpServer server(Vertx vertx, HttpServerOptions options);

    void connected(HttpConnection connection);

    /** Passes the request on if its sender has what the route needs, and answers it otherwise. */
    void admit(HttpExchange exchange, RouteAccess need, Consumer<HttpExchange> endpoint);

    /** Counts the write against its sender's quotas. It does not check whether the write is allowed. */
    Identity senderOfWrite(Requester requester, RequestKind kind, int bytes);
}
