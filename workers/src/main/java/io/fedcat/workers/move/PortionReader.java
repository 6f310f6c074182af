package io.fedcat.workers.move;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.cache.CacheDirectory;
import io.fedcat.stores.cache.Futures;
import io.fedcat.stores.cache.MovingFile;
import io.fedcat.stores.cache.SharedThreads;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchMemory;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Activity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's cached files as the {@link Portions} of one hand-off after another, and can read the next while these are staged. Each
 * takes half of what is left of the {@link BatchMemory}. See journal/decisions/through-the-row-store.md.
 */
final class PortionReader implements AutoCloseable {
    /** In a file. A wider row counts as several, so that a portion of them fits the heap. */
    private static final long BYTES_OF_A_NARROW_ROW = 32;

    /** So many portions are read at first. What they take tells how many more will fit. */
    private static final int FIRST_READ = 2;

    /** Portions are read side by side, so all of them fail if they take a little more than was expected. */
    private static final double MARGIN = 1.05;

    private static final Executor AHEAD = new SharedThreads("hand-off-reader", 16);

    private final CacheDirectory cache;
    private final Projection columns;
    private final int most;
    private final Activity activity = Activity.ofThisThread();
    private final Deque<List<MovingFile>> unread = new ArrayDeque<>();

    private long rowsRead;
    private long heapRead;
    private @Nullable CompletableFuture<Portions> ahead;

    PortionReader(WorkerContext context, Table table, List<MovingFile> oldestFirst) {
        Source home = TableCache.homeOf(table).orElseThrow();
        Segmenting segmenting = context.segmenting();
        this.cache = context.stores().files(table, home).cache();
        this.columns = Projection.all(table, home);
        this.most = segmenting.portionsInHandOff();
        long rows = 0;
        for (MovingFile file : oldestFirst) {
            if (unread.isEmpty() || rows >= segmenting.rowsInPortion()) {
                unread.add(new ArrayList<>());
                rows = 0;
            }
            unread.getLast().add(file);
            rows += narrowRows(List.of(file));
        }
    }

    boolean hasUnread() {
        return !unread.isEmpty();
    }

    /** They have no files if the first portion alone does not fit. The caller closes them. */
    Portions next() {
        CompletableFuture<Portions> begun = ahead;
        ahead = null;
        return begun == null ? read() : Futures.await(begun);
    }

    /** Runs a check and then reads, on another thread. Only {@link #next}, which gives the result or the failure, or closing may follow. */
    void readAhead(Runnable check) {
        ahead = CompletableFuture.supplyAsync(
                () -> {
                    check.run();
                    return read();
                },
                AHEAD);
    }

    @Override
    public void close() {
        if (ahead != null) {
            ahead.thenAccept(Portions::close).handle((closed, failure) -> true).join();
        }
    }

    private Portions read() {
        BatchMemory share = BatchMemory.takeHalf();
        long held = 0;
        try {
            List<MovingFile> files = new ArrayList<>();
            List<List<Batch>> read = new ArrayList<>();
            AtomicLong room = new AtomicLong(share.bytes());
            for (List<List<MovingFile>> some = fitting(room.get(), most);
                    !some.isEmpty();
                    some = fitting(room.get(), most - read.size())) {
                EachLane.map(some, portion -> readWithin(room, portion), activity::step).stream()
                        .takeWhile(Optional::isPresent)
                        .flatMap(Optional::stream)
                        .forEach(batches -> {
                            rowsRead += narrowRows(unread.getFirst());
                            heapRead += heapOf(batches);
                            files.addAll(unread.removeFirst());
                            read.add(batches);
                        });
            }
            held = read.stream().mapToLong(PortionReader::heapOf).sum();
            return new Portions(files, read, share);
        } finally {
            share.resize(held);
        }
    }

    /** The next portions that are likely to fit so many bytes. */
    private List<List<MovingFile>> fitting(long bytes, int count) {
        AtomicLong left = new AtomicLong(bytes);
        double perRow = MARGIN * (double) heapRead / (double) Math.max(1, rowsRead);
        return unread.stream()
                .limit(heapRead == 0 ? Math.min(FIRST_READ, count) : count)
                .takeWhile(portion -> left.addAndGet((long) (-perRow * (double) narrowRows(portion))) >= 0)
                .toList();
    }

    private Optional<List<Batch>> readWithin(AtomicLong room, List<MovingFile> portion) {
        List<Batch> batches = new ArrayList<>();
        try (BatchReader reader = BatchReader.concat(portion, file -> cache.read(file, columns))) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                if (room.addAndGet(-batch.heapBytes()) < 0) {
                    return Optional.empty();
                }
                batches.add(batch);
            }
        }
        return Optional.of(batches);
    }

    private static long narrowRows(List<MovingFile> files) {
        return files.stream()
                .map(MovingFile::file)
                .mapToLong(file -> Math.max(file.rows(), file.bytes() / BYTES_OF_A_NARROW_ROW))
                .sum();
    }

    private static long heapOf(List<Batch> batches) {
        return batches.stream().mapToLong(Batch::heapBytes).sum();
    }
}
