package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Shows one table of a cut to DuckDB, as a view over the files that DuckDB reads, and the splits that we do.
 *
 * @param counted how many further rows it has, which are not read at all, since the query needs no column */
record TableView(
        Stores stores,
        TableScan scan,
        List<ListedFiles> listed,
        CachedFiles cached,
        List<Split> lanes,
        long counted,
        List<Column> testedForNull,
        ReadAhead readers) {
    /** Stands for a column that the query was found not to need. */
    static final String MISREAD = "error('the plan of this query was misread')";

    /** The time of DuckDB's own reader doubles with each list or map that lies in another. */
    private static final int MOST_LISTS = 8;

    /** A query that may stop early is given no list, since all of a list is checked before the first row. */
    static TableView of(
            Stores stores,
            Need need,
            EarlyStop bet,
            Supplier<Cover> covering,
            boolean readsRows,
            SqlOptions options,
            Database database,
            Phases phases) {
        TableScan scan = need.scan();
        boolean isDeep = scan.columns().stream().anyMatch(column -> listsIn(column.type()) > MOST_LISTS);
        long most = need.mayStopEarly() || isDeep ? 0 : options.mostListedFiles();
        List<CompletableFuture<Stored>> listing = scan.table().sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .map(source -> Threads.start(() -> stored(stores, need, source, most, readsRows, database)))
                .toList();
        try {
            Cover cover = covering.get();
            phases.end("cache index");
            CachedFiles.forgetReplaced(scan.table(), cover);
            RecentRows recent = new RecentRows(stores, scan.table(), cover);
            List<Split> lanes = new ArrayList<>(recent.splits());
            long counted = 0;
            for (Split split : scan.laneSplitsThroughCache(stores, recent.rest())) {
                OptionalLong rows = scan.columns().isEmpty() ? scan.exactRows(stores, split) : OptionalLong.empty();
                if (rows.isPresent()) {
                    counted += rows.getAsLong();
                } else {
                    lanes.add(split);
                }
            }
            ReadAhead readers = new ReadAhead(recent, scan, bet.meterOf(need, stores));
            if (readsRows && !need.mayStopEarly()) {
                readers.start(lanes, database);
            }
            CachedFiles cached = CachedFiles.among(lanes, most, stores, scan, database::afterClose);
            phases.end("cached files");
            List<Stored> stored = listing.stream().map(Threads::await).toList();
            List<ListedFiles> listed =
                    stored.stream().map(some -> some.listed.get()).toList();
            phases.end("manifests");
            return new TableView(
                    stores,
                    scan,
                    listed,
                    cached,
                    lanes.stream()
                            .filter(split -> !cached.files().containsKey(split))
                            .toList(),
                    counted + stored.stream().mapToLong(Stored::counted).sum(),
                    need.testedForNull(),
                    readers);
        } finally {
            // No copy may be taken once the database is closed.
            listing.forEach(some -> some.handle((done, failure) -> true).join());
        }
    }

    /** @param counted the rows that need not be read */
    private record Stored(Supplier<ListedFiles> listed, long counted) {}

    private static Stored stored(
            Stores stores, Need need, Source source, long most, boolean readsRows, Database database) {
        TableScan scan = need.scan();
        OptionalLong rows = scan.columns().isEmpty() && !need.mayStopEarly()
                ? scan.exactRows(stores, source)
                : OptionalLong.empty();
        return rows.isPresent()
                ? new Stored(() -> new ListedFiles(scan, source, List.of(), true), rows.getAsLong())
                : new Stored(ListedFiles.first(most, stores, scan, source, database, readsRows), 0);
    }

    private static int listsIn(ColumnType type) {
        int own = type instanceof NestedType.ListOf || type instanceof NestedType.MapOf ? 1 : 0;
        return own
                + type.children().stream()
                        .mapToInt(child -> listsIn(child.type()))
                        .max()
                        .orElse(0);
    }

    /** For the log. */
    String summary() {
        return "%s %s in %s files and %s other rows"
                .formatted(
                        scan.table().name(),
                        scan.columns().stream().map(Column::name).toList(),
                        localFiles().count(),
                        lanes.stream().mapToLong(Split::mostRows).sum());
    }

    /** A query with these columns. */
    static String noRows(List<Column> columns) {
        return select(columns, column -> "NULL") + " WHERE false";
    }

    /** The rows that {@link #createIn} leaves out for a plain count. The files among them are still checked, so a lost one is noticed. */
    long rowsToAdd() {
        return counted
                + listed.stream()
                        .filter(this::hasExactRows)
                        .flatMap(some -> some.files().stream())
                        .mapToLong(
                                file -> file.split().file().rows() - file.dead().getLongCardinality())
                        .sum();
    }

    /** How many rows DuckDB will read at most. It is infinite if it may have to wait for a store, which threads do side by side. */
    double rowsAtHand(boolean forCount) {
        if (!listed.stream().allMatch(ListedFiles::all) || !lanes.stream().allMatch(readers::hasStarted)) {
            return Double.POSITIVE_INFINITY;
        }
        return lanes.stream().mapToLong(Split::mostRows).sum()
                + cached.files().keySet().stream().mapToLong(Split::mostRows).sum()
                + listed.stream()
                        .filter(some -> !forCount || !hasExactRows(some))
                        .flatMap(some -> some.files().stream())
                        .mapToLong(file -> file.split().file().rows())
                        .sum();
    }

    /** Nothing vouches for the counts in another writer's manifests. */
    private boolean hasExactRows(ListedFiles some) {
        return !some.source().showsAttachedTable();
    }

    /** @param forCount whether the view is only counted, and {@link #rowsToAdd} is added. DuckDB would pass each row through the union. */
    void createIn(Database database, Schemas schemas, boolean forCount) {
        Table table = scan.table();
        List<Column> columns = schemas.columnsOf(table);
        List<String> parts = new ArrayList<>();
        for (ListedFiles some : listed) {
            ParquetScan parquet = new ParquetScan(database, table, columns, some.source());
            List<LocalFile> whole = new ArrayList<>(forCount && hasExactRows(some) ? List.of() : some.files());
            // Cached files have the field ids of the file store beside which they lie.
            if (TableCache.homeOf(table).filter(some.source()::equals).isPresent()) {
                whole.addAll(cached.whole());
                parquet.ofParts(cached.parts()).ifPresent(parts::add);
            }
            List<Column> shielded = some.source().showsAttachedTable() ? testedForNull : List.of();
            parquet.ofWhole(whole, new LiveCopies(stores, scan))
                    .forEach(part -> parts.add(NullTests.shield(part, shielded)));
        }
        if (!lanes.isEmpty() || !listed.stream().allMatch(ListedFiles::all)) {
            long laneRows = lanes.stream().mapToLong(Split::mostRows).sum();
            String call = database.register(new SplitFunction(
                    readers, TableScan.of(table).select(columns), this::unlisted, laneRows, database::noteScanFailure));
            parts.add(select(columns, BatchVectors::expression) + " FROM " + call);
        }
        if (counted > 0 && !forCount) {
            parts.add(select(columns, column -> MISREAD) + " FROM repeat(true, " + counted + ")");
        }
        // To bind it, DuckDB would look for each file, and before it is known whether it may.
        database.execute("CREATE VIEW %s WITH (DEFER_BINDING) AS %s"
                .formatted(schemas.nameOf(table.name()), parts.isEmpty() ? noRows(columns) : union(parts)));
    }

    /** Checks what DuckDB is about to read. What we read is checked as it is opened. */
    void check(BooleanSupplier cancelled) {
        listed.forEach(some -> some.check(stores, cancelled));
    }

    /** Checks what DuckDB has read. A page's own checksum does not cover its header, and an attached file's is not verified by DuckDB. */
    void checkAgain(BooleanSupplier cancelled) {
        localFiles().filter(file -> file.copy() == null).toList().parallelStream()
                .filter(file -> !cancelled.getAsBoolean())
                .forEach(file -> file.checkAgain(stores, scan));
    }

    /**
     * If a query needs no column of a union, as with {@code count(*)}, DuckDB still reads the first. So the first is a constant. A real
     * column would cost a scan, would not have been checked, and may be absent from a local copy.
     */
    private static String union(List<String> parts) {
        return parts.stream()
                .map(part -> "SELECT true AS \"first-column\", * FROM (%s)".formatted(part))
                .collect(joining(" UNION ALL ", "SELECT * EXCLUDE (\"first-column\") FROM (", ")"));
    }

    /** Returns whether a copy may have been damaged. */
    boolean mendCopies() {
        LiveCopies live = new LiveCopies(stores, scan);
        return !localFiles()
                .filter(file -> live.dropIfDamaged(file) || file.mend(stores, scan))
                .toList()
                .isEmpty();
    }

    private Stream<LocalFile> localFiles() {
        return Stream.concat(listed.stream().flatMap(some -> some.files().stream()), cached.files().values().stream());
    }

    private Stream<Split> unlisted() {
        Stream<Split> files = listed.stream().map(some -> some.rest(stores)).reduce(Stream.empty(), Stream::concat);
        return Stream.concat(files, lanes.stream());
    }

    private static String select(List<Column> columns, Function<Column, String> expression) {
        return columns.stream()
                .map(column -> Sql.as(expression.apply(column), column))
                .collect(joining(", ", "SELECT ", ""));
    }
}
