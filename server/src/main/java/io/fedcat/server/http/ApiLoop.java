package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.Headers;
import io.fedcat.model.Limits;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.server.query.QueryPool;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.security.RouteAccess;
import io.fedcat.server.security.Security;
import io.netty.channel.EventLoop;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.ContextInternal;
import io.vertx.ext.web.Router;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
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
            BackupEndpoint backups,
            RequestMemoryLimiter requestMemory,
            ConnectionLimiter connectionLimiter,
            ConnectionMemory connectionMemory,
            ReplyMemory replies,
            QueryPool queries,
            WriteParser parser,
            EncodedTables.Shared encodings,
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
        ReadQueue readQueue = new ReadQueue(
                loop,
                services.barrier(),
                Runtime.getRuntime().maxMemory() / 8 / shared.loops,
                shared.security == null ? ReadQueue.LONG_TURN_NANOS : ReadQueue.SHORT_TURN_NANOS);
        ReadEndpoints reads = new ReadEndpoints(context, readQueue, services, shared.drain, shared.queries);
        CutEndpoints cuts = new CutEndpoints(reads, shared.metrics, new EncodedTables(shared.loops, shared.encodings));
        AuthFilter authFilter = shared.security == null
                ? new UnsecuredAuthFilter(new BrowserGuard(shared.config))
                : new SecuredAuthFilter(
                        context,
                        shared.security,
                        services.machine(),
                        reads,
                        new FairSender(loop),
                        shared.connectionMemory);
        WriteEndpoints writes = new WriteEndpoints(
                context,
                shared.config,
                authFilter,
                new GrantCheck(services.machine(), reads),
                shared.requestMemory,
                shared.parser,
                services,
                reads,
                shared.metrics);
        CallStream.Endpoints endpoints = new CallStream.Endpoints(
                loop, reads, cuts, writes, shared.drain, shared.metrics, services.nodeDirectory()::listings);
        CutShortcut requests = new CutShortcut(
                target(authFilter, Route.CUT, endpoints),
                target(authFilter, Route.TABLE_CUT, endpoints),
                router(authFilter, endpoints));
        HttpServerOptions options = new HttpServerOptions()
                .setMaxInitialLineLength(LONGEST_REQUEST_LINE)
                .setMaxHeaderSize(Limits.HEADER_BYTES)
                .setAcceptBacklog(BACKLOG)
                .setTcpKeepAlive(true)
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true);
        return authFilter
                .server(vertx, options)
                .requestHandler(new CatalogCheck(services, shared.replies, requests))
                .invalidRequestHandler(request -> HttpExchange.rejectInvalid(request, shared.replies))
                // Clients hang up all the time, and their retries are the remedy.
                .exceptionHandler(unused -> {})
                .connectionHandler(connection -> {
                    shared.connectionLimiter.connected(connection);
                    PipeliningLimiter.limit(connection, shared.requestMemory);
                    authFilter.connected(connection.exceptionHandler(unused -> {}));
                })
                .listen(shared.config.member().httpPort(), shared.config.bindAddress())
                .onSuccess(listening -> server = listening);
    }

    @Override
    public Future<?> stop() {
        return requireNonNull(server).shutdown(Drain.GRACE.toMillis(), MILLISECONDS);
    }

    private Router router(AuthFilter authFilter, CallStream.Endpoints endpoints) {
        Router router = Router.router(vertx);
        for (Route route : Route.values()) {
            add(router, authFilter, route.method(), route.path(), request -> route.need(), endpoint(route, endpoints));
        }
        for (RequestKind kind : RequestKind.values()) {
            add(
                    router,
                    authFilter,
                    "POST",
                    kind.path(),
                    request -> WriteEndpoints.accessBeforeBody(request, kind),
                    exchange -> endpoints.writes().submit(exchange, kind));
        }
        router.route()
                .handler(routing -> HttpExchange.of(routing, shared.replies)
                        .fail(ErrorCode.UNKNOWN_ROUTE.exception(
                                "expected a route of docs/openapi.yaml; found %s %.200s",
                                routing.request().method(), routing.request().path())));
        for (int status : List.of(400, 404, 500)) {
            router.errorHandler(
                    status,
                    routing -> new HttpExchange(routing.request(), Map.of(), shared.replies)
                            .fail(ErrorCode.MALFORMED.exception(
                                    "expected a well-formed path and host; found '%.200s'",
                                    routing.request().uri())));
        }
        return router;
    }

    private Consumer<HttpExchange> endpoint(Route route, CallStream.Endpoints endpoints) {
        ReadEndpoints reads = endpoints.reads();
        CutEndpoints cuts = endpoints.cuts();
        WriteEndpoints writes = endpoints.writes();
        ThisNode node = services.node();
        return switch (route) {
            case CUT -> cuts::ofTables;
            case TABLE_CUT -> cuts::ofTable;
            case STREAM -> exchange -> CallStream.upgrade(exchange, endpoints);
            case TABLES,
                    TABLE_HEALTH,
                    TROUBLED_TABLES,
                    CLAIMS,
                    HISTORY,
                    RETENTION,
                    RETENTION_UPDATE,
                    PROGRESS,
                    ROW_COUNTS,
                    SCHEMAS,
                    ACTIVITY,
                    PINS,
                    RESTORES -> exchange -> reads.query(route, exchange);
            case REPORTS ->
                new ReportEndpoint(context, services, new GrantCheck(services.machine(), reads), shared.requestMemory)
                        ::accept;
            case ACCESS -> reads::access;
            case CLOCK -> reads::clock;
            case READY -> reads::ready;
            case BACKUP ->
                exchange -> reads.whenFresh(exchange, confirmed -> shared.backups.send(exchange, confirmed.level()));
            case VOTERS -> writes::listVoters;
            case ADD_VOTER -> writes::addVoter;
            case REMOVE_VOTER -> writes::removeVoter;
            case UPGRADE -> writes::raiseLevel;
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
            Router router,
            AuthFilter authFilter,
            String method,
            String path,
            Function<HttpServerRequest, RouteAccess> need,
            Consumer<HttpExchange> endpoint) {
        Consumer<HttpExchange> admitted = withHints(endpoint);
        router.route(HttpMethod.valueOf(method), path.replaceAll("\\{(\\w+)}", ":$1"))
                .handler(routing -> authFilter.admit(
                        HttpExchange.of(routing, shared.replies), need.apply(routing.request()), admitted));
    }

    private CutShortcut.Target target(AuthFilter authFilter, Route route, CallStream.Endpoints endpoints) {
        Consumer<HttpExchange> admitted = withHints(endpoint(route, endpoints));
        return (request, pathParts) ->
                authFilter.admit(new HttpExchange(request, pathParts, shared.replies), route.need(), admitted);
    }

    private Consumer<HttpExchange> withHints(Consumer<HttpExchange> endpoint) {
        return exchange -> {
            CatalogTag tag = services.machine().tag();
            if (tag != null && !exchange.isFromStranger()) {
                exchange.request().response().putHeader(Headers.CATALOG, tag.toString());
            }
            exchange.requireSupportedClient();
            if (exchange.request().headers().contains(Headers.NODES) && !exchange.isFromStranger()) {
                // Only a client of an earlier release does this. It would go from node to node, whatever their
                // catalogs.
                if (!exchange.request().headers().contains(Headers.CATALOG)) {
                    throw ErrorCode.UNKNOWN_ROUTE.exception(
                            "expected the header Fedcat-Catalog beside Fedcat-Nodes; found none. Upgrade this client");
                }
                exchange.request()
                        .response()
                        .putHeader(Headers.NODES, services.nodeDirectory().listings());
            }
            if (shared.drain.hasBegun()) {
                exchange.request().response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            }
            endpoint.accept(exchange);
        };
    }
}
