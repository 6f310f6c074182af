package io.fedcat.stores.core.cache;

import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.dead.DeadSet;
import java.time.Duration;
import java.util.List;

/**
 * Covers a cut whose logs and row stores have few rows with one new file for each. That is one request of an object store, where finding,
 * checking and merging earlier files takes dozens. The files lack the cut's dead rows, so they serve no other cut, and no index may list them.
 */
public final class ShortTail {
    /** For how long new cuts may be given files that nobody has listed, from before they were written. */
    public static final Duration USABLE_FOR =
            CacheCollector.DEFAULT_GRACE.multipliedBy(3).dividedBy(4);

    private static final long MOST_POSITIONS = 8_192;

    private ShortTail() {}

    public static boolean isOf(Table table) {
        // In doubles, since a tenant may publish so many positions that their sum does not fit a long.
        return withLanes(table).stream()
                        .flatMap(source -> LaneRanges.shownBy(source).toList().stream())
                        .mapToDouble(LaneRange::length)
                        .sum()
                <= MOST_POSITIONS;
    }

    /** @throws io.fedcat.data.error.StoreException if a row does not fit the schema, or a store fails */
    public static Cover write(Stores stores, Table table, CacheDirectory directory) {
        return new Cover(
                withLanes(table).stream()
                        .filter(source -> !LaneRanges.shownBy(source).isEmpty())
                        .map(source -> write(stores, table, source, directory))
                        .toList(),
                List.of());
    }

    private static Cover.Piece write(Stores stores, Table table, Source source, CacheDirectory directory) {
        List<LaneRange> ranges = LaneRanges.shownBy(source).toList();
        DeadSet dead = stores.deadRows().of(table);
        FreshRows all = Rendering.reader(stores, table, source, ranges);
        CachedFile file = directory.writeQuickly(
                table.changedAt(),
                Projection.all(table, TableCache.requireHome(table)),
                List.of(),
                new FreshRows(ranges, all.read().andThen(dead::dropFrom), all.omissions()));
        return new Cover.Piece(source.name(), file, ranges, true, Sieve.ALL);
    }

    private static List<Source> withLanes(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .toList();
    }
}
