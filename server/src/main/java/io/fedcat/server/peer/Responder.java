package io.fedcat.server.peer;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Strangers;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of one connection. Anything that it cannot understand closes the connection, and nothing more. */
final class Responder extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(Responder.class);

    /** A stranger redials many times a second. */
    private static final long WARN_EVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final AtomicLong WARN_AT_NANOS = new AtomicLong(System.nanoTime());

    private static final long RELAY_SIGN_EVERY_MS = 250;

    private final NodeConfig config;
    private final PeerSecurity guard;
    private final Map<MessageType, Peers.Handler> handlers;
    private final Strangers strangers;
    private final Supplier<FormatLevel> level;
    private @Nullable Hello hello;
    private final AtomicInteger unanswered = new AtomicInteger();

    Responder(
            NodeConfig config,
            PeerSecurity guard,
            Map<MessageType, Peers.Handler> handlers,
            Strangers strangers,
            Supplier<FormatLevel> level) {
        this.level = level;
        this.config = config;
        this.guard = guard;
        this.handlers = handlers;
        this.strangers = strangers;
    }

    /** Until its {@link Hello} has passed, a connection is a stranger's. A voter that runs out of open files must halt. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel channel = context.channel();
        InetSocketAddress from = (InetSocketAddress) channel.remoteAddress();
        // An ordinary close would keep the file open while TLS says its farewell.
        Runnable close = () -> channel.unsafe().close(channel.newPromise());
        strangers.arrived(from, close);
        channel.closeFuture().addListener(closed -> strangers.ended(from, close));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame request)
            throws IOException, GeneralSecurityException {
        if (!context.channel().isActive()) {
            return;
        }
        if (hello == null) {
            Hello offered = admit(Hello.decode(request.payload()));
            guard.requirePeer(context.channel(), offered.from().name());
            hello = offered;
            strangers.recognised((InetSocketAddress) context.channel().remoteAddress());
            Frame.suit(context.channel(), hello.verb());
            if (hello.verb() == MessageType.RELAY) {
                keepCallerWaiting(context);
            }
            return;
        }
        unanswered.incrementAndGet();
        answer(hello, request.payload())
                .whenComplete((reply, failure) -> unanswered.decrementAndGet())
                .whenComplete((reply, failure) -> context.writeAndFlush(
                        failure == null
                                ? new Frame(request.id(), false, reply)
                                : new Frame(request.id(), true, Json.write(Problem.of(failure))),
                        context.voidPromise()));
    }

    /** The level is checked after the reply was made, since it may rise meanwhile. */
    private CompletableFuture<byte[]> answer(Hello caller, byte[] request) {
        CompletableFuture<byte[]> reply =
                requireNonNull(handlers.get(caller.verb())).handle(caller.from(), request);
        return !caller.verb().feedsReplica()
                ? reply
                : reply.thenApply(made -> {
                    FormatLevel needed = level.get();
                    if (!caller.supported().has(needed)) {
                        throw ErrorCode.UNAVAILABLE.exception(
                                "expected a read replica that supports format level %s; found that %s supports only %s. Upgrade it",
                                needed, caller.from().name(), caller.supported());
                    }
                    return made;
                });
    }

    /** The caller cannot tell a slow link from a dead one, since its kernel and any proxy take its bytes at once. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Frame.Arriving && hello != null) {
            giveSignOfLife(context);
        }
    }

    /** Only a relay can see whether the second link is moving, so its own call's timeout stands in for the caller's. */
    private void keepCallerWaiting(ChannelHandlerContext context) {
        ScheduledFuture<?> signs = context.executor()
                .scheduleWithFixedDelay(
                        () -> {
                            if (unanswered.get() > 0) {
                                giveSignOfLife(context);
                            }
                        },
                        RELAY_SIGN_EVERY_MS,
                        RELAY_SIGN_EVERY_MS,
                        TimeUnit.MILLISECONDS);
        context.channel().closeFuture().addListener(closed -> signs.cancel(false));
    }

    private static void giveSignOfLife(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            context.writeAndFlush(Frame.SIGN_OF_LIFE, context.voidPromise());
        }
    }

    /** A peer that does not read its replies is not read from, so it cannot fill this node's memory. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && System.nanoTime() - WARN_AT_NANOS.get() >= 0) {
            WARN_AT_NANOS.set(System.nanoTime() + WARN_EVERY_NANOS);
            LOG.warn("Closing a peer connection from {}: {}", context.channel().remoteAddress(), cause.toString());
        }
        context.close();
    }

    private Hello admit(Hello offered) {
        if (!offered.cluster().equals(config.cluster()) || !offered.isFor(config.member())) {
            throw ErrorCode.BAD_MEMBERSHIP.exception(
                    "expected a call for %s of cluster %s; found one for %.64s of cluster %.64s",
                    config.member().name(), config.cluster(), offered.to(), offered.cluster());
        }
        return offered;
    }
}
