package io.fedcat.workers.move;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.stores.cache.MovingFile;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rows of a log's oldest cached files, as far as they fit the heap, on their way into a row store. Each portion is a stretch of time in
 * all of the log's lanes, and goes to one lane of the row store. So no file is cut, and each lane takes its rows in bulk.
 * See journal/decisions/through-the-row-store.md.
 */
record Portions(List<MovingFile> files, List<List<Batch>> portions, BatchMemory share) implements AutoCloseable {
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

    @Override
    public void close() {
        share.close();
    }
}
