package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Location;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Shows one table of a cut to DuckDB, as a view over the files that DuckDB reads, and the splits that we do.
 *
 * @param cached files of the table's cache that DuckDB reads. They are checked already, since a damaged one is read from its
 *     store instead, and that must be known before the view is defined.
 */
record TableView(Stores stores, TableScan scan, List<ListedFiles> listed, List<ListedFiles> cached, List<Split> lanes) {
    /** A query that may stop early is given no list, since all of a list is checked before the first row. */
    static TableView of(Stores stores, Need need, SqlOptions options) {
        TableScan scan = need.scan();
        long most = need.mayStopEarly() ? 0 : options.mostListedFiles();
        List<Split> lanes = scan.laneSplitsThroughCache(stores);
        if (lanes.size() <= most) {
            lanes = lanes.parallelStream()
                    .map(split -> isLocalCache(split) ? scan.asFileIfPossible(stores, split) : split)
                    .toList();
        }
        List<Split.OfFile> cached = lanes.stream()
                .filter(Split.OfFile.class::isInstance)
                .map(Split.OfFile.class::cast)
                .toList();
        return new TableView(
                stores,
                scan,
                scan.table().sources().stream()
                        .filter(source -> source.kind() == SourceKind.FILES)
                        .map(source -> ListedFiles.first(most, stores, scan, source))
                        .toList(),
                cached.isEmpty()
                        ? List.of()
                        : List.of(new ListedFiles(
                                scan, scan.table().source(cached.get(0).source()), cached, true)),
                lanes.stream().filter(split -> !(split instanceof Split.OfFile)).toList());
    }

    /** A query with the table's columns. */
    static String noRows(Table table) {
        return select(table, column -> "NULL") + " WHERE false";
    }

    void createIn(Database database) {
        Table table = scan.table();
        List<String> parts = new ArrayList<>();
        listed.stream()
                .filter(some -> !some.files().isEmpty())
                .forEach(some -> parts.add(some.select(database, "files")));
        cached.forEach(some -> parts.add(some.select(database, "cache")));
        if (!lanes.isEmpty() || !listed.stream().allMatch(ListedFiles::all)) {
            String function = "splits_of_table_" + table.id();
            long laneRows = lanes.stream().mapToLong(Split::mostRows).sum();
            database.register(
                    function, new SplitFunction(stores, table, this::unlisted, laneRows, database::noteScanFailure));
            parts.add(select(table, RowVectors::expression) + " FROM " + function + "()");
        }
        database.execute("CREATE VIEW %s AS %s"
                .formatted(
                        Sql.name(table.name()), parts.isEmpty() ? noRows(table) : String.join(" UNION ALL ", parts)));
    }

    /** Checks what DuckDB is about to read. What we read is checked as it is opened. */
    void check(BooleanSupplier cancelled) {
        listed.forEach(some -> some.check(stores, cancelled));
    }

    private static boolean isLocalCache(Split split) {
        return split instanceof Split.OfCache cached
                && new Location(cached.file().path()).isLocal();
    }

    private Stream<Split> unlisted() {
        Stream<Split> files = listed.stream().map(some -> some.rest(stores)).reduce(Stream.empty(), Stream::concat);
        return Stream.concat(files, lanes.stream());
    }

    private static String select(Table table, Function<Column, String> expression) {
        return table.schema().columns().stream()
                .map(column -> Sql.as(expression.apply(column), column))
                .collect(joining(", ", "SELECT ", ""));
    }
}
