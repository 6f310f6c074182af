package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.Headers;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.barrier.Lobby;
import io.fedcat.server.security.Need;
import io.fedcat.server.security.Security;
import io.netty.channel.EventLoop;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.ext.web.Router;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's share of the API: its listener, and the way from each route to its endpoint. */
final class ApiLoop extends VerticleBase {
    /** Room for a cut of the most tables, with the longest names. */
    private static final int LONGEST_REQUEST_LINE = 64 << 10;

    private static final int BACKLOG = 16_384;

    /** What all the event loops of a node have in common. */
    record Shared(
            NodeConfig config,
            @Nullable Security security,
            Services services,
            Metrics metrics,
            Drain drain,
            Backups backups,
            Intake intake,
            Doorway doorway,
            ReplyMemory replies,
            QueryPool queries,
            int loops) {}

    private final Shared shared;
    private final Services services;
    private @Nullable HttpServer server;

    ApiLoop(Shared shared) {
        this.shared = shared;
        this.services = shared.services;
    }

    @Override
    public Future<?> start() {
        EventLoop loop = ((ContextInternal) context).nettyEventLoop();
        Lobby lobby = new Lobby(loop, services.barrier(), Runtime.getRuntime().maxMemory() / 8 / shared.loops);
        Reads reads = new Reads(context, lobby, services, shared.drain, shared.queries);
        Cuts cuts = new Cuts(reads, shared.metrics, new EncodedTables(shared.loops));
        Entrance entrance = shared.security == null
                ? new OpenEntrance(new BrowserGuard(shared.config))
                : new GuardedEntrance(context, shared.security, services.machine(), reads);
        Writes writes = new Writes(
                context,
                shared.config,
                entrance,
                new GrantCheck(services.machine(), reads),
                shared.intake,
                services,
                reads,
                shared.metrics);
        Router router = router(
                entrance,
                new CallStream.Endpoints(
                        loop, reads, cuts, writes, shared.drain, shared.metrics, services.roster()::listings));
        HttpServerOptions options = new HttpServerOptions()
                .setMaxInitialLineLength(LONGEST_REQUEST_LINE)
                .setAcceptBacklog(BACKLOG)
                .setTcpKeepAlive(true)
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true);
        return entrance.server(vertx, options)
                .requestHandler(router)
                .invalidRequestHandler(request -> Exchange.rejectInvalid(request, shared.replies))
                // Clients hang up all the time, and their retries are the remedy.
                .exceptionHandler(unused -> {})
                .connectionHandler(connection -> {
                    shared.doorway.connected(connection);
                    Pipelining.limit(connection, shared.intake);
                    entrance.connected(connection.exceptionHandler(unused -> {}));
                })
                .listen(shared.config.member().httpPort(), shared.config.bindAddress())
                .onSuccess(listening -> server = listening);
    }

    @Override
    public Future<?> stop() {
        return requireNonNull(server).shutdown(Drain.GRACE.toMillis(), MILLISECONDS);
    }

    private Router router(Entrance entrance, CallStream.Endpoints endpoints) {
        Router router = Router.router(vertx);
        for (Route route : Route.values()) {
            add(router, entrance, route.method(), route.path(), route.need(), endpoint(route, endpoints));
        }
        for (RequestKind kind : RequestKind.values()) {
            add(
                    router,
                    entrance,
                    "POST",
                    kind.path(),
                    Need.of(kind),
                    exchange -> endpoints.writes().submit(exchange, kind));
        }
        router.route()
                .handler(routing -> Exchange.of(routing, shared.replies)
                        .fail(ErrorCode.UNKNOWN_ROUTE.exception(
                                "expected a route of docs/openapi.yaml; found %s %.200s",
                                routing.request().method(), routing.request().path())));
        for (int status : List.of(400, 404, 500)) {
            router.errorHandler(
                    status,
                    routing -> new Exchange(routing.request(), Map.of(), shared.replies)
                            .fail(ErrorCode.MALFORMED.exception(
                                    "expected a well-formed path and host; found '%.200s'",
                                    routing.request().uri())));
        }
        return router;
    }

    private Consumer<Exchange> endpoint(Route route, CallStream.Endpoints endpoints) {
        Reads reads = endpoints.reads();
        Cuts cuts = endpoints.cuts();
        Writes writes = endpoints.writes();
        ThisNode node = services.node();
        return switch (route) {
            case CUT -> cuts::ofTables;
            case TABLE_CUT -> cuts::ofTable;
            case STREAM -> exchange -> CallStream.upgrade(exchange, endpoints);
            case TABLES -> reads::tables;
            case CLAIMS -> reads::claims;
            case HISTORY -> reads::history;
            case RETENTION -> reads::retention;
            case SCHEMAS -> reads::schemas;
            case ACTIVITY -> reads::activity;
            case PINS -> reads::pins;
            case ACCESS -> reads::access;
            case CLOCK -> reads::clock;
            case READY -> reads::ready;
            case BACKUP -> exchange -> reads.whenFresh(exchange, catalog -> shared.backups.send(exchange, catalog));
            case RESTORES -> reads::restores;
            case VOTERS -> writes::listVoters;
            case ADD_VOTER -> writes::addVoter;
            case REMOVE_VOTER -> writes::removeVoter;
            case NODE, HEALTH -> exchange -> exchange.jsonUnlessStranger(node::status);
            case NODES -> exchange -> exchange.jsonLater(services.watch().roll().call(), context);
            case CONSOLE -> exchange -> Console.serve(exchange, Console.PAGE);
            case CONSOLE_FILE -> exchange -> Console.serve(exchange, exchange.pathPart("file"));
            case VOUCH -> exchange -> exchange.jsonLater(node.vouch(), context);
            case SNAPSHOT -> exchange -> exchange.jsonLater(node.snapshot(), context);
            case METRICS ->
                exchange -> context.executeBlocking(shared.metrics::scrape, false)
                        .onSuccess(text -> exchange.send(200, Metrics.MEDIA_TYPE, Buffer.buffer(text)))
                        .onFailure(exchange::fail);
        };
    }

    private void add(
            Router router, Entrance entrance, String method, String path, Need need, Consumer<Exchange> endpoint) {
        Consumer<Exchange> admitted = exchange -> {
            if (exchange.request().headers().contains(Headers.NODES) && !exchange.isFromStranger()) {
                exchange.request()
                        .response()
                        .putHeader(Headers.NODES, services.roster().listings());
            }
            if (shared.drain.hasBegun()) {
                exchange.request().response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            }
            endpoint.accept(exchange);
        };
        router.route(HttpMethod.valueOf(method), path.replaceAll("\\{(\\w+)}", ":$1"))
                .handler(routing -> entrance.admit(Exchange.of(routing, shared.replies), need, admitted));
    }
}
