package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Shows one table of a cut to DuckDB, as a view over its files, which DuckDB reads, and its lanes, which we do. */
final class TableView {
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");

    private TableView() {}

    static void create(Database database, Stores stores, TableScan scan) {
        Table table = scan.table();
        List<String> parts = new ArrayList<>();
        List<Split> lanes = new ArrayList<>();
        for (Source source : table.sources()) {
            try (Stream<Split> splits = scan.splits(stores, source)) {
                if (source.kind() == SourceKind.FILES) {
                    String variable = "files_%d_of_table_%d".formatted(parts.size(), table.id());
                    selectFromFiles(database, variable, Projection.all(table, source), splits)
                            .ifPresent(parts::add);
                } else {
                    splits.forEach(lanes::add);
                }
            }
        }
        if (!lanes.isEmpty()) {
            String function = "lanes_of_table_" + table.id();
            database.register(function, new LaneFunction(stores, scan, lanes, database::noteScanFailure));
            parts.add(select(table.schema().columns(), LaneVectors::expression) + " FROM " + function + "()");
        }
        database.execute("CREATE VIEW %s AS %s"
                .formatted(
                        Sql.name(table.name()), parts.isEmpty() ? noRows(table) : String.join(" UNION ALL ", parts)));
    }

    /** A query with the table's columns. */
    static String noRows(Table table) {
        return select(table.schema().columns(), column -> "NULL") + " WHERE false";
    }

    /** The paths go into a variable as one string. Written into the SQL as a list, they take far more memory. */
    private static Optional<String> selectFromFiles(
            Database database, String variable, Projection mapping, Stream<Split> splits) {
        String paths = splits.map(
                        split -> literally(((Split.OfFile) split).file().path()))
                .collect(joining("\0"));
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        database.setVariable(variable, paths);
        String schema = IntStream.range(0, mapping.size())
                .mapToObj(
                        i -> fieldAs(mapping.fields().get(i), mapping.columns().get(i)))
                .collect(joining(", "));
        return Optional.of("FROM read_parquet(string_split(getvariable('%s'), chr(0)), schema = MAP {%s})"
                .formatted(variable, schema));
    }

    /** Reads a field by its id, widens it to the column's type, and gives null for a file that lacks it. */
    private static String fieldAs(Field field, Column column) {
        return "%d: {name: %s, type: %s, default_value: NULL}"
                .formatted(
                        Integer.parseInt(field.name()), Sql.string(column.name()), Sql.string(Sql.type(column.type())));
    }

    private static String select(List<Column> columns, Function<Column, String> expression) {
        return columns.stream()
                .map(column -> Sql.as(expression.apply(column), column))
                .collect(joining(", ", "SELECT ", ""));
    }

    /** DuckDB takes every path for a pattern, and would read x1.parquet when asked for x[1].parquet. */
    private static String literally(String path) {
        return GLOB_CHARACTER.matcher(path).replaceAll("[$0]");
    }
}
