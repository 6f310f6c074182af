package io.fedcat.stores.parquet;

import static java.util.stream.Collectors.joining;

import io.fedcat.data.row.DuckDbText;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.function.Function;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;

/** The pieces of DuckDB's SQL with which Parquet is read. */
public final class Sql {
    private static @Nullable DuckDBConnection readers;

    private static @Nullable DuckDBConnection scanners;

    private Sql() {}

    /** A database for one job, which gives back all its memory when it is closed. Callers bring their own threads. */
    static DuckDBConnection connect() throws SQLException {
        return connect(false);
    }

    /**
     * Only for long results: when it streams, the driver loses the text of an error that comes before the first row.
     * These share a database, since starting one takes far longer than reading a small file.
     */
    static synchronized DuckDBConnection connectStreaming() throws SQLException {
        if (readers == null) {
            readers = connect(true);
        }
        return readers.duplicate();
    }

    /** For short results. These share a database too. */
    public static synchronized DuckDBConnection connectShared() throws SQLException {
        if (scanners == null) {
            scanners = connect(false);
        }
        return scanners.duplicate();
    }

    private static DuckDBConnection connect(boolean streaming) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("threads", "1");
        settings.setProperty("temp_directory", "");
        // One odd file would otherwise fail all the readers that share the database, for good. It holds no data to
        // protect.
        settings.setProperty("disable_database_invalidation", "true");
        settings.setProperty("enable_external_file_cache", "false");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, Boolean.toString(streaming));
        DuckDBConnection database =
                DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
        try (Statement sql = database.createStatement()) {
            // Otherwise a timestamp that a file holds without a zone would be read in the process's zone.
            sql.execute("SET GLOBAL TimeZone = 'UTC'");
        } catch (SQLException e) {
            database.close();
            throw e;
        }
        return database;
    }

    public static String readParquet(List<String> paths, List<FileField> fields) {
        return readParquet(paths, fields, field -> StoredShape.plain(field.type()));
    }

    private static String readParquet(
            List<String> paths, List<FileField> fields, Function<FileField, StoredShape> shapeOf) {
        String schema = each(
                fields,
                field -> "%s: {name: %s, type: '%s', default_value: NULL}"
                        .formatted(
                                field.id(),
                                literal(field.name()),
                                shapeOf.apply(field).type()));
        // The bounds in an attached file's footer may leave out NaN.
        return "read_parquet(%s, hive_partitioning = false, can_have_nan = true, schema = MAP {%s})"
                .formatted(paths(paths), schema);
    }

    /** As {@link #readParquet(List, List)}, but the fields with some ids are stored in these shapes. */
    static String readParquet(String path, List<FileField> fields, Map<Integer, StoredShape> shapes) {
        if (shapes.values().stream().allMatch(shape -> shape.conversion().isEmpty())) {
            return readParquet(List.of(path), fields);
        }
        Function<FileField, StoredShape> shapeOf =
                field -> shapes.getOrDefault(field.id(), StoredShape.plain(field.type()));
        return "(SELECT %s FROM %s)"
                .formatted(
                        each(fields, field -> shapeOf.apply(field).valueOf(name(field)) + " AS " + name(field)),
                        readParquet(List.of(path), fields, shapeOf));
    }

    /** DuckDB takes each path as a pattern, so its wildcards are escaped. */
    static String paths(List<String> paths) {
        return "[" + each(paths, path -> literal(path.replaceAll("[*?\\[]", "[$0]"))) + "]";
    }

    /** An expression for a value as Iceberg holds it. The driver's own dates depend on the calendar and time zone. */
    static String asStored(FileField field, String value) {
        return switch (field.type().kind()) {
            case DATE -> "CAST(%s - DATE '1970-01-01' AS INTEGER)".formatted(value);
            case TIME -> "epoch_us(%s)".formatted(value);
            case TIMESTAMP, TIMESTAMPTZ -> DuckDbText.toMicros(value);
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, STRING, UUID, BINARY, NESTED -> value;
        };
    }

    static String name(FileField field) {
        return '"' + field.name() + '"';
    }

    static <T> String each(List<T> items, Function<T, String> sql) {
        return items.stream().map(sql).collect(joining(", "));
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
