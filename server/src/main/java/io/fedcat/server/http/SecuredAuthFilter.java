package io.fedcat.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.access.Identity;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.security.Requester;
import io.fedcat.server.security.RouteAccess;
import io.fedcat.server.security.Security;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.security.MessageDigest;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The authentication filter of a node with security. It lets a request in by what this node has applied, which costs no round: a read
 * is checked again behind its barrier, and a write in the log. But it turns none away on that alone, since the key or
 * grant may have been saved a moment ago.
 */
final class SecuredAuthFilter implements AuthFilter {
    /** How long a connection may stay without showing a good credential. */
    private static final long STRANGERS_STAY_S = 10;

    /** After this it is asked to go, or a probe that keeps its connection would be cut off in mid-request. */
    private static final long STRANGERS_WELCOME_NANOS = SECONDS.toNanos(2);

    private static final AttributeKey<Guest> GUEST = AttributeKey.valueOf(Guest.class, "guest");

    private final Context loop;
    private final Security security;
    private final ReplicatedCatalog machine;
    private final ReadEndpoints reads;
    private final FairSender sender;
    private final ConnectionMemory memory;

    /** What is known of one connection. Behind a proxy, its requests may be from many. */
    private static final class Guest {
        private final long sinceNanos = System.nanoTime();
        private @Nullable String authorization;
        private Requester requester = Requester.STRANGER;
        private @Nullable Identity counted;

        String principal() {
            return counted == null ? RequestMemoryLimiter.UNIDENTIFIED : counted.principal();
        }
    }

    SecuredAuthFilter(
            Context loop,
            Security security,
            ReplicatedCatalog machine,
            ReadEndpoints reads,
            FairSender sender,
            ConnectionMemory memory) {
        this.memory = memory;
        this.sender = sender;
        this.loop = loop;
        this.security = security;
        this.machine = machine;
        this.reads = reads;
    }

    @Override
    public HttpServer server(Vertx vertx, HttpServerOptions options) {
        if (OpenSSLEngineOptions.isAvailable()) {
            options.setSslEngineOptions(new OpenSSLEngineOptions());
        }
        HttpServer server = vertx.createHttpServer(options.setSsl(true)
                .setKeyCertOptions(KeyCertOptions.wrap(security.material().get().own())));
        security.material()
                .onChange(renewed -> server.updateSSLOptions(
                        new ServerSSLOptions(options.getSslOptions())
                                .setKeyCertOptions(KeyCertOptions.wrap(renewed.own())),
                        true));
        return server;
    }

    /** By its channel, which outlives the HTTP connection when that becomes a call stream. */
    @Override
    public void connected(HttpConnection connection) {
        Channel channel = channelOf(connection);
        Guest guest = new Guest();
        channel.attr(GUEST).set(guest);
        channel.pipeline()
                .addAfter(
                        channel.pipeline().context(SslHandler.class).name(), null, sender.handlerFor(guest::principal));
        Runnable closeIfStranger = () -> {
            if (guest.counted == null) {
                channel.close();
            }
        };
        ScheduledFuture<?> deadline = channel.eventLoop().schedule(closeIfStranger, STRANGERS_STAY_S, SECONDS);
        channel.closeFuture().addListener(closed -> {
            deadline.cancel(false);
            if (guest.counted != null) {
                security.quotas().left(guest.counted);
            }
        });
    }

    @Override
    public void admit(HttpExchange exchange, RouteAccess need, Consumer<HttpExchange> endpoint) {
        Channel channel = channelOf(exchange.request().connection());
        Guest guest = channel.attr(GUEST).get();
        if (guest.counted == null && System.nanoTime() - guest.sinceNanos > STRANGERS_WELCOME_NANOS) {
            exchange.request().response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        if (need == RouteAccess.NOTHING) {
            exchange.handleWith(endpoint);
            return;
        }
        // A body that arrived while its sender is being checked would be dropped.
        HttpServerRequest request = exchange.request().pause();
        visitorOf(guest, request.getHeader(HttpHeaders.AUTHORIZATION))
                .compose(requester -> {
                    exchange.comesFrom(requester, need);
                    return authorize(exchange, need);
                })
                .onFailure(exchange::fail)
                .onSuccess(unused -> exchange.handleWith(same -> {
                    count(channel, exchange.rights().identity());
                    endpoint.accept(same);
                }))
                .onComplete(unused -> request.resume());
    }

    @Override
    public Identity senderOfWrite(Requester requester, RequestKind kind, int bytes) {
        Identity sender = requester.rightsIn(machine.view()).identity();
        security.quotas().writes(sender, kind, bytes);
        return sender;
    }

    private Future<Requester> visitorOf(Guest guest, @Nullable String authorization) {
        // In constant time: behind a proxy, the last request's secret may be another's.
        if (authorization != null
                && guest.authorization != null
                && MessageDigest.isEqual(authorization.getBytes(UTF_8), guest.authorization.getBytes(UTF_8))) {
            return Future.succeededFuture(guest.requester);
        }
        return Future.fromCompletionStage(security.authenticator().check(authorization), loop)
                .onSuccess(requester -> {
                    guest.authorization = authorization;
                    guest.requester = requester;
                });
    }

    private Future<Void> authorize(HttpExchange exchange, RouteAccess need) {
        if (passesUnconfirmed(exchange, need)) {
            return Future.succeededFuture();
        }
        Promise<Void> confirmed = Promise.promise();
        reads.whenFresh(
                exchange.principal(),
                0,
                fresh -> {
                    exchange.authorize(fresh);
                    confirmed.complete();
                },
                confirmed::tryFail);
        return confirmed.future();
    }

    /** What an admin does passes no barrier or log of its own, so only the operator's key will do without a round. */
    private boolean passesUnconfirmed(HttpExchange exchange, RouteAccess need) {
        try {
            exchange.authorize(machine.view());
            return need != RouteAccess.ADMIN || exchange.rights().identity().equals(Identity.OPERATOR);
        } catch (CatalogException perhapsStale) {
            return false;
        }
    }

    private void count(Channel channel, Identity who) {
        Guest guest = channel.attr(GUEST).get();
        Identity before = guest.counted;
        if (channel.isActive() && (before == null || !before.principal().equals(who.principal()))) {
            security.quotas().entered(who);
            try {
                memory.chargeTo(channel, who);
            } catch (CatalogException noRoom) {
                security.quotas().left(who);
                throw noRoom;
            }
            guest.counted = who;
            HeadMemory.chargeTo(channel, who.principal());
            if (before != null) {
                security.quotas().left(before);
            }
        }
    }

    private static Channel channelOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }
}
