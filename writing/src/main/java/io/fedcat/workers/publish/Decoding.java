package io.fedcat.workers.publish;

import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.data.util.Slices;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.cached.DecodedRange;
import io.fedcat.stores.cached.Omissions;
import io.fedcat.workers.bad.SettingAside;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes a log's new records on all cores. This is the one place that sees each of them before any reader can. */
final class Decoding {
    private static final Executor DECODERS =
            new SharedThreads("fedcat-decoder", Runtime.getRuntime().availableProcessors());

    /** About ten milliseconds of work. */
    private static final long VALUES_PER_TASK = 65_536;

    /** A log that is slow to give its records must not hide them. It is long, since whatever is left out every reader decodes. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final long beganAtNanos = System.nanoTime();
    private final Function<LaneRange, BatchReader> read;
    private final AtomicLong bytesLeft;

    private final @Nullable Screen screen;

    /**
     * Makes it read every range to its end, even once it keeps no more rows.
     *
     * @param stopped gains the lanes that could not be read to their end, which must not be published
     */
    record Screen(SettingAside bad, Map<Integer, StoreException> stopped, Runnable onProgress) {}

    private record Part(LaneRange range, List<Batch> batches) {}

    private Decoding(Function<LaneRange, BatchReader> read, long mostBytes, @Nullable Screen screen) {
        this.screen = screen;
        this.read = read;
        this.bytesLeft = new AtomicLong(mostBytes);
    }

    /** A range ends early at a record that does not fit or cannot be read, and when the memory or the time is used up. */
    static List<DecodedRange> of(LogTail tail, Projection columns, long mostBytes) {
        return of(tail, columns, mostBytes, null);
    }

    static List<DecodedRange> of(LogTail tail, Projection columns, long mostBytes, @Nullable Screen screen) {
        Omissions.Watch watch = new Omissions.Watch();
        Decoding decoding = new Decoding(
                tail.reader(watch.over(screen == null ? columns : columns.asking(screen.bad()))), mostBytes, screen);
        List<List<LaneRange>> tasks =
                Slices.of(tail.grown(), LaneRange::length, 1 + VALUES_PER_TASK / Math.max(1, columns.size()));
        List<CompletableFuture<List<Part>>> started = tasks.stream()
                .map(ranges -> CompletableFuture.supplyAsync(
                        () -> ranges.stream()
                                .flatMap(range -> decoding.decode(range).stream())
                                .toList(),
                        tasks.size() > 1 ? DECODERS : Runnable::run))
                .toList();
        List<Part> parts =
                started.stream().flatMap(task -> Futures.await(task).stream()).toList();
        Omissions omissions = watch.seen();
        return parts.stream()
                .map(part -> new DecodedRange(part.range, part.batches, omissions.within(List.of(part.range))))
                .toList();
    }

    private boolean isSpent() {
        return bytesLeft.get() <= 0 || System.nanoTime() - beganAtNanos > PATIENCE.toNanos();
    }

    private Optional<Part> decode(LaneRange range) {
        if (range.length() == 0 || (screen == null && isSpent())) {
            return Optional.empty();
        }
        List<Batch> batches = new ArrayList<>();
        long end = range.to();
        try (BatchReader reader = read.apply(range)) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                if (screen != null && isSpent()) {
                    end = batch.position(0);
                    while (reader.next() != null) {
                        screen.onProgress().run();
                    }
                    break;
                }
                batches.add(batch);
                bytesLeft.addAndGet(-batch.heapBytes());
                if (screen == null && isSpent()) {
                    end = batch.position(batch.size() - 1) + 1;
                    break;
                }
            }
        } catch (StoreException e) {
            if (!(e instanceof RecordFailure failure)) {
                throw e;
            }
            if (screen != null) {
                screen.stopped().put(range.lane(), e);
                return Optional.empty();
            }
            end = failure.position();
        }
        return end > range.from() ? Optional.of(new Part(range.upTo(end), batches)) : Optional.empty();
    }
}
