package io.fedcat.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one connection. It dials in the background when there is something to send, and calls to a peer
 * that has just failed fail at once, so that a dead peer costs the others nothing. No call times out while a
 * large message is moving in either direction, or it would be sent again and again over a slow link.
 */
final class Link {
    private static final long REDIAL_NANOS = MILLISECONDS.toNanos(20);

    /** After a partition TCP may back off for minutes, so a connection that has gone quiet is replaced. */
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(1000);

    /** Name lookups block, and the peer loop must not. */
    private static final Executor RESOLVER = Executors.newCachedThreadPool();

    private record Pending(CompletableFuture<byte[]> reply, ScheduledFuture<?> timeout) {}

    private final EventLoop loop;
    private final Bootstrap dialler;
    private final PeerSecurity guard;
    private final InetSocketAddress address;
    private final Hello hello;
    private final LongAdder sentBytes;

    private Map<Long, Pending> pending = new HashMap<>();
    private final List<Frame> unsent = new ArrayList<>();
    private @Nullable Connection connection;
    private long lastId;
    private long redialAtNanos = System.nanoTime();
    private long quietSinceNanos;
    private long movingUntilNanos = System.nanoTime();
    private String lastFailure = "";

    Link(
            EventLoop loop,
            Bootstrap dialler,
            PeerSecurity guard,
            InetSocketAddress address,
            Hello hello,
            LongAdder sentBytes) {
        this.loop = loop;
        this.dialler = dialler;
        this.guard = guard;
        this.address = address;
        this.hello = hello;
        this.sentBytes = sentBytes;
    }

    /** Calls from one thread are sent in order. */
    CompletableFuture<byte[]> call(byte[] request, long timeoutMs) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (loop.inEventLoop()) {
            send(request, timeoutMs, reply);
        } else {
            try {
                loop.execute(() -> send(request, timeoutMs, reply));
            } catch (RejectedExecutionException closed) {
                reply.completeExceptionally(unavailable("this node's network is closed"));
            }
        }
        return reply;
    }

    /** Drops the connection, and fails every call that waits on it. */
    void reset(String why) {
        Connection dropped = connection;
        Map<Long, Pending> failed = pending;
        connection = null;
        pending = new HashMap<>();
        unsent.clear();
        lastFailure = why;
        movingUntilNanos = System.nanoTime();
        redialAtNanos = System.nanoTime() + REDIAL_NANOS;
        if (dropped != null && dropped.channel != null) {
            dropped.channel.close();
        }
        for (Pending call : failed.values()) {
            call.timeout.cancel(false);
            call.reply.completeExceptionally(unavailable(why));
        }
    }

    private void send(byte[] request, long timeoutMs, CompletableFuture<byte[]> reply) {
        if (connection == null) {
            if (System.nanoTime() - redialAtNanos < 0) {
                reply.completeExceptionally(unavailable(lastFailure));
                return;
            }
            connection = new Connection();
            quietSinceNanos = System.nanoTime();
            connection.dial();
        }
        Channel channel = connection.channel;
        if (channel != null && !channel.isWritable()) {
            reply.completeExceptionally(unavailable("it is not reading"));
            return;
        }
        long id = ++lastId;
        pending.put(id, new Pending(reply, loop.schedule(() -> timeOut(id), timeoutMs, MILLISECONDS)));
        Frame frame = new Frame(id, false, request);
        if (channel != null) {
            channel.writeAndFlush(frame, channel.voidPromise());
        } else {
            unsent.add(frame);
        }
    }

    private void timeOut(long id) {
        long movingNanos = movingUntilNanos - System.nanoTime();
        if (movingNanos > 0) {
            pending.computeIfPresent(
                    id,
                    (same, call) ->
                            new Pending(call.reply, loop.schedule(() -> timeOut(id), movingNanos, NANOSECONDS)));
            return;
        }
        if (System.nanoTime() - quietSinceNanos >= SILENCE_NANOS) {
            reset("it has gone silent");
            return;
        }
        Pending call = pending.remove(id);
        if (call != null) {
            call.reply.completeExceptionally(unavailable("it did not answer in time"));
        }
    }

    /** A status is small, and is asked of any node that announces itself, which must not hold up the roll call. */
    private void sawMovement() {
        if (hello.verb() == MessageType.STATUS) {
            return;
        }
        quietSinceNanos = System.nanoTime();
        movingUntilNanos = quietSinceNanos + SILENCE_NANOS;
    }

    private void receive(Frame frame) {
        if (frame.id() == Frame.SIGN_OF_LIFE.id()) {
            sawMovement();
            return;
        }
        quietSinceNanos = System.nanoTime();
        Problem problem = frame.failed() ? Json.readReply(frame.payload(), Problem.class) : null;
        Pending call = pending.remove(frame.id());
        if (call == null) {
            return;
        }
        call.timeout.cancel(false);
        if (problem == null) {
            call.reply.complete(frame.payload());
        } else {
            call.reply.completeExceptionally(new CatalogException(problem));
        }
    }

    private CatalogException unavailable(String why) {
        return new CatalogException(
                new Problem(ErrorCode.UNAVAILABLE, "cannot reach " + hello.calleeName() + ": " + why));
    }

    /** One attempt to connect, and its life. Once the link has moved on from it, its events are ignored. */
    private final class Connection extends SimpleChannelInboundHandler<Frame> {
        private @Nullable Channel channel;

        void dial() {
            CompletableFuture.supplyAsync(
                            () -> new InetSocketAddress(address.getHostString(), address.getPort()), RESOLVER)
                    .thenAcceptAsync(this::connect, loop);
        }

        private void connect(InetSocketAddress resolved) {
            if (resolved.isUnresolved()) {
                fail("its host name is unknown");
                return;
            }
            ChannelFuture attempt = dialler.clone()
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel opened) {
                            Frame.addCodec(opened, sentBytes).addLast(Connection.this);
                        }
                    })
                    .connect(resolved);
            attempt.addListener(unused -> {
                if (attempt.isSuccess()) {
                    guard.dial(attempt.channel(), hello.calleeName()).whenComplete((proved, doubt) -> {
                        if (doubt == null) {
                            begin(attempt.channel());
                        } else {
                            fail(String.valueOf(doubt.getMessage()));
                        }
                    });
                } else {
                    fail(String.valueOf(attempt.cause().getMessage()));
                }
            });
        }

        private void begin(Channel opened) {
            if (connection != this) {
                opened.close();
                return;
            }
            channel = opened;
            Frame.suit(opened, hello.verb());
            List<Frame> waiting = List.copyOf(unsent);
            unsent.clear();
            opened.write(new Frame(0, false, hello.encode()));
            waiting.forEach(opened::write);
            opened.flush();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            receive(frame);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof Frame.Arriving && connection == this) {
                sawMovement();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            fail("it closed the connection");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(String.valueOf(cause.getMessage()));
        }

        private void fail(String why) {
            if (connection == this) {
                reset(why);
            }
        }
    }
}
