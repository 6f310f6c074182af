package io.fedcat.server.replica;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** A large payload as it arrives from a voter's {@link Transfers}. It asks ahead, so that a long way costs little speed. */
final class Download extends InputStream {
    private static final int ASKED_AHEAD = 16;
    private static final long TIMEOUT_MS = 5000;

    private final Function<Boolean, CompletableFuture<byte[]>> ask;
    private final Deque<CompletableFuture<byte[]>> asked = new ArrayDeque<>();
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean ended;

    private Download(Network peers, Member voter, long id) {
        this.ask = wantsMore -> peers.call(
                voter,
                MessageType.CHUNK,
                new ByteWriter().number(id).flag(wantsMore).toArray(),
                TIMEOUT_MS);
    }

    /** The payload that {@link Transfers#offer} wrote. Reading it may block, and may fail as {@code unavailable}. */
    static InputStream of(ByteReader offer, Network peers, Member voter) {
        return offer.flag() ? new ByteArrayInputStream(offer.rest()) : new Download(peers, voter, offer.number());
    }

    /** Frees the voter of a payload that is not wanted after all. */
    static void decline(ByteReader offer, Network peers, Member voter) {
        if (!offer.flag()) {
            new Download(peers, voter, offer.number()).close();
        }
    }

    @Override
    public int read() {
        return hasMore() ? chunk.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int from, int maxCount) {
        if (maxCount > 0 && !hasMore()) {
            return -1;
        }
        int count = Math.min(maxCount, chunk.remaining());
        chunk.get(into, from, count);
        return count;
    }

    /** Frees the voter's transfer at once, if it has not ended. */
    @Override
    public void close() {
        var unused = ask.apply(false);
    }

    private boolean hasMore() {
        if (!chunk.hasRemaining() && !ended) {
            while (asked.size() < ASKED_AHEAD) {
                asked.add(ask.apply(true));
            }
            try {
                chunk = ByteBuffer.wrap(asked.removeFirst().join());
            } catch (CompletionException e) {
                throw ErrorCode.UNAVAILABLE.exception(
                        "a voter's reply broke off: %s", Problem.of(e).message());
            }
            ended = !chunk.hasRemaining();
        }
        return !ended;
    }
}
