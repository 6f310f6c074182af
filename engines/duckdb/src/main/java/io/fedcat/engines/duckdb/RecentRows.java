package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.core.cache.Cover;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, decoded, the few rows of a row store that its cache lacks: the newest, and those that were just corrected. The next query then
 * reads only what has changed since. As with a cached file, the store says which positions differ between two revisions.
 */
final class RecentRows {
    private static final long MAX_POSITIONS_OF_LANE = 131_072;
    private static final long MAX_BYTES_OF_LANE = Runtime.getRuntime().maxMemory() / 128;

    /** The store stands for its location and its restores. Dead rows are kept too, so an edit changes nothing here. */
    private record Lane(RowStore store, int lane, long schemaId) {}

    /** @param ranges all at one revision */
    private record Kept(List<LaneRange> ranges, List<Column> columns, List<Batch> batches) {}

    private static final class Memory {
        static final Cache<Lane, Kept> KEPT = Caffeine.newBuilder()
                .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
                .<Lane, Kept>weigher((lane, kept) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        1024
                                + kept.batches().stream()
                                        .mapToLong(Batch::heapBytes)
                                        .sum()))
                .expireAfterAccess(Duration.ofMinutes(1))
                .executor(Runnable::run)
                .build();
    }

    private final Stores stores;
    private final List<Split.OfLanes> splits;
    private final Cover rest;

    /** Takes the short gaps of the row stores that are being rendered. Any other row store is read anew by each query. */
    RecentRows(Stores stores, Table table, Cover cover) {
        Set<String> rendered = cover.pieces().stream()
                .map(Cover.Piece::source)
                .distinct()
                .filter(name -> table.source(name).kind() == SourceKind.ROWS)
                .collect(toSet());
        List<List<Cover.Gap>> lanes = cover.gaps().stream()
                .filter(gap -> rendered.contains(gap.source()))
                .collect(groupingBy(gap -> Map.entry(gap.source(), gap.range().lane())))
                .values()
                .stream()
                .filter(gaps ->
                        gaps.stream().mapToLong(gap -> gap.range().length()).sum() <= MAX_POSITIONS_OF_LANE)
                .toList();
        Set<Cover.Gap> taken = lanes.stream().flatMap(List::stream).collect(toSet());
        this.stores = stores;
        this.splits = lanes.stream()
                .map(gaps -> new Split.OfLanes(
                        gaps.get(0).source(),
                        gaps.stream().map(Cover.Gap::range).toList()))
                .toList();
        this.rest = new Cover(
                cover.pieces(),
                cover.gaps().stream().filter(gap -> !taken.contains(gap)).toList());
    }

    /** One for each lane. */
    List<Split.OfLanes> splits() {
        return splits;
    }

    boolean has(Split split) {
        return split instanceof Split.OfLanes && splits.contains(split);
    }

    /** The cover without them. */
    Cover rest() {
        return rest;
    }

    /** The same rows as {@code scan.batches} gives for any split, though in another order. */
    BatchReader read(TableScan scan, Split split) {
        if (has(split)) {
            Optional<Kept> kept = update(scan, (Split.OfLanes) split);
            if (kept.isPresent()) {
                List<Integer> places = scan.columns().stream()
                        .map(kept.get().columns()::indexOf)
                        .toList();
                return stores.deadRows()
                        .of(scan.table())
                        .dropFrom(readerOf(kept.get().batches()))
                        .map(batch -> batch.withColumns(
                                places.stream().map(batch::column).toList()));
            }
        }
        return scan.batches(stores, split);
    }

    /** Brings what is kept up to this cut, for the queries to come. */
    void keep(TableScan scan) {
        Threads.forEach(splits, split -> update(scan, split));
    }

    /** Empty if the rows are too large, or cannot be read with the columns that earlier queries needed. */
    private Optional<Kept> update(TableScan scan, Split.OfLanes split) {
        Table table = scan.table();
        LaneRange first = split.ranges().get(0);
        RowStore store = stores.rows(table, table.source(split.source()));
        Lane lane = new Lane(store, first.lane(), table.schema().id());
        Kept before = Memory.KEPT.getIfPresent(lane);
        List<Column> columns = Stream.concat(
                        before == null ? Stream.empty() : before.columns().stream(), scan.columns().stream())
                .distinct()
                .toList();
        Optional<Kept> now;
        try {
            List<Batch> batches = new ArrayList<>();
            List<LaneRange> missing = split.ranges();
            if (before != null && before.columns().equals(columns)) {
                LaneRanges had = new LaneRanges(before.ranges());
                LaneRanges wanted = new LaneRanges(split.ranges());
                long then = before.ranges().get(0).revision();
                Set<Long> corrected = then == first.revision()
                        ? Set.of()
                        : Set.copyOf(
                                store.differences(LaneRange.shownBy(table.source(split.source()), lane.lane()), then));
                LongPredicate stands = position -> had.contains(lane.lane(), position)
                        && wanted.contains(lane.lane(), position)
                        && !corrected.contains(position);
                before.batches().stream()
                        .map(batch -> batch.filter(row -> stands.test(batch.position(row))))
                        .filter(batch -> batch.size() > 0)
                        .forEach(batches::add);
                missing = without(split.ranges(), stands);
            }
            boolean fits = missing.isEmpty()
                    || readInto(batches, scan.select(columns), new Split.OfLanes(split.source(), missing));
            now = fits ? Optional.of(new Kept(split.ranges(), columns, batches)) : Optional.empty();
        } catch (StoreException leftToThePlainRead) {
            now = Optional.empty();
        }
        now.ifPresentOrElse(kept -> Memory.KEPT.put(lane, kept), () -> Memory.KEPT.invalidate(lane));
        return now;
    }

    private boolean readInto(List<Batch> batches, TableScan scan, Split split) {
        long bytes = batches.stream().mapToLong(Batch::heapBytes).sum();
        try (BatchReader reader = scan.withDeadOrigins(stores, split)) {
            for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
                bytes += batch.heapBytes();
                if (bytes > MAX_BYTES_OF_LANE) {
                    return false;
                }
                batches.add(batch);
            }
            return true;
        }
    }

    private static List<LaneRange> without(List<LaneRange> ranges, LongPredicate leftOut) {
        List<LaneRange> rest = new ArrayList<>();
        for (LaneRange range : ranges) {
            long from = range.from();
            for (long position = from; position <= range.to(); position++) {
                if (position == range.to() || leftOut.test(position)) {
                    if (position > from) {
                        rest.add(range.onFrom(from).upTo(position));
                    }
                    from = position + 1;
                }
            }
        }
        return rest;
    }

    private static BatchReader readerOf(List<Batch> batches) {
        Iterator<Batch> rest = batches.iterator();
        return new BatchReader() {
            @Override
            public @Nullable Batch next() {
                return rest.hasNext() ? rest.next() : null;
            }

            @Override
            public void close() {}
        };
    }
}
