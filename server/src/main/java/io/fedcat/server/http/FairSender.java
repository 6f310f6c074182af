package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the large replies of one event loop in pieces, with the principals taking turns. TLS encrypts all that it is given
 * before it returns, which for a reply of megabytes would hold up every other client of the loop for many milliseconds.
 *
 * <p>Only its event loop may use it.
 */
final class FairSender {
    static final int PIECE_BYTES = 64 << 10;

    private static final long TURN_NANOS = MICROSECONDS.toNanos(200);

    private final ScheduledExecutorService loop;

    /** The connections that are ready for their next piece, by principal and in the order of the turns. */
    private final Map<String, Queue<Connection>> ready = new LinkedHashMap<>();

    private boolean scheduled;

    FairSender(ScheduledExecutorService loop) {
        this.loop = loop;
    }

    /** The handler for one connection. Its place is next to TLS, on the side of the plain text. */
    ChannelHandler handlerFor(Supplier<String> principal) {
        return new Connection(principal);
    }

    private void awaitTurn(Connection connection) {
        ready.computeIfAbsent(connection.principal.get(), first -> new ArrayDeque<>())
                .add(connection);
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!scheduled && !ready.isEmpty()) {
            scheduled = true;
            // Unlike a task that is merely queued, this waits until the loop has read its sockets.
            var unused = loop.schedule(this::sendForATurn, 0, NANOSECONDS);
        }
    }

    private void sendForATurn() {
        long startNanos = System.nanoTime();
        try {
            do {
                next().sendPiece();
            } while (!ready.isEmpty() && System.nanoTime() - startNanos < TURN_NANOS);
        } finally {
            scheduled = false;
            scheduleTurn();
        }
    }

    private Connection next() {
        String principal = ready.keySet().iterator().next();
        Queue<Connection> connections = requireNonNull(ready.remove(principal));
        if (connections.size() > 1) {
            ready.put(principal, connections);
        }
        return connections.remove();
    }

    private final class Connection extends ChannelOutboundHandlerAdapter {
        private final Supplier<String> principal;
        private @Nullable ChannelHandlerContext context;

        /** What is left of a large write, and all the writes behind it. It counts against the channel's writability. */
        private @Nullable CoalescingBufferQueue backlog;

        Connection(Supplier<String> principal) {
            this.principal = principal;
        }

        @Override
        public void write(ChannelHandlerContext here, Object message, ChannelPromise promise) {
            ByteBuf bytes = (ByteBuf) message;
            if (backlog != null) {
                backlog.add(bytes, promise);
            } else if (bytes.readableBytes() <= PIECE_BYTES) {
                here.write(bytes, promise);
            } else {
                context = here;
                backlog = new CoalescingBufferQueue(here.channel(), 4, true);
                backlog.add(bytes, promise);
                awaitTurn(this);
            }
        }

        /** The next piece waits until the socket has taken this one, so a client that does not read costs no encryption. */
        private void sendPiece() {
            CoalescingBufferQueue rest = requireNonNull(backlog);
            ChannelHandlerContext here = requireNonNull(context);
            ChannelPromise sent = here.newPromise();
            ByteBuf piece = rest.remove(PIECE_BYTES, sent);
            if (rest.isEmpty()) {
                backlog = null;
            } else {
                sent.addListener(done -> {
                    if (done.isSuccess()) {
                        awaitTurn(this);
                    } else {
                        backlog = null;
                        rest.releaseAndFailAll(done.cause());
                        here.close();
                    }
                });
            }
            here.writeAndFlush(piece, sent);
        }
    }
}
