package io.fedcat.server.http;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.Outbox;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamReply.Hints;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.server.security.Requester;
import io.fedcat.server.write.EncodedOutcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.net.NetSocketInternal;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The node's end of a call stream. A client that asks too much, or reads too little, is not listened to meanwhile.
 *
 * <p>It takes the connection over from Vert.x, whose queues and buffers would cost more than finding the cut does.
 */
final class CallStream extends ChannelInboundHandlerAdapter {
    private static final int MAX_UNANSWERED = 4096;
    private static final int MAX_UNSENT_BYTES = 1 << 20;
    private static final WriteBufferWaterMark MAX_UNSENT =
            new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES);

    /** What the objects of a decoded {@link Wanted} take, beyond its text. */
    private static final int BYTES_PER_WANTED = 160;

    private final String principal;
    private final ChannelHandlerContext end;
    private final Channel channel;
    private final Requester requester;
    private final FormatLevel clientLevel;
    private final Endpoints endpoints;
    private final Outbox outbox;
    private final Frames frames = new Frames(StreamRequest.MAX_BYTES);
    private final RequestMemoryLimiter.Share unfinished;

    private final ReplyMemory.Reservation unsent;
    private final RejectionPause pause;
    private final StreamWrites writes;
    private ReplyMemory.Reservation encoding;
    private long unsentBytes;
    private int unanswered;

    /** What the streams of one event loop are served by. */
    record Endpoints(
            Executor loop,
            ReadEndpoints reads,
            CutEndpoints cuts,
            WriteEndpoints writes,
            Drain drain,
            Metrics metrics,
            Supplier<String> nodeUrls) {}

    private CallStream(ChannelHandlerContext end, HttpExchange upgraded, Endpoints endpoints) {
        this.principal = upgraded.principal();
        this.requester = upgraded.requester();
        this.unfinished = endpoints.writes.shareFor(upgraded);
        this.end = end;
        this.channel = end.channel();
        this.endpoints = endpoints;
        this.pause = new RejectionPause(channel.eventLoop(), this::regulate);
        this.writes = new StreamWrites(endpoints.writes, requester, upgraded.clientLevel(), pause);
        this.outbox = new Outbox(endpoints.loop, this::transmit);
        this.clientLevel = upgraded.clientLevel();
        this.encoding = upgraded.newReservation();
        this.unsent = upgraded.newReservation();
    }

    static void upgrade(HttpExchange exchange, Endpoints endpoints) {
        endpoints.drain.refuse();
        HttpServerRequest request = exchange.request();
        String protocol = request.getHeader(HttpHeaders.UPGRADE);
        if (protocol != null && !protocol.equals(Frames.PROTOCOL) && protocol.startsWith("fedcat-stream-")) {
            // Clients of earlier releases show the message of a refused upgrade only from the status 401 on.
            throw ErrorCode.UNKNOWN_ROUTE.exception(
                    "expected the protocol %s; found %.40s. Use a client of this node's release",
                    Frames.PROTOCOL, protocol);
        }
        if (!Frames.PROTOCOL.equals(protocol)
                || !request.headers().contains(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE, true)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the headers Connection: upgrade and Upgrade: %s; found others", Frames.PROTOCOL);
        }
        request.response()
                .putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
                .putHeader(HttpHeaders.UPGRADE, Frames.PROTOCOL);
        request.toNetSocket()
                .onSuccess(socket -> takeOver((NetSocketInternal) socket, exchange, endpoints))
                .onFailure(exchange::fail);
    }

    private static void takeOver(NetSocketInternal socket, HttpExchange upgraded, Endpoints endpoints) {
        ChannelHandlerContext end = socket.channelHandlerContext();
        CallStream stream = new CallStream(end, upgraded, endpoints);
        end.channel().closeFuture().addListener(closed -> stream.unfinished.release());
        end.channel().config().setWriteBufferWaterMark(MAX_UNSENT);
        end.pipeline().addBefore(end.name(), null, stream);
        // Vert.x holds what came in the same packet as the upgrade.
        socket.handler(early -> stream.receive(early.getBytes()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf buffer) {
            byte[] bytes = ByteBufUtil.getBytes(buffer);
            buffer.release();
            receive(bytes);
        } else {
            context.fireChannelRead(message); // The end of the upgrade.
        }
    }

    /** Vert.x need not hear of it. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        regulate();
    }

    /** Clients hang up all the time, and their retries are the remedy. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    private void receive(byte[] bytes) {
        try {
            frames.feed(bytes, frame -> serve(StreamRequest.read(frame)));
            screenUnfinished();
            unfinished.hold(channel.isActive() ? frames.unfinishedBytes() : 0);
        } catch (CatalogException unreadableOrTooMuch) {
            channel.close();
        }
    }

    /** Answers a frame that is still arriving if its head alone dooms it, so that the rest need not be kept. */
    private void screenUnfinished() {
        if (frames.unfinishedBytes() < StreamWrites.MAX_HEAD_BYTES) {
            return;
        }
        ByteReader frame = frames.peekUnfinished();
        StreamRequest head = StreamRequest.readHead(frame);
        Future<EncodedOutcome> rejection = writes.screen(head.kind(), frame, frames.unfinishedLength());
        if (rejection != null) {
            frames.discardUnfinished();
            unanswered++;
            rejection.onFailure(failure -> refuse(head, failure));
        }
    }

    private void serve(StreamRequest request) {
        unanswered++;
        try {
            endpoints.drain.refuseInTurn(this);
            switch (request.kind()) {
                case CUT -> cut(request);
                case WRITE -> write(request);
            }
        } catch (RuntimeException e) {
            refuse(request, e);
        }
        if (unanswered >= MAX_UNANSWERED) {
            regulate();
        }
    }

    private void cut(StreamRequest request) {
        endpoints.reads.requireRoomForCut(principal);
        List<Wanted> tables = Wanted.decode(request.body());
        CutEndpoints.requireDistinct(tables);
        endpoints.reads.whenFresh(
                principal,
                requester,
                2L * request.body().length + (long) BYTES_PER_WANTED * tables.size(),
                CutEndpoints.namesOf(tables),
                new StreamCut(request, tables));
    }

    private final class StreamCut extends BinaryCut {
        private final StreamRequest request;

        StreamCut(StreamRequest request, List<Wanted> tables) {
            super(tables, clientLevel, endpoints.cuts.encodedTables(), endpoints.metrics::cutServed);
            this.request = request;
        }

        @Override
        Rights rightsIn(CatalogView fresh) {
            if (!channel.isWritable()) {
                throw ErrorCode.OVERLOADED.exception("this connection has not read its earlier cuts");
            }
            return requester.rightsIn(fresh);
        }

        /** The cuts of a stream are encoded one after the other, so they can share a reservation. */
        @Override
        ReplyMemory.Reservation memory() {
            return encoding;
        }

        @Override
        void send(Consumer<ByteWriter> body) {
            reply(request, 200, 0, "", out -> {
                body.accept(out);
                encoding.release();
            });
        }

        @Override
        void send(ByteBuf body) {
            ByteWriter head = StreamReply.head(new ByteWriter(), request.id(), 200, hints(request, 0, ""));
            ByteBuf length = Unpooled.copyInt(head.size() + body.readableBytes());
            // Earlier replies go first, since a client must not get an older version after a newer one.
            outbox.flush();
            // The reply keeps the room that it was encoded in, which another event loop might otherwise take.
            ReplyMemory.Reservation room = encoding;
            encoding = room.another();
            room.awaitReading(body.readableBytes());
            end.writeAndFlush(Unpooled.wrappedBuffer(length, Unpooled.wrappedBuffer(head.toArray()), body))
                    .addListener(readOrClosed -> room.release());
            unanswered--;
            regulate();
        }

        @Override
        public void fail(Throwable failure) {
            encoding.release();
            refuse(request, failure);
        }
    }

    private void write(StreamRequest request) {
        writes.submit(request.body())
                .onComplete(
                        verdict -> reply(
                                request,
                                verdict.httpStatus(),
                                verdict.clockMs(),
                                endpoints.writes.leaderUrl(),
                                body -> body.raw(verdict.json())),
                        failure -> refuse(request, failure));
    }

    private void refuse(StreamRequest request, Throwable failure) {
        Problem problem = HttpExchange.problemOf(failure);
        if (problem.code() == ErrorCode.UNAUTHENTICATED) {
            // Its credential has expired or was revoked. The client shows a new one on a new stream, or hears why not.
            channel.close();
            return;
        }
        // A closed channel is not writable either, but its client was not turned away: it has left.
        if (problem.code() == ErrorCode.OVERLOADED && channel.isActive()) {
            endpoints.metrics.callTurnedAway();
        }
        reply(request, problem.code().httpStatus(), 0, "", body -> body.raw(Json.write(problem)));
    }

    private void reply(StreamRequest request, int status, long clockMs, String leader, Consumer<ByteWriter> body) {
        Hints hints = hints(request, clockMs, leader);
        outbox.send(
                out -> out.frame(frame -> body.accept(StreamReply.head(frame, request.id(), status, hints))),
                unanswered == 1);
        // Only now, since a body that throws leaves the request to be refused.
        unanswered--;
        regulate();
    }

    private Hints hints(StreamRequest request, long clockMs, String leader) {
        return new Hints(clockMs, leader, request.wantsNodes() ? endpoints.nodeUrls.get() : "");
    }

    private void transmit(ByteWriter frames) {
        int bytes = frames.size();
        ChannelFuture written = end.writeAndFlush(end.alloc().ioBuffer(bytes).writeBytes(frames.array(), 0, bytes));
        if (!written.isDone()) {
            countUnsent(bytes);
            written.addListener(readOrClosed -> countUnsent(-bytes));
        }
        regulate();
    }

    private void countUnsent(int change) {
        unsentBytes += change;
        unsent.awaitReading(channel.isActive() ? unsentBytes : 0);
    }

    private void regulate() {
        boolean hasRoom = unanswered < MAX_UNANSWERED && channel.isWritable() && !pause.isPaused();
        if (hasRoom != channel.config().isAutoRead()) {
            channel.config().setAutoRead(hasRoom);
        }
    }
}
