package io.fedcat.harness.bench.thin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A thin client's call stream to one node. It connects when told to, also after it has ended. */
final class ThinStream {
    private static final byte[] UPGRADE =
            "GET %s HTTP/1.1\r\nHost: fedcat\r\nConnection: upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n"
                    .formatted(Frames.PATH, Frames.PROTOCOL, Headers.LEVEL, FormatLevel.NEWEST)
                    .getBytes(US_ASCII);

    /** How long a node is passed over after it has hung up or refused, and up to twice that by chance. */
    private static final long SHUNNED_NANOS = SECONDS.toNanos(1);

    final URI node;
    private final ThinClient client;
    private final ThinLoop loop;
    private final List<ThinCut> owed = new ArrayList<>(2);
    private final StringBuilder upgradeReply = new StringBuilder(0);
    private Frames frames = new Frames(StreamReply.MAX_BYTES);
    private @Nullable SocketChannel socket;
    private boolean open;
    private long silentSinceNanos;
    private long shunnedUntilNanos = System.nanoTime();

    ThinStream(ThinClient client, ThinLoop loop, URI node) {
        this.client = client;
        this.loop = loop;
        this.node = node;
    }

    boolean isOpen() {
        return open;
    }

    boolean owes(ThinCut cut) {
        return owed.contains(cut);
    }

    /** Whether its node has lately neither refused nor kept silent. */
    boolean isWell(long nowNanos) {
        return nowNanos - shunnedUntilNanos >= 0 && (owed.isEmpty() || nowNanos - silentSinceNanos < loop.hedgeNanos());
    }

    void shun() {
        shunnedUntilNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(SHUNNED_NANOS, 2 * SHUNNED_NANOS);
    }

    void connectIfEnded(long nowNanos) {
        if (socket != null || nowNanos - shunnedUntilNanos < 0) {
            return;
        }
        try {
            SocketChannel fresh = SocketChannel.open();
            socket = fresh;
            fresh.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            fresh.register(loop.selector, SelectionKey.OP_CONNECT, this);
            if (fresh.connect(new InetSocketAddress(node.getHost(), node.getPort()))) {
                ready();
            }
        } catch (IOException refused) {
            end();
        }
    }

    void send(ThinCut cut, boolean wantsNodes, long nowNanos) {
        silentSinceNanos = owed.isEmpty() ? nowNanos : silentSinceNanos;
        owed.add(cut);
        cut.owed++;
        loop.countRequest();
        byte[] wanted =
                Wanted.encode(List.of(new Wanted(cut.table.name(), cut.base == null ? 0 : cut.base.changedAt())));
        new StreamRequest(cut.id, StreamRequest.Kind.CUT, wantsNodes, wanted).write(loop.frame.clear());
        try {
            write(loop.frame.array(), loop.frame.size());
        } catch (IOException hungUp) {
            end();
        }
    }

    /** To be called when its socket is. */
    void ready() {
        SocketChannel channel = socket;
        if (channel == null) {
            return;
        }
        try {
            SelectionKey key = open ? null : channel.keyFor(loop.selector);
            if (key != null && key.interestOps() == SelectionKey.OP_CONNECT) {
                if (channel.finishConnect()) {
                    key.interestOps(SelectionKey.OP_READ);
                    write(UPGRADE, UPGRADE.length);
                }
                return;
            }
            int count = channel.read(loop.buffer.clear());
            if (count < 0) {
                throw new EOFException();
            }
            loop.buffer.get(0, loop.received, 0, count);
            silentSinceNanos = System.nanoTime();
            if (open) {
                frames.feed(loop.received, count, this::deliver);
            } else {
                readUpgrade(count);
            }
        } catch (IOException hungUp) {
            end();
        }
    }

    private void readUpgrade(int count) throws IOException {
        upgradeReply.append(new String(loop.received, 0, count, US_ASCII));
        if (upgradeReply.indexOf("\r\n\r\n") < 0) {
            return;
        }
        if (upgradeReply.indexOf("HTTP/1.1 101") != 0) {
            throw new IOException("expected an upgrade; found " + upgradeReply);
        }
        upgradeReply.setLength(0);
        open = true;
    }

    private void deliver(ByteReader frame) {
        long id = frame.number();
        int status = frame.upTo(599);
        if (frame.flag()) {
            var unusedClock = frame.number();
            frame.skipText();
            client.hearOfNodes(frame.text());
        }
        for (int i = 0; i < owed.size(); i++) {
            if (owed.get(i).id == id) {
                ThinCut cut = owed.remove(i);
                cut.owed--;
                client.answered(this, cut, status, frame);
                return;
            }
        }
    }

    /** A socket that is full has a node that read nothing for thousands of requests. */
    private void write(byte[] bytes, int count) throws IOException {
        if (requireNonNull(socket)
                        .write(loop.buffer.clear().put(bytes, 0, count).flip())
                < count) {
            throw new IOException("the node does not read");
        }
    }

    private void end() {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        socket = null;
        open = false;
        upgradeReply.setLength(0);
        frames = new Frames(StreamReply.MAX_BYTES);
        shun();
        List<ThinCut> lost = List.copyOf(owed);
        owed.clear();
        for (ThinCut cut : lost) {
            cut.owed--;
            client.unanswered(cut);
        }
    }
}
