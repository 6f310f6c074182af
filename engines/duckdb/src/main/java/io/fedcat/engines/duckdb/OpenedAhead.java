package io.fedcat.engines.duckdb;

import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.stores.location.Location;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The splits of one scan, of which the next remote files are opened before DuckDB's threads ask for them. Opening one takes several
 * requests in turn, during which a thread would do nothing. It is safe for any number of threads.
 */
final class OpenedAhead implements AutoCloseable {
    /** For the whole process. An open file holds a row group of its columns, for which this allows 64 MiB. */
    private static final Semaphore ROOM =
            new Semaphore((int) Math.min(32, Runtime.getRuntime().maxMemory() >> 26));

    private final Iterator<Split> waiting;
    private final Function<Split, BatchReader> read;
    private final @Nullable Function<Split, BatchReader> readAhead;
    private final Deque<CompletableFuture<BatchReader>> opening = new ArrayDeque<>();
    private @Nullable Split next;
    private boolean isClosed;

    /** @param readAhead also reads the first rows. It is null for a scan that may need no more than those. */
    OpenedAhead(
            Iterator<Split> waiting,
            Function<Split, BatchReader> read,
            @Nullable Function<Split, BatchReader> readAhead) {
        this.waiting = waiting;
        this.read = read;
        this.readAhead = readAhead;
    }

    /** Null after the last. */
    @Nullable
    BatchReader take() {
        Supplier<BatchReader> reader = advance();
        return reader == null ? null : reader.get();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nobody needs these rows, so nobody needs their errors.
    public synchronized void close() {
        isClosed = true;
        while (!opening.isEmpty()) {
            opening.remove().thenAccept(BatchReader::close).whenComplete((closed, failure) -> ROOM.release());
        }
    }

    private synchronized @Nullable Supplier<BatchReader> advance() {
        CompletableFuture<BatchReader> opened = opening.poll();
        Split own = opened == null ? peek() : null;
        if (opened != null) {
            ROOM.release();
        } else {
            next = null;
        }
        Function<Split, BatchReader> ahead = readAhead;
        try {
            while (ahead != null
                    && !isClosed
                    && peek() instanceof Split.OfFile file
                    && isRemote(file)
                    && ROOM.tryAcquire()) {
                next = null;
                opening.add(Threads.start(() -> ahead.apply(file)));
            }
        } catch (RuntimeException ofTheListing) {
            if (opened != null) {
                var unused = opened.thenAccept(BatchReader::close);
            }
            throw ofTheListing;
        }
        if (opened != null) {
            return () -> Threads.await(opened);
        }
        return own == null ? null : () -> read.apply(own);
    }

    private @Nullable Split peek() {
        next = next == null && waiting.hasNext() ? waiting.next() : next;
        return next;
    }

    private static boolean isRemote(Split.OfFile split) {
        return !new Location(split.file().path()).isLocal();
    }
}
