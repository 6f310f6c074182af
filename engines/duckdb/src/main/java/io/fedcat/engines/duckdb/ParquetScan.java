package io.fedcat.engines.duckdb;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.duckdb.LiveCopies.Masked;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.LiveCopy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The SQL with which DuckDB reads files of one file store by itself. */
record ParquetScan(Database database, Table table, List<Column> columns, Source source) {
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");

    /** The rows that a cached file has in some ranges. */
    record Part(LocalFile file, List<LaneRange> ranges) {}

    /** The files that have dead rows get a scan of their own, so that the others' rows pass no test. */
    List<String> ofWhole(List<LocalFile> files, LiveCopies copies) {
        List<LocalFile> plain =
                files.stream().filter(file -> file.dead().isEmpty()).toList();
        List<String> scans = new ArrayList<>();
        if (!plain.isEmpty()) {
            scans.add(
                    columns.stream().anyMatch(ParquetScan::isStruct)
                            ? named(read("whole", plain, fields(ParquetScan::aliasOf)))
                            : read("whole", plain, fields(Column::name)));
        }
        files.stream().filter(file -> !file.dead().isEmpty()).toList().parallelStream()
                .map(file -> copies.of(file, database::afterClose))
                .collect(groupingBy(Masked::slot))
                .forEach((slot, masked) -> {
                    List<LocalFile> read = masked.stream().map(Masked::file).toList();
                    scans.add(
                            slot.isPresent()
                                    ? ofLiveCopies(
                                            read, slot.getAsInt(), copies.scan().columns())
                                    : where(read("masked", read, fields(ParquetScan::aliasOf)), database.mask(masked)));
                });
        return scans;
    }

    /** The copies have only some columns, and DuckDB would take any other for null. */
    private String ofLiveCopies(List<LocalFile> files, int slot, List<Column> copied) {
        String fields = fields(ParquetScan::aliasOf);
        String rows = slot == SlotKeeper.NO_SLOT
                ? read("live", files, fields)
                : read("slot_" + slot, files, fields + ", " + field(LiveCopy.fieldOf(slot), "is_dead", "boolean"))
                        + " WHERE NOT is_dead";
        return columns.stream()
                .map(column -> Sql.as(copied.contains(column) ? valueOf(column) : TableView.MISREAD, column))
                .collect(joining(", ", "SELECT ", " FROM (" + rows + ")"));
    }

    /** One scan for all the files, since each scan takes milliseconds to plan. */
    Optional<String> ofParts(List<Part> parts) {
        if (parts.isEmpty()) {
            return Optional.empty();
        }
        String fields = String.join(
                ", ",
                fields(ParquetScan::aliasOf),
                field(DataFile.CACHED_LANE, "lane", "integer"),
                field(DataFile.CACHED_POSITION, "pos", "bigint"));
        List<LocalFile> files = parts.stream().map(Part::file).toList();
        String isWanted = IntStream.range(0, parts.size())
                .mapToObj(index -> "WHEN file_index = %s THEN %s"
                        .formatted(index, within(parts.get(index).ranges())))
                .collect(joining(" ", "CASE ", " END"));
        boolean hasDead = files.stream().anyMatch(file -> !file.dead().isEmpty());
        return Optional.of(
                where(read("parts", files, fields), hasDead ? isWanted + " AND " + isLive(files) : isWanted));
    }

    /** Under its own name, a column of the table could hide the lane, the position, or DuckDB's file_index and file_row_number. */
    private static String aliasOf(Column column) {
        return "column_" + column.id();
    }

    private String where(String aliased, String condition) {
        return named(aliased + " WHERE " + condition);
    }

    private String named(String aliased) {
        return "SELECT %s FROM (%s)"
                .formatted(
                        columns.stream()
                                .map(column -> valueOf(column) + " AS " + Sql.name(column.name()))
                                .collect(joining(", ")),
                        aliased);
    }

    /** DuckDB would ask the scan for one field of a struct, which breaks its whole database if a file lacks the column. */
    private static String valueOf(Column column) {
        return isStruct(column)
                ? "CASE WHEN %1$s IS NOT NULL THEN %1$s END".formatted(aliasOf(column))
                : aliasOf(column);
    }

    private static boolean isStruct(Column column) {
        return column.type() instanceof NestedType.Struct;
    }

    private String isLive(List<LocalFile> files) {
        return database.mask(files.stream().map(Masked::new).toList());
    }

    private static String within(List<LaneRange> ranges) {
        return ranges.stream()
                .map(range ->
                        "lane = %s AND pos BETWEEN %s AND %s".formatted(range.lane(), range.from(), range.to() - 1))
                .collect(joining(" OR "));
    }

    /** The paths go into a variable as one string. Written into the SQL as a list, they take far more memory. */
    private String read(String kind, List<LocalFile> files, String fields) {
        String variable = "%s_%s_of_table_%s".formatted(kind, table.sources().indexOf(source), table.id());
        database.setVariable(variable, files.stream().map(this::allowedPattern).collect(joining("\0")));
        // Given a schema, DuckDB expects one row, and would order its joins by that. An attached file's bounds may
        // leave out NaN.
        return "FROM read_parquet(string_split(getvariable('%s'), chr(0)), schema = MAP {%s}, can_have_nan = true, hive_partitioning = false, explicit_cardinality = %s)"
                .formatted(
                        variable,
                        fields,
                        files.stream()
                                .mapToLong(file -> file.split().mostRows())
                                .sum());
    }

    private String fields(Function<Column, String> name) {
        Projection mapping = columns.size() == table.schema().columns().size()
                ? Projection.all(table, source)
                : Projection.of(table, source, columns);
        return IntStream.range(0, mapping.size())
                .mapToObj(i -> field(
                        Integer.parseInt(mapping.fields().get(i).name()),
                        name.apply(mapping.columns().get(i)),
                        Sql.type(mapping.columns().get(i).type())))
                .collect(joining(", "));
    }

    /** Reads a field by its id, widens it to the type, and gives null for a file that lacks it. */
    private static String field(int id, String name, String type) {
        return "%s: {name: %s, type: %s, default_value: NULL}".formatted(id, Sql.string(name), Sql.string(type));
    }

    /** DuckDB takes every path for a pattern, and would read x1.parquet when asked for x[1].parquet. */
    private String allowedPattern(LocalFile file) {
        String pattern = GLOB_CHARACTER.matcher(file.path()).replaceAll("[$0]");
        // DuckDB checks a pattern, and then the file that matches it.
        if (file.copy() == null) {
            database.allowFiles(file.path(), pattern);
        } else if (!pattern.equals(file.path())) {
            // Only the temporary directory can have such a name.
            database.allowDirectory(requireNonNull(Path.of(pattern).getParent()));
        }
        return pattern;
    }
}
