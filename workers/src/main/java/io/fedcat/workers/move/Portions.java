package io.fedcat.workers.move;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.core.cache.TableCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The rows of a log's oldest cached files, as far as they fit the heap, on their way into a row store. Each portion is a stretch of time in
 * all of the log's lanes, and goes to one lane of the row store. So no file is cut, and each lane takes its rows in bulk.
 * See journal/decisions/through-the-row-store.md.
 */
record Portions(List<MovingFile> files, List<List<Batch>> portions) {
    /** Enough for a part of its own in PostgreSQL, and for a cached file that is never merged. */
    private static final long LEAST_ROWS = 65_536;

    /** In a file. A wider row counts as several, so that a portion of them fits the heap. */
    private static final long BYTES_OF_A_NARROW_ROW = 32;

    /** So many are read at once. What they take tells how many more will fit. */
    private static final int FIRST_READ = 2;

    /** Correctors wait while they are staged, which is done for all side by side. */
    private static final int MOST = 16;

    /** It has no files if the first portion alone does not fit the share. */
    static Portions read(
            Stores stores, Table table, List<MovingFile> oldestFirst, BatchMemory share, Runnable onProgress) {
        Source home = TableCache.homeOf(table).orElseThrow();
        CacheDirectory cache = stores.files(table, home).cache();
        Projection columns = Projection.all(table, home);
        List<List<MovingFile>> planned = divide(oldestFirst);
        AtomicLong room = new AtomicLong(share.bytes());
        List<List<Batch>> read = new ArrayList<>();
        for (long count = FIRST_READ; count > 0 && read.size() < planned.size(); ) {
            EachLane.map(
                            planned.stream().skip(read.size()).limit(count).toList(),
                            files -> readWithin(room, BatchReader.concat(files, file -> cache.read(file, columns))),
                            onProgress)
                    .stream()
                    .takeWhile(Optional::isPresent)
                    .forEach(rows -> read.add(rows.orElseThrow()));
            count = room.get() * read.size() / Math.max(1, share.bytes() - room.get());
        }
        share.resize(
                read.stream().flatMap(List::stream).mapToLong(Batch::heapBytes).sum());
        return new Portions(
                planned.stream().limit(read.size()).flatMap(List::stream).toList(), read);
    }

    long rows() {
        return portions.stream().flatMap(List::stream).mapToLong(Batch::size).sum();
    }

    /** The shortest lanes go first, so that all grow alike. */
    Map<Integer, List<Batch>> dealtTo(LaneBounds rowStore) {
        List<Integer> lanes = IntStream.range(0, rowStore.count())
                .boxed()
                .sorted(Comparator.comparingLong(rowStore.end()::get))
                .toList();
        Map<Integer, List<Batch>> byLane = new TreeMap<>();
        for (int i = 0; i < portions.size(); i++) {
            byLane.computeIfAbsent(lanes.get(i % lanes.size()), lane -> new ArrayList<>())
                    .addAll(portions.get(i));
        }
        byLane.values().removeIf(List::isEmpty);
        return byLane;
    }

    private static List<List<MovingFile>> divide(List<MovingFile> files) {
        List<List<MovingFile>> portions = new ArrayList<>();
        long rows = LEAST_ROWS;
        for (MovingFile file : files) {
            if (rows >= LEAST_ROWS) {
                portions.add(new ArrayList<>());
                rows = 0;
            }
            portions.get(portions.size() - 1).add(file);
            rows += Math.max(file.file().rows(), file.file().bytes() / BYTES_OF_A_NARROW_ROW);
        }
        return portions.subList(0, Math.min(MOST, portions.size()));
    }

    private static Optional<List<Batch>> readWithin(AtomicLong room, BatchReader reader) {
        List<Batch> batches = new ArrayList<>();
        try (reader) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                if (room.addAndGet(-batch.heapBytes()) < 0) {
                    return Optional.empty();
                }
                batches.add(batch);
            }
        }
        return Optional.of(batches);
    }
}
