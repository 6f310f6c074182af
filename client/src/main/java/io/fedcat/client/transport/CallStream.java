package io.fedcat.client.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.Outbox;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.table.CatalogTag;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import io.vertx.core.net.NetSocket;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a call stream. When it ends, for whatever reason, every call that waits on it fails.
 *
 * <p>Vert.x connects and upgrades. The frames then go past its HTTP layer, which would double their cost.
 */
final class CallStream extends ChannelInboundHandlerAdapter {
    private static final int TRUSTED_BYTES = 8 << 20;
    private static final int MAX_READ_BYTES = 64 << 10;
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[MAX_READ_BYTES]);

    /** Left to itself, it shrinks to fit the deltas, and then a whole table takes three system calls to read. */
    private static final RecvByteBufAllocator READS =
            new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, MAX_READ_BYTES);

    private record Pending(Promise<Reply> reply, long sentAtNanos, int bytes) {}

    private final Loop loop;
    private final Future<HttpClientConnection> connection;
    private final Future<ChannelHandlerContext> socket;

    private final Outbox outbox;
    private final Frames frames = new Frames(StreamReply.MAX_BYTES, TRUSTED_BYTES);

    /** Oldest first. */
    private final Map<Long, Pending> pending = new LinkedHashMap<>(4);

    private long pendingBytes;
    private long lastId;

    /** A denial of the upgrade says nothing of later calls: the credential or its grants may have been mended by then. */
    private long lastIdBeforeUpgrade = Long.MAX_VALUE;

    private long heardAtNanos = System.nanoTime();
    private @Nullable CatalogTag named;
    private boolean watching;
    private boolean ended;

    CallStream(Loop loop, Dialler dialler, URI node, Future<HttpClientConnection> connection) {
        this.loop = loop;
        this.connection = connection;

        this.socket = connection.compose(open -> {
            ChannelHandlerContext end =
                    ((UnpooledHttpClientConnection) open).unwrap().channelHandlerContext();
            end.channel().config().setRecvByteBufAllocator(READS);
            lastIdBeforeUpgrade = lastId;
            return upgrade(dialler, node, open).map(unused -> takeOver(end));
        });

        this.outbox = new Outbox(loop::later, out -> write(out.toArray()));
        // It may be opened ahead of need, and a refusal says nothing of a call that is made later.
        socket.onFailure(refusal -> {
            if (!ended) {
                loop.later(() -> end(refusal));
            }
        });
    }

    /** The catalog that the node named when it accepted the stream. */
    Future<CatalogTag> catalog() {
        return socket.map(unused -> requireNonNull(named));
    }

    boolean hasEnded() {
        return ended;
    }

    /** Whether a new call could stand behind more than the node takes in with one read. Calls that have timed out count too. */
    boolean isCrowded() {
        return !ended && pendingBytes > MAX_READ_BYTES;
    }

    boolean isIdle() {
        return pending.isEmpty();
    }

    Future<Reply> send(Call.Streamed message, boolean askForNodes) {
        Promise<Reply> reply = Promise.promise();
        pending.put(++lastId, new Pending(reply, System.nanoTime(), message.body().length));
        pendingBytes += message.body().length;

        if (!watching) {
            watchOldestCall();
        }
        boolean alone = message.kind() == StreamRequest.Kind.CUT;
        outbox.send(new StreamRequest(lastId, message.kind(), askForNodes, message.body())::write, alone);
        return reply.future();
    }

    void end(Throwable why) {
        if (ended) {
            return;
        }
        ended = true;
        socket.onSuccess(ChannelHandlerContext::close);
        connection.onSuccess(HttpClientConnection::close);
        Map<Long, Pending> failed = new LinkedHashMap<>(pending);
        pending.clear();
        failed.forEach((id, call) -> call.reply.fail(
                id > lastIdBeforeUpgrade && Reply.isDenial(why)
                        ? ErrorCode.UNAVAILABLE.exception("it refused a connection that was opened before this call")
                        : why));
    }

    private Future<NetSocket> upgrade(Dialler dialler, URI node, HttpClientConnection connection) {
        RequestOptions options = new RequestOptions()
                .setURI(Frames.PATH)
                .putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
                .putHeader(HttpHeaders.UPGRADE, Frames.PROTOCOL);
        return dialler.request(connection, options)
                // Without a handler of its own, the request would log the socket's eventual close as an error.
                .compose(request -> request.exceptionHandler(unused -> {}).connect())
                .compose(response -> {
                    named = dialler.checkCatalog(node, response, false);
                    if (response.statusCode() >= 401
                            && "application/json".equals(response.getHeader(HttpHeaders.CONTENT_TYPE))) {
                        return response.body().map(body -> {
                            throw new CatalogException(Json.readReply(body.getBytes(), Problem.class));
                        });
                    }
                    if (response.statusCode() != 101) {
                        throw ErrorCode.UNAVAILABLE.exception(
                                "expected an upgrade to %s; found status %d. A proxy on the way must pass upgrades on.",
                                Frames.PROTOCOL, response.statusCode());
                    }
                    return Future.succeededFuture(response.netSocket());
                });
    }

    private ChannelHandlerContext takeOver(ChannelHandlerContext end) {
        end.pipeline().addBefore(end.name(), null, this);
        return end;
    }

    private void write(byte[] bytes) {
        socket.onComplete(
                end -> end.writeAndFlush(end.alloc().ioBuffer(bytes.length).writeBytes(bytes), end.voidPromise()),
                this::end);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf buffer) {
            loop.execute(() -> receive(buffer));
        } else {
            context.fireChannelRead(message); // The end of the upgrade.
        }
    }

    /** Vert.x need not hear of it. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, ErrorCode.UNAVAILABLE.exception("it closed the connection"));
        context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        loop.execute(() -> end(cause));
    }

    private void receive(ByteBuf buffer) {
        heardAtNanos = System.nanoTime();
        byte[] bytes = SCRATCH.get();
        try {
            while (buffer.isReadable()) {
                int count = Math.min(buffer.readableBytes(), bytes.length);
                buffer.readBytes(bytes, 0, count);
                frames.feed(bytes, count, frame -> deliver(StreamReply.read(frame)));
            }
        } catch (CatalogException e) {
            end(e);
        } finally {
            buffer.release();
        }
    }

    private void deliver(StreamReply reply) {
        Pending call = pending.remove(reply.id());
        if (call != null) {
            pendingBytes -= call.bytes;
            call.reply.complete(new Reply(reply.status(), reply.hints(), reply.body()));
        }
    }

    /** One timer serves all calls, and none runs while the stream is idle. Any byte ends a silence, since a reply may be large. */
    private void watchOldestCall() {
        watching = !pending.isEmpty();
        if (watching) {
            Pending oldest = pending.values().iterator().next();
            long now = System.nanoTime();
            long silentNanos = Math.min(now - oldest.sentAtNanos, now - heardAtNanos);
            long leftNanos = MILLISECONDS.toNanos(Call.SILENCE_MS + Call.sendingMs(oldest.bytes)) - silentNanos;
            if (leftNanos <= 0) {
                end(ErrorCode.UNAVAILABLE.exception("it stayed silent"));
            } else {
                // The next oldest call may be allowed less than this one.
                loop.after(Math.min(NANOSECONDS.toMillis(leftNanos), Call.SILENCE_MS) + 1, this::watchOldestCall);
            }
        }
    }
}
