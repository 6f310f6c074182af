package io.fedcat.workers.publish;

import io.fedcat.model.table.Table;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cache.Block;
import io.fedcat.stores.cache.DecodedRange;
import io.fedcat.stores.cache.SegmentWriter;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchMemory;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a busy log's new records into the cache before they are published. They can be rendered again at any time, so if that fails or
 * takes long, they are published all the same.
 */
final class Segments {
    private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

    private static final Executor WRITERS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "fedcat-segment-writer");
        thread.setDaemon(true);
        return thread;
    });

    /** How long a publish waits for the file store. Without its segment, every reader decodes the records. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** Columns take more room than Avro does. */
    private static final int MOST_GROWTH = 3;

    private static final Duration FIRST_REST = Duration.ofMillis(250);
    private static final Duration LONGEST_REST = Duration.ofSeconds(10);

    /** @param bytes of the heap that the decoded rows took */
    record Round(long bytes, Runnable onPublished) {}

    private final WorkerContext context;
    private final SegmentWriter writer;

    /** While one round's files are overdue, no others are begun. */
    private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);

    private Duration rest = Duration.ZERO;
    private long failedAtNanos = System.nanoTime();

    Segments(WorkerContext context) {
        this.context = context;
        this.writer = new SegmentWriter(context.stores(), WRITERS);
    }

    /** A store that keeps failing is tried less and less often, so that it delays few publishes. */
    boolean areWorthTrying() {
        return writing.isDone() && System.nanoTime() - failedAtNanos >= rest.toNanos();
    }

    /** @param memory for the decoded rows. It is given back once they are written, however late. */
    Round write(Table table, Block block, LogTail tail, BatchMemory memory) {
        String source = block.source();
        boolean begun = false;
        try {
            List<DecodedRange> decoded =
                    Decoding.of(tail, Projection.all(table, table.source(source)), MOST_GROWTH * memory.bytes());
            long bytes = decoded.stream()
                    .flatMap(range -> range.batches().stream())
                    .mapToLong(Batch::heapBytes)
                    .sum();
            memory.resize(bytes);
            CompletableFuture<SegmentWriter.Written> files = CompletableFuture.supplyAsync(
                    () -> {
                        try (memory) {
                            return writer.write(table, block, tail.grown(), decoded);
                        }
                    },
                    WRITERS);
            begun = true;
            writing = files;
            SegmentWriter.Written written = files.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            rest = Duration.ZERO;
            return new Round(bytes, () -> writer.published(written));
        } catch (StoreException | ExecutionException | TimeoutException e) {
            noteFailure(source, e instanceof ExecutionException ? String.valueOf(e.getCause()) : e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            if (!begun) {
                memory.close();
            }
        }
        return new Round(0, () -> {});
    }

    private void noteFailure(String source, String why) {
        if (rest.isZero()) {
            LOG.warn(
                    "{} publishes '{}' of {} without segments for now: {}",
                    context.name(),
                    source,
                    context.table(),
                    why);
        }
        failedAtNanos = System.nanoTime();
        rest = rest.isZero() ? FIRST_REST : Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST));
    }
}
