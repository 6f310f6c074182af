package io.fedcat.engines.splits;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cache.Cover;
import io.fedcat.stores.cache.LaneRanges;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The simpler alternative to the cache, for comparison. With {@code -Dfedcat.pushdown=all}, a query uses only the bounds in the cache's
 * index, reads from the stores what they do not rule out, and finds a key through the row store's index. With {@code keys} it
 * uses the cache for all but those lookups.
 */
final class Pushdown {
    private static final String MODE = System.getProperty("fedcat.pushdown", "");
    static final boolean ONLY_STATISTICS = MODE.equals("all");

    private Pushdown() {}

    /** Returns the table without the row stores for which it added lookups. */
    static Table addKeyLookups(TableScan scan, List<Split> splits) {
        Table table = scan.table();
        List<Column> keyColumns =
                table.schema().columns().stream().filter(Column::key).toList();
        List<String> key = keyColumns.stream()
                .flatMap(column -> valueOf(column, scan.filter()).stream())
                .toList();
        if (MODE.isEmpty() || key.isEmpty() || key.size() < keyColumns.size()) {
            return table;
        }
        table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .forEach(source -> IntStream.range(0, source.lanes().count())
                        .forEach(lane ->
                                splits.add(new Split.OfKey(source.name(), LaneRange.shownBy(source, lane), key))));
        return table.with(
                table.changedAt(),
                table.schema(),
                table.sources().stream()
                        .filter(source -> source.kind() != SourceKind.ROWS)
                        .toList());
    }

    /** A source's gaps, with those that touch made one, so that the store is asked as seldom as possible. */
    static Cover joined(Source source, List<Cover.Gap> gaps) {
        List<LaneRange> ranges = gaps.stream()
                .filter(gap -> gap.source().equals(source.name()))
                .map(Cover.Gap::range)
                .toList();
        List<Cover.Gap> joined = new LaneRanges(ranges)
                .batches(Integer.MAX_VALUE).stream()
                        .flatMap(List::stream)
                        .map(range -> new Cover.Gap(source.name(), range))
                        .toList();
        return new Cover(List.of(), joined);
    }

    static RowReader find(Stores stores, TableScan scan, Split.OfKey split) {
        Source source = scan.table().source(split.source());
        Projection all = Projection.all(scan.table(), source);
        return RowReader.of(stores.rows(scan.table(), source).find(split.range(), all, split.key()).stream()
                .map(row -> row.with(scan.columns().stream()
                        .map(column -> row.get(all.columns().indexOf(column)))
                        .toList()))
                .toList());
    }

    private static Optional<String> valueOf(Column column, Filter filter) {
        if (filter instanceof Filter.And and) {
            return and.parts().stream()
                    .flatMap(part -> valueOf(column, part).stream())
                    .findFirst();
        }
        if (filter instanceof Filter.Or or) {
            return or.parts().size() == 1 ? valueOf(column, or.parts().get(0)) : Optional.empty();
        }
        Filter.Compare compare = (Filter.Compare) filter;
        return compare.operator() == Filter.Operator.EQUAL && compare.column().equals(column)
                ? Optional.of(Values.text(compare.value()))
                : Optional.empty();
    }
}
