package io.fedcat.workers.publish;

import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.stores.core.cache.SegmentWriter;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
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

    static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "fedcat-segment-writer");
        thread.setDaemon(true);
        return thread;
    });

    /** How long a publish waits for the file store. Without its segment, every reader decodes the records. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Busy cores are no reason to give up, since that would only give them more work. But opening a store may hang. */
    private static final Duration PATIENCE_FOR_ENCODING = Duration.ofSeconds(6);

    private static final Duration FIRST_REST = Duration.ofMillis(250);
    private static final Duration LONGEST_REST = Duration.ofSeconds(10);

    private final WorkerContext context;
    private final SegmentWriter writer;

    /** While one round's files are overdue, no others are begun. */
    private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);

    private Duration rest = Duration.ZERO;
    private long failedAtNanos = System.nanoTime();

    Segments(WorkerContext context) {
        this.context = context;
        this.writer = new SegmentWriter(context.stores(), THREADS, new TableClient(context)::level);
    }

    /** A store that keeps failing is tried less and less often, so that it delays few publishes. */
    boolean areWorthTrying() {
        return writing.isDone() && System.nanoTime() - failedAtNanos >= rest.toNanos();
    }

    /**
     * @param records are closed once they are written, however late
     * @return what to run once they are published
     */
    Runnable write(Table table, Block block, NewRecords records) {
        CompletableFuture<Boolean> encoded = new CompletableFuture<>();
        CompletableFuture<SegmentWriter.Written> files = CompletableFuture.supplyAsync(
                () -> {
                    try (records) {
                        return writer.write(
                                table, block, records.grown(), records.decoded(), () -> encoded.complete(true));
                    } finally {
                        encoded.complete(false);
                    }
                },
                THREADS);
        writing = files;
        try {
            encoded.get(PATIENCE_FOR_ENCODING.toNanos(), TimeUnit.NANOSECONDS);
            SegmentWriter.Written written = files.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            rest = Duration.ZERO;
            return () -> writer.published(written);
        } catch (ExecutionException e) {
            noteFailure(block.source(), String.valueOf(e.getCause()));
        } catch (TimeoutException e) {
            noteFailure(block.source(), "the file store is slow");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return () -> {};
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
