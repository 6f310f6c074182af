package io.fedcat.workers.publish;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cache.DecodedRange;
import io.fedcat.stores.cache.Futures;
import io.fedcat.stores.cache.SharedThreads;
import io.fedcat.stores.cache.Slices;
import io.fedcat.stores.error.RecordFailure;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Decodes a log's new records on all cores. This is the one place that sees each of them before any reader can. */
final class Decoding {
    private static final Executor DECODERS =
            new SharedThreads("fedcat-decoder", Runtime.getRuntime().availableProcessors());

    /** About ten milliseconds of work. */
    private static final long POSITIONS_PER_TASK = 8_192;

    /** A log that is slow to give its records must not hide them. It is long, since whatever is left out every reader decodes. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final long beganAtNanos = System.nanoTime();
    private final Function<LaneRange, BatchReader> read;
    private final AtomicLong bytesLeft;

    private Decoding(Function<LaneRange, BatchReader> read, long mostBytes) {
        this.read = read;
        this.bytesLeft = new AtomicLong(mostBytes);
    }

    /** A range ends early at a record that does not fit or cannot be read, and when the memory or the time is used up. */
    static List<DecodedRange> of(LogTail tail, Projection columns, long mostBytes) {
        Decoding decoding = new Decoding(tail.reader(columns), mostBytes);
        List<List<LaneRange>> tasks = Slices.of(tail.grown(), LaneRange::length, POSITIONS_PER_TASK);
        List<CompletableFuture<List<DecodedRange>>> started = tasks.stream()
                .map(ranges -> CompletableFuture.supplyAsync(
                        () -> ranges.stream()
                                .flatMap(range -> decoding.decode(range).stream())
                                .toList(),
                        tasks.size() > 1 ? DECODERS : Runnable::run))
                .toList();
        return started.stream().flatMap(task -> Futures.await(task).stream()).toList();
    }

    private boolean isSpent() {
        return bytesLeft.get() <= 0 || System.nanoTime() - beganAtNanos > PATIENCE.toNanos();
    }

    private Optional<DecodedRange> decode(LaneRange range) {
        if (range.length() == 0 || isSpent()) {
            return Optional.empty();
        }
        List<Batch> batches = new ArrayList<>();
        long end = range.to();
        try (BatchReader reader = read.apply(range)) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                batches.add(batch);
                bytesLeft.addAndGet(-batch.heapBytes());
                if (isSpent()) {
                    end = batch.position(batch.size() - 1) + 1;
                    break;
                }
            }
        } catch (StoreException e) {
            if (!(e instanceof RecordFailure failure)) {
                throw e;
            }
            end = failure.position();
        }
        return end > range.from() ? Optional.of(new DecodedRange(range.upTo(end), batches)) : Optional.empty();
    }
}
