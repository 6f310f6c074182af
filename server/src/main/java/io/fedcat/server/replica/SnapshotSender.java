package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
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
 * The copies of the catalog that a voter is sending. Each is an immutable value, encoded on a thread of its own only as
 * fast as its replica asks. Nothing is written to disk, and nothing else waits for it.
 */
final class SnapshotSender {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int MAX_AT_ONCE = 2;
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int MAX_ASKED_AHEAD = 64;

    /** A frozen replica must not keep an old catalog in memory, or another replica waiting. */
    private static final long PATIENCE_SECONDS = 5;

    private final Executor loop;
    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("fedcat-copy", true));
    private final Map<Long, BlockingQueue<CompletableFuture<byte[]>>> open = new HashMap<>();

    SnapshotSender(Executor loop) {
        this.loop = loop;
    }

    /** The id by which to ask for its bytes. */
    long open(Catalog catalog) {
        if (open.size() >= MAX_AT_ONCE) {
            throw ErrorCode.OVERLOADED.exception("%d other replicas are copying the catalog", open.size());
        }
        long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        BlockingQueue<CompletableFuture<byte[]>> requests = new LinkedBlockingQueue<>(MAX_ASKED_AHEAD);
        open.put(id, requests);
        threads.execute(() -> {
            try (OutputStream out = new BufferedOutputStream(new Replies(requests), CHUNK_BYTES)) {
                CatalogSnapshot.write(catalog, out);
            } catch (IOException | UncheckedIOException e) {
                LOG.info("Gave up sending a copy of the catalog: {}", e.getMessage());
            }
            loop.execute(() -> {
                open.remove(id);
                requests.forEach(request -> request.completeExceptionally(ended()));
            });
        });
        return id;
    }

    CompletableFuture<byte[]> next(long id) {
        CompletableFuture<byte[]> request = new CompletableFuture<>();
        BlockingQueue<CompletableFuture<byte[]>> requests = open.get(id);
        return requests != null && requests.offer(request) ? request : CompletableFuture.failedFuture(ended());
    }

    private static CatalogException ended() {
        return ErrorCode.UNAVAILABLE.exception("that copy has ended");
    }

    /** Answers the waiting requests with what is written to it. */
    private static final class Replies extends OutputStream {
        private final BlockingQueue<CompletableFuture<byte[]>> requests;

        Replies(BlockingQueue<CompletableFuture<byte[]>> requests) {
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

        private CompletableFuture<byte[]> nextRequest() throws IOException {
            try {
                CompletableFuture<byte[]> request = requests.poll(PATIENCE_SECONDS, SECONDS);
                if (request == null) {
                    throw new IOException("the replica stopped asking for it");
                }
                return request;
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        }
    }
}
