package io.fedcat.server.replica;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.Problem;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** A copy of the catalog as it arrives from a voter. It asks ahead, so that a long way costs little speed. */
final class Download extends InputStream {
    private static final int ASKED_AHEAD = 16;
    private static final long TIMEOUT_MS = 5000;

    private final Supplier<CompletableFuture<byte[]>> ask;
    private final Deque<CompletableFuture<byte[]>> asked = new ArrayDeque<>();
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    Download(Network peers, Member voter, long id) {
        byte[] request = new ByteWriter().number(id).toArray();
        this.ask = () -> peers.call(voter, MessageType.COPY, request, TIMEOUT_MS);
    }

    @Override
    public int read() throws IOException {
        return unread().get() & 0xff;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        // A snapshot knows its own end, and there is no chunk after it to wait for.
        int count = most == 0 ? 0 : Math.min(most, unread().remaining());
        chunk.get(into, from, count);
        return count;
    }

    private ByteBuffer unread() throws IOException {
        while (!chunk.hasRemaining()) {
            while (asked.size() < ASKED_AHEAD) {
                asked.add(ask.get());
            }
            try {
                chunk = ByteBuffer.wrap(asked.removeFirst().join());
            } catch (CompletionException e) {
                throw new IOException(Problem.of(e).message(), e);
            }
        }
        return chunk;
    }
}
