package io.fedcat.workers.inspect;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.turn.Activity;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** How many dead rows one source still holds. Counts that keep taking long are repeated seldom. */
final class DeadCount {
    private final CountBudget budget = new CountBudget(System.nanoTime());

    private List<Object> counted = List.of();
    private long rows;
    private boolean outdated;

    long of(Stores stores, Table table, Source source) {
        outdated = false;
        if (table.edits().deadOrigins() == 0 && !source.hasOwnersDeletes()) {
            return 0;
        }
        List<Object> state = List.of(source.bounds(), table.edits().dead());
        if (!state.equals(counted) && budget.allowsCount(System.nanoTime())) {
            long beganNanos = System.nanoTime();
            rows = count(stores, table, source);
            counted = state;
            budget.spend(beganNanos, System.nanoTime());
        }
        outdated = !state.equals(counted);
        return rows;
    }

    /** Whether its last answer was an earlier count. */
    boolean isOutdated() {
        return outdated;
    }

    private static long count(Stores stores, Table table, Source source) {
        DeadSet dead = stores.deadRows().of(table);
        Projection none = Projection.of(table, source, List.of());
        return switch (source.kind()) {
            case LOG ->
                ranges(source)
                        .mapToLong(range -> dead.countIn(source.name(), range))
                        .sum();
            case ROWS ->
                ranges(source)
                        .mapToLong(
                                range -> deadAmong(stores.lanes(table, source).batches(range, none), dead))
                        .sum();
            case FILES ->
                source.showsAttachedTable()
                        ? deletedByOwner(stores, table, source)
                        : stores.deadRows().masks(table, source, Activity.ofThisThread()::step).values().stream()
                                .mapToLong(RoaringBitmap::getLongCardinality)
                                .sum();
        };
    }

    private static long deletedByOwner(Stores stores, Table table, Source source) {
        if (!source.hasOwnersDeletes()) {
            return 0;
        }
        Projection none = Projection.of(table, source, List.of());
        try (Stream<DataFile> files = stores.files(table, source).plan(source.files(), none, none, any -> true)) {
            return files.mapToLong(file -> {
                        Activity.ofThisThread().step();
                        return stores.deadRows().mask(table, source, file).getLongCardinality();
                    })
                    .sum();
        }
    }

    private static long deadAmong(BatchReader stored, DeadSet dead) {
        long found = 0;
        try (stored) {
            for (Batch batch = stored.next(); batch != null; batch = stored.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    found += dead.contains(batch.origin(row)) ? 1 : 0;
                }
                Activity.ofThisThread().step();
            }
        }
        return found;
    }

    private static Stream<LaneRange> ranges(Source source) {
        return Inspector.ranges(source).filter(range -> range.length() > 0);
    }
}
