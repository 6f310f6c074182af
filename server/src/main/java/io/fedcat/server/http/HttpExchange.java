package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.DamagedMemory;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.security.Requester;
import io.fedcat.server.security.RouteAccess;
import io.netty.channel.Channel;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its reply. Whatever goes wrong becomes a {@link Problem}. */
final class HttpExchange implements RouteParameters {
    static final CharSequence JSON = HttpHeaders.createOptimized("application/json");

    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");
    private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);

    private final HttpServerRequest request;
    private final Map<String, String> pathParts;
    private final ReplyMemory replies;
    private ReplyMemory.@Nullable Reservation replyMemory;
    private Requester requester = Requester.STRANGER;
    private RouteAccess need = RouteAccess.NOTHING;
    private Rights rights = Rights.OF_STRANGER;

    HttpExchange(HttpServerRequest request, Map<String, String> pathParts, ReplyMemory replies) {
        this.replies = replies;
        this.request = request;
        this.pathParts = pathParts;
    }

    static HttpExchange of(RoutingContext routing, ReplyMemory replies) {
        return new HttpExchange(routing.request(), routing.pathParams(), replies);
    }

    /** For what is not HTTP, or has a line or headers that are too long. The rest of the stream cannot be trusted. */
    static void rejectInvalid(HttpServerRequest request, ReplyMemory replies) {
        request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        new HttpExchange(request, Map.of(), replies)
                .fail(ErrorCode.MALFORMED.exception(
                        "expected an HTTP request; %.200s",
                        request.decoderResult().cause().getMessage()));
        request.connection().close();
    }

    void handleWith(Consumer<HttpExchange> endpoint) {
        try {
            endpoint.accept(this);
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    void comesFrom(Requester sender, RouteAccess routeNeeds) {
        requester = sender;
        need = routeNeeds;
        rights = sender.equals(Requester.ANYONE) ? Rights.OF_ANYONE : Rights.OF_STRANGER;
    }

    boolean isFromStranger() {
        return requester.equals(Requester.STRANGER);
    }

    Requester requester() {
        return requester;
    }

    /** Checks the sender against what the route needs, by this catalog's keys and grants. */
    void authorize(CatalogView catalog) {
        rights = requester.rightsIn(catalog);
        need.require(rights, this::table);
    }

    /** As {@link #authorize} last found them. */
    Rights rights() {
        return rights;
    }

    HttpServerRequest request() {
        return request;
    }

    /** The newest format level that the sender says it supports. */
    FormatLevel clientLevel() {
        String named = request.getHeader(Headers.LEVEL);
        return named == null ? FormatLevel.OLDEST : FormatLevel.of(parseNumber("Fedcat-Level", named));
    }

    /** One that names no level, such as curl, is refused only what it would misread. */
    void requireSupportedClient() {
        if (request.headers().contains(Headers.LEVEL)) {
            clientLevel().requireOfClient(FormatLevel.OLDEST_CLIENT, "any request");
        }
    }

    /** The level for replies on which only fedcat's own earlier clients would fail. A tool such as curl sends neither header. */
    FormatLevel parserLevel() {
        return request.getHeader(Headers.LEVEL) == null && request.getHeader(Headers.CATALOG) == null
                ? FormatLevel.NEWEST
                : clientLevel();
    }

    String pathPart(String name) {
        return requireNonNull(pathParts.get(name));
    }

    @Override
    public TableName table() {
        return TableName.parse(pathPart("table"));
    }

    @Override
    public MultiMap parameters() {
        try {
            return request.params();
        } catch (IllegalArgumentException e) {
            throw ErrorCode.MALFORMED.exception("expected a well-formed query; %.200s", e.getMessage());
        }
    }

    static long parseNumber(String what, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw ErrorCode.MALFORMED.exception("expected a number for %s; found '%.200s'", what, text);
        }
    }

    boolean isAbandoned() {
        return request.response().closed();
    }

    void json(Object value) {
        send(200, JSON, Buffer.buffer(Json.write(value)));
    }

    /** For a route that is open to all. On a node with security the status says it all. */
    void jsonUnlessStranger(Supplier<Object> value) {
        json(isFromStranger() ? Map.of() : value.get());
    }

    void jsonLater(CompletableFuture<?> value, Context loop) {
        Future.fromCompletionStage(value, loop).onSuccess(this::json).onFailure(this::fail);
    }

    /** A cached cut would be a stale one, so nothing on the way may keep a reply. */
    void send(int status, CharSequence mediaType, Buffer body) {
        HttpServerResponse response = request.response();
        if (response.ended()) {
            return;
        }
        Future<Void> sent = response.closed()
                ? Future.succeededFuture()
                : response.setStatusCode(status)
                        .putHeader(HttpHeaders.CONTENT_TYPE, mediaType)
                        .putHeader(HttpHeaders.CACHE_CONTROL, NO_STORE)
                        .end(body);
        if (!sent.isComplete()) {
            replyMemory().awaitReading(body.length());
        }
        ReplyMemory.Reservation held = replyMemory;
        if (held != null) {
            sent.onComplete(readOrClosed -> held.release());
        }
    }

    /** The memory for this request's reply. {@link #send} releases it once the client has read the reply, or has left. */
    ReplyMemory.Reservation replyMemory() {
        if (replyMemory == null) {
            replyMemory = newReservation();
        }
        return replyMemory;
    }

    /** A new, empty reservation in the sender's name. */
    ReplyMemory.Reservation newReservation() {
        Channel channel = channel();
        return replies.reservationFor(principal(), () -> PipeliningLimiter.abort(channel));
    }

    Channel channel() {
        return ((ConnectionBase) request.connection()).channel();
    }

    String principal() {
        return rights.identity().principal();
    }

    /** Logs the failure too, if it is a bug. */
    static Problem problemOf(Throwable failure) {
        if (DamagedMemory.caused(failure)) {
            throw Halt.because(
                    "its memory is damaged", () -> "Start the node again, and check the machine's memory.", failure);
        }
        Problem problem = Problem.of(failure);
        if (problem.code() == ErrorCode.INTERNAL) {
            LOG.error("A request failed unexpectedly", failure);
        }
        return problem;
    }

    void fail(Throwable failure) {
        Problem problem = problemOf(failure);
        if (problem.code().httpStatus() == 503 && !request.response().headWritten()) {
            request.response().putHeader("retry-after", "1");
        }
        if (problem.code() == ErrorCode.UNAUTHENTICATED && !request.response().headWritten()) {
            request.response().putHeader("www-authenticate", "Bearer realm=\"fedcat\"");
        }
        send(problem.code().httpStatus(), JSON, Buffer.buffer(Json.write(problem)));
    }
}
