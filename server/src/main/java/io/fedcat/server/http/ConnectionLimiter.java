package io.fedcat.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.fedcat.model.access.Strangers;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.admission.QueueLimit;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns new connections away when the event loops cannot keep up with them, and before they take the last of
 * the node's open files or of its {@link ConnectionMemory}. A voter that cannot open its term or a new part of its log must halt, and a crowd that does that
 * to one voter goes on to the next.
 *
 * <p>It sits on the listener, since connections would otherwise pile up, open, in front of a busy event loop.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
    private static final AttributeKey<Boolean> COUNTED = AttributeKey.valueOf("fedcat.counted");
    private static final long WARN_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** For the node's libraries, log, peers and the strangers at its peer port, it keeps this many and a part of all. */
    private static final int KEPT_FILES = 400 + Strangers.MOST;

    private static final int KEPT_PART = 32;

    /** For each event loop: a fifth of a second of its work, as when a node's clients come over after its failure. */
    private static final int MAX_NEWCOMERS_AT_FIRST = 1024;

    /** So few, since a client that waits 100 ms connects to a second node as well. */
    private static final int MAX_NEWCOMERS_ONCE_LASTING = 32;

    /** A displaced stranger keeps its file until its event loop closes it, so displacing begins this part below the limit on files. */
    private static final int CLOSING_PART = 16;

    private final long mostConnections;

    /** Beyond so many, a new connection needs a stranger's place. */
    private final long places;

    /** A client has one cut under way, so those that are connected can only wait longer. New ones have no such bound, and would bury them. */
    private final Newcomers newcomers = new Newcomers();

    private final HandshakeWindow handshakes;
    private final QueueLimit limit;
    private final boolean secured;
    private final ConnectionMemory memory;
    private final AtomicLong turnedAway = new AtomicLong();
    private final AtomicLong connections = new AtomicLong();
    private final AtomicBoolean onListener = new AtomicBoolean();
    private long warnAtNanos = System.nanoTime();

    ConnectionLimiter(int loops, @Nullable SecurityConfig security, ConnectionMemory memory) {
        this.memory = memory;
        this.limit = new QueueLimit(
                (long) loops * MAX_NEWCOMERS_AT_FIRST, (long) loops * MAX_NEWCOMERS_ONCE_LASTING, System.nanoTime());
        this.handshakes = new HandshakeWindow(loops, System.nanoTime());
        this.secured = security != null;
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        mostConnections = Math.max(files / 4, files - files / KEPT_PART - KEPT_FILES);
        places = security == null
                ? mostConnections
                : Math.min(security.connections(), mostConnections - mostConnections / CLOSING_PART);
    }

    /** Vert.x shows its listener only as the parent of a connection. So the first few come in unseen, and count late. */
    void connected(HttpConnection connection) {
        Channel channel = ((ConnectionBase) connection).channel();
        if (onListener.compareAndSet(false, true)) {
            channel.parent().pipeline().addFirst(this);
        }
        if (!channel.hasAttr(COUNTED)) {
            count(channel);
            if (memory.makeRoom(places)) {
                memory.add(channel);
            } else {
                PipeliningLimiter.abort(channel);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel channel = (Channel) accepted;
        if (connections.get() >= mostConnections) {
            // It has no event loop yet, which an ordinary close needs.
            channel.unsafe().closeForcibly();
            noteTurnedAway("too many are connected. Raise the limit on open files, or add read replicas.");
        } else if (!hasTimeForNewcomer(System.nanoTime())) {
            count(channel);
            (secured ? RejectHandler.BEFORE_HANDSHAKE : RejectHandler.withHint(limit.retryAfterMs()))
                    .give(channel, listener.channel().eventLoop());
            noteTurnedAway("they connect faster than they can be served. Reuse clients, or add read replicas.");
        } else if (!memory.makeRoom(places)) {
            channel.unsafe().closeForcibly();
            noteTurnedAway(
                    "too many are connected for this heap, or for security.connections. Raise that, or add read replicas.");
        } else {
            letIn(listener, channel);
        }
    }

    private boolean hasTimeForNewcomer(long nowNanos) {
        int waiting = newcomers.count();
        return (!secured || handshakes.admits(waiting, newcomers.longestWaitNanos(nowNanos), nowNanos))
                && limit.admits(waiting, nowNanos);
    }

    private void letIn(ChannelHandlerContext listener, Channel channel) {
        Runnable reached = newcomers.add(System.nanoTime());
        count(channel);
        listener.fireChannelRead(channel);
        // One that no event loop would take has been closed.
        if (channel.isOpen()) {
            memory.add(channel);
            channel.eventLoop().execute(reached);
        } else {
            reached.run();
        }
    }

    long turnedAway() {
        return turnedAway.get();
    }

    private void noteTurnedAway(String why) {
        turnedAway.incrementAndGet();
        if (System.nanoTime() - warnAtNanos >= 0) {
            warnAtNanos = System.nanoTime() + WARN_EVERY_NANOS;
            LOG.warn("Turning clients away, with {} connected, since {}", connections.get(), why);
        }
    }

    private void count(Channel channel) {
        channel.attr(COUNTED).set(true);
        connections.incrementAndGet();
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
    }
}
