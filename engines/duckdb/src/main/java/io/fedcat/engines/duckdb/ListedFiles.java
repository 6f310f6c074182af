package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.stores.Location;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Projection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The first files of a source, which DuckDB reads by itself. That is the fast way. But it must be told all their names
 * at once, keeps some kilobytes for each, and checks no checksum.
 *
 * @param all whether the source has no other files that the scan needs
 */
record ListedFiles(TableScan scan, Source source, List<Split.OfFile> files, boolean all) {
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");

    /** It stops at a file that is not on the local disk, where DuckDB could not reach it. */
    static ListedFiles first(long most, Stores stores, TableScan scan, Source source) {
        if (most == 0) {
            return new ListedFiles(scan, source, List.of(), false);
        }
        try (Stream<Split> splits = scan.fileSplitsThroughCache(stores, source)) {
            List<Split.OfFile> seen =
                    splits.limit(most + 1).map(Split.OfFile.class::cast).toList();
            List<Split.OfFile> files = seen.stream()
                    .limit(most)
                    .takeWhile(split -> new Location(split.file().path()).isLocal())
                    .toList();
            return new ListedFiles(scan, source, files, files.size() == seen.size());
        }
    }

    /** Lists the other files, anew for each call. */
    Stream<Split> rest(Stores stores) {
        return all
                ? Stream.empty()
                : scan.fileSplitsThroughCache(stores, source).skip(files.size());
    }

    /** Checks the columns that the scan reads, on all cores. */
    void check(Stores stores, BooleanSupplier cancelled) {
        files.parallelStream().filter(file -> !cancelled.getAsBoolean()).forEach(file -> scan.check(stores, file));
    }

    /** The paths go into a variable as one string. Written into the SQL as a list, they take far more memory. */
    String select(Database database, String variablePrefix) {
        String variable = variablePrefix
                + "_%s_of_table_%s"
                        .formatted(
                                scan.table().sources().indexOf(source),
                                scan.table().id());
        database.setVariable(
                variable,
                files.stream().map(split -> literally(split.file().path())).collect(joining("\0")));
        // DuckDB checks a pattern, and then the file that matches it.
        files.forEach(split ->
                database.allowFiles(split.file().path(), literally(split.file().path())));
        Projection mapping = Projection.all(scan.table(), source);
        String schema = IntStream.range(0, mapping.size())
                .mapToObj(
                        i -> fieldAs(mapping.fields().get(i), mapping.columns().get(i)))
                .collect(joining(", "));
        // Given a schema, DuckDB expects one row, and would order its joins by that.
        return "FROM read_parquet(string_split(getvariable('%s'), chr(0)), schema = MAP {%s}, explicit_cardinality = %s)"
                .formatted(
                        variable,
                        schema,
                        files.stream().mapToLong(Split::mostRows).sum());
    }

    /** Reads a field by its id, widens it to the column's type, and gives null for a file that lacks it. */
    private static String fieldAs(Field field, Column column) {
        return "%s: {name: %s, type: %s, default_value: NULL}"
                .formatted(
                        Integer.parseInt(field.name()), Sql.string(column.name()), Sql.string(Sql.type(column.type())));
    }

    /** DuckDB takes every path for a pattern, and would read x1.parquet when asked for x[1].parquet. */
    private static String literally(String path) {
        return GLOB_CHARACTER.matcher(path).replaceAll("[$0]");
    }
}
