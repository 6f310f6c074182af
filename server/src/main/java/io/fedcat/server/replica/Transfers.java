package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.query.Payload;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends payloads of any size to read replicas, whose end is a {@link Download}. A small payload goes in one message. A large
 * one is encoded on a thread of its own, only as fast as its replica asks for chunks, and an empty chunk ends it. Any thread
 * may call this class.
 */
final class Transfers {
    private static final Logger LOG = LoggerFactory.getLogger(Transfers.class);
    private static final int MAX_AT_ONCE = 8;
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int MAX_ASKED_AHEAD = 64;

    /** A frozen replica must not keep an old catalog in memory. This is as long as a node waits for the reader of a backup. */
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("fedcat-transfer", true));
    private final Map<Long, BlockingQueue<CompletableFuture<byte[]>>> open = new HashMap<>();

    /**
     * Writes either the whole payload or the id by which to ask for its chunks.
     *
     * @param payload it must give the same bytes each time that it is written
     */
    ByteWriter offer(ByteWriter out, Payload payload) {
        FirstChunk first = new FirstChunk();
        try {
            payload.writeTo(first);
            return out.flag(true).raw(first.written.toArray());
        } catch (IOException | UncheckedIOException | CatalogException e) {
            if (!first.overflowed) {
                throw new IllegalStateException("A payload cannot be written", e);
            }
            return out.flag(false).number(start(payload));
        }
    }

    /** @param question the id of a transfer, and whether the replica wants its next chunk or wants it to end */
    synchronized CompletableFuture<byte[]> answerChunk(byte[] question) {
        ByteReader in = new ByteReader(question);
        BlockingQueue<CompletableFuture<byte[]>> requests = open.get(in.number());
        CompletableFuture<byte[]> request =
                in.flag() ? new CompletableFuture<>() : CompletableFuture.completedFuture(new byte[0]);
        return requests != null && requests.offer(request) ? request : CompletableFuture.failedFuture(ended());
    }

    private synchronized long start(Payload payload) {
        if (open.size() >= MAX_AT_ONCE) {
            throw ErrorCode.OVERLOADED.exception("this voter is sending %d large replies to replicas", open.size());
        }
        long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        BlockingQueue<CompletableFuture<byte[]>> requests = new LinkedBlockingQueue<>(MAX_ASKED_AHEAD);
        open.put(id, requests);
        threads.execute(() -> {
            send(payload, new Chunks(requests));
            synchronized (this) {
                open.remove(id);
            }
            requests.forEach(request -> request.completeExceptionally(ended()));
        });
        return id;
    }

    private static void send(Payload payload, Chunks chunks) {
        try {
            OutputStream out = new BufferedOutputStream(chunks, CHUNK_BYTES);
            payload.writeTo(out);
            out.flush();
            chunks.nextRequest().complete(new byte[0]);
        } catch (IOException | RuntimeException e) {
            LOG.info("Gave up sending a large reply to a read replica: {}", e.toString());
        }
    }

    private static CatalogException ended() {
        return ErrorCode.UNAVAILABLE.exception("that transfer has ended");
    }

    /** Collects a payload, unless it is larger than one chunk. */
    private static final class FirstChunk extends OutputStream {
        private final ByteWriter written = new ByteWriter();
        private boolean overflowed;

        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            overflowed |= length > CHUNK_BYTES - written.size();
            if (overflowed) {
                throw ErrorCode.TOO_LARGE.exception("the payload needs several chunks");
            }
            written.raw(Arrays.copyOfRange(bytes, from, from + length));
        }
    }

    /** Answers the waiting requests with what is written to it. */
    private static final class Chunks extends OutputStream {
        private final BlockingQueue<CompletableFuture<byte[]>> requests;

        Chunks(BlockingQueue<CompletableFuture<byte[]>> requests) {
            this.requests = requests;
        }

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte});
        }

        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
            for (int at = from; at < from + length; at += CHUNK_BYTES) {
                nextRequest().complete(Arrays.copyOfRange(bytes, at, Math.min(at + CHUNK_BYTES, from + length)));
            }
        }

        CompletableFuture<byte[]> nextRequest() throws IOException {
            try {
                CompletableFuture<byte[]> request = requests.poll(IDLE_TIMEOUT_SECONDS, SECONDS);
                if (request == null || request.isDone()) {
                    throw new IOException("the replica stopped asking for it");
                }
                return request;
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        }
    }
}
