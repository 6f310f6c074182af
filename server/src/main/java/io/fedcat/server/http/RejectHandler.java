package io.fedcat.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** Answers whatever a connection sends with {@code overloaded}, and closes it. It parses nothing, so it costs little. */
@ChannelHandler.Sharable
final class RejectHandler extends SimpleChannelInboundHandler<ByteBuf> {
    /** TLS's fatal alert {@code internal_error}. To say more would take a handshake, the very work that there is no time for. */
    static final RejectHandler BEFORE_HANDSHAKE = new RejectHandler(new byte[] {21, 3, 3, 0, 2, 2, 80});

    private static final long SILENCE_S = 3;
    private static final Map<Long, RejectHandler> BY_HINT = new ConcurrentHashMap<>();

    private final ByteBuf reply;

    private RejectHandler(byte[] reply) {
        this.reply = Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeBytes(reply));
    }

    /** Each is kept for good, so there must be few different hints. */
    static RejectHandler withHint(long retryAfterMs) {
        return BY_HINT.computeIfAbsent(retryAfterMs, hint -> new RejectHandler(overHttp(hint)));
    }

    /** @param accepted has no event loop yet */
    void give(Channel accepted, EventLoop loop) {
        accepted.pipeline().addLast(this);
        loop.register(accepted);
        Future<?> silence = loop.schedule(() -> accepted.close(), SILENCE_S, SECONDS);
        accepted.closeFuture().addListener(closed -> silence.cancel(false));
    }

    /** It waits for the request, since closing a socket with unread bytes resets it, and the reply might be lost. */
    @Override
    protected void channelRead0(ChannelHandlerContext connection, ByteBuf request) {
        connection.writeAndFlush(reply.duplicate()).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext connection, Throwable cause) {
        connection.close();
    }

    private static byte[] overHttp(long retryAfterMs) {
        byte[] body = Json.write(new Problem(
                ErrorCode.OVERLOADED, "this node gets more new connections than it can serve", retryAfterMs));
        return String.join(
                        "\r\n",
                        "HTTP/1.1 503 Service Unavailable",
                        "retry-after: 1",
                        "connection: close",
                        "cache-control: no-store",
                        "content-type: application/json",
                        "content-length: " + body.length,
                        "",
                        new String(body, UTF_8))
                .getBytes(UTF_8);
    }
}
