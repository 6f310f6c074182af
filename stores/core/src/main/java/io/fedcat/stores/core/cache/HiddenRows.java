package io.fedcat.stores.core.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Turns {@link Sieve}s into masks. It remembers where each file has its positions, so a further correction reads nothing. It is safe for any thread. */
public final class HiddenRows {
    /** Consecutive rows with consecutive positions of one lane. */
    private record Run(LaneRange positions, int firstRow) {}

    private record Masked(Sieve sieve, RoaringBitmap mask) {}

    private static final int BYTES_PER_RUN = 72;

    private final Stores stores;
    private final Cache<String, List<Run>> runs = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<String, List<Run>>weigher((path, all) -> 500 + BYTES_PER_RUN * all.size())
            .executor(Runnable::run)
            .build();
    private final Cache<String, Masked> lastMasks = Caffeine.newBuilder()
            .maximumWeight(Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64))
            .<String, Masked>weigher((path, last) ->
                    (int) (500 + Long.BYTES * last.sieve.positions().size() + last.mask.getLongSizeInBytes()))
            .executor(Runnable::run)
            .build();

    public HiddenRows(Stores stores) {
        this.stores = stores;
    }

    /**
     * The numbers, from 0, of the rows of a cached file that do not pass. The caller may change the bitmap.
     *
     * @param all the file's ranges, or none if the caller knows only some
     */
    public RoaringBitmap of(Table table, DataFile file, List<LaneRange> all, Sieve sieve) {
        if (!sieve.hidesRows()) {
            return new RoaringBitmap();
        }
        Masked last = lastMasks.getIfPresent(file.key());
        if (last == null || !last.sieve.equals(sieve)) {
            last = new Masked(sieve, rowsAt(sieve.positions(), runsOf(table, file, all)));
            if (sieve.isPatch()) {
                last.mask.flip(0, file.rows());
            }
            lastMasks.put(file.key(), last);
        }
        return last.mask.clone();
    }

    private static RoaringBitmap rowsAt(Positions positions, List<Run> runs) {
        RoaringBitmap rows = new RoaringBitmap();
        for (Run run : runs) {
            for (long position : positions.in(run.positions)) {
                rows.add((int) (run.firstRow + position - run.positions.from()));
            }
        }
        return rows;
    }

    /** No lock is held meanwhile, since the store may hang. */
    private List<Run> runsOf(Table table, DataFile file, List<LaneRange> all) {
        TableCache cache = stores.cache(table);
        if (cache.directory(table).isSorted(file) && LaneRanges.positions(all) == file.rows()) {
            List<Run> inOrder = new ArrayList<>();
            long rows = 0;
            for (LaneRange range : new LaneRanges(all).toList()) {
                inOrder.add(new Run(range, (int) rows));
                rows += range.length();
            }
            return inOrder;
        }
        List<Run> known = runs.getIfPresent(file.key());
        if (known == null) {
            known = cache.fetch(
                    () -> {
                        try (BatchReader places = cache.directory(table).readPlaces(file)) {
                            return runsIn(places);
                        }
                    },
                    late -> {});
            runs.put(file.key(), known);
        }
        return known;
    }

    private static List<Run> runsIn(BatchReader places) {
        List<Run> runs = new ArrayList<>();
        int rows = 0;
        for (Batch batch = places.next(); batch != null; batch = places.next()) {
            NumberColumn lanes = (NumberColumn) batch.column(0);
            NumberColumn positions = (NumberColumn) batch.column(1);
            for (int first = 0, next = 1; next <= batch.size(); next++) {
                if (next == batch.size()
                        || lanes.bits(next) != lanes.bits(first)
                        || positions.bits(next) != positions.bits(next - 1) + 1) {
                    runs.add(new Run(
                            LaneRange.of((int) lanes.bits(first), positions.bits(first), positions.bits(next - 1) + 1),
                            rows + first));
                    first = next;
                }
            }
            rows += batch.size();
        }
        return runs;
    }
}
