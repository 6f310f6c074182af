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

/** The authentication filter of a node without security. It admits every request that does not come from another site's web page. */
record UnsecuredAuthFilter(BrowserGuard browsers) implements AuthFilter {
    @Override
    public HttpServer server(Vertx vertx, HttpServerOptions options) {
        return vertx.createHttpServer(options);
    }

    @Override
    public void connected(HttpConnection connection) {}

    @Override
    public void admit(HttpExchange exchange, RouteAccess need, Consumer<HttpExchange> endpoint) {
        exchange.comesFrom(Requester.ANYONE, need);
        exchange.handleWith(same -> {
            browsers.check(same.request());
            endpoint.accept(same);
        });
    }

    @Override
    public Identity senderOfWrite(Requester requester, RequestKind kind, int bytes) {
        return Identity.ANYONE;
    }
}
