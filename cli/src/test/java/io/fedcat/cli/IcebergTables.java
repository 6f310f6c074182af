package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Makes a table as its owner would: with Iceberg's own catalog and API, and none of fedcat's code. */
final class IcebergTables {
    static final TableIdentifier NAME = TableIdentifier.of("old", "calls");

    private IcebergTables() {}

    /**
     * Two rows, in two snapshots. Its field ids are not those of a fedcat table with the same columns, one column has
     * been renamed since its files were written, and its ids are ints. Returns the current metadata file.
     */
    static String partitionedByPort(Path warehouse) throws IOException, SQLException {
        return partitionedByPort(Files.createDirectories(warehouse), warehouse.toString(), new Disk());
    }

    /** @param dir for the owner's catalog */
    static String partitionedByPort(Path dir, String warehouse, FileIO io) throws IOException, SQLException {
        try (JdbcCatalog catalog = catalog(dir, warehouse, io)) {
            Schema schema = new Schema(
                    NestedField.optional(1, "port", Types.StringType.get()),
                    NestedField.required(2, "number", Types.IntegerType.get()));
            Table table = catalog.createTable(
                    NAME,
                    schema,
                    PartitionSpec.builderFor(schema).identity("port").build());
            append(dir, table, 1, "Santos");
            append(dir, table, 2, "Durban");
            table.updateSchema().renameColumn("number", "id").commit();
            return ((HasTableOperations) table).operations().current().metadataFileLocation();
        }
    }

    /** Adds the column {@code status} to that table, and a row that has it. Returns the current metadata file. */
    static String addLateCallAtTema(Path warehouse) throws IOException, SQLException {
        try (JdbcCatalog catalog = catalog(warehouse)) {
            Table table = catalog.loadTable(NAME);
            table.updateSchema().addColumn("status", Types.StringType.get()).commit();
            append(warehouse, table, "Tema", "3 AS number, 'late' AS status", "number: 2, status: 3");
            return ((HasTableOperations) table).operations().current().metadataFileLocation();
        }
    }

    /** Lists that table's files again, with the counts that say that no port is null. Returns the current metadata file. */
    static String countPorts(Path warehouse) throws IOException {
        try (JdbcCatalog catalog = catalog(warehouse)) {
            Table table = catalog.loadTable(NAME);
            Metrics counts = new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null);
            AppendFiles again = table.newAppend();
            try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
                tasks.forEach(task -> again.appendFile(DataFiles.builder(table.spec())
                        .copy(task.file())
                        .withMetrics(counts)
                        .build()));
            }
            table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            again.commit();
            return ((HasTableOperations) table).operations().current().metadataFileLocation();
        }
    }

    /** The owner's catalog, for a test that goes on to maintain the table. */
    static JdbcCatalog catalog(Path warehouse) {
        return catalog(warehouse, warehouse.toString(), new Disk());
    }

    private static JdbcCatalog catalog(Path dir, String warehouse, FileIO io) {
        JdbcCatalog catalog = new JdbcCatalog(properties -> io, null, true);
        catalog.initialize(
                "owner",
                Map.of(
                        "jdbc.schema-version",
                        "V1",
                        "uri",
                        "jdbc:sqlite:" + dir.resolve("catalog.db"),
                        "warehouse",
                        warehouse));
        return catalog;
    }

    /** Iceberg's own Parquet writer would bring in Hadoop. */
    static void append(Path dir, Table table, int number, String port) throws IOException, SQLException {
        append(dir, table, port, number + " AS number", "number: 2");
    }

    static void append(Path dir, Table table, String port, String otherValues, String otherIds)
            throws IOException, SQLException {
        Path file = write(
                dir.resolve(port + ".parquet"),
                "'%s' AS port, %s".formatted(port, otherValues),
                "port: 1, " + otherIds);
        String location = table.location() + "/data/port=" + port + "/0.parquet";
        try (OutputStream out = table.io().newOutputFile(location).create()) {
            Files.copy(file, out);
        }
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(location.replaceFirst("^/", "file:/"))
                        .withPartitionPath("port=" + port)
                        .withRecordCount(1)
                        .withFileSizeInBytes(Files.size(file))
                        .build())
                .commit();
    }

    static void deleteFirstRowAt(Table table, String port) throws IOException, SQLException {
        Path file = write(
                Path.of(table.location(), "deletes.parquet"),
                "'file:%s/data/port=%s/0.parquet' file_path, 0::bigint pos".formatted(table.location(), port),
                "file_path: 2147483546, pos: 2147483545");
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofPositionDeletes()
                        .withPath(file.toString())
                        .withPartitionPath("port=" + port)
                        .withRecordCount(1)
                        .withFileSizeInBytes(Files.size(file))
                        .build())
                .commit();
    }

    private static Path write(Path file, String row, String ids) throws SQLException {
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckdb.createStatement()) {
            statement.execute("COPY (SELECT %s) TO '%s' (FIELD_IDS {%s})".formatted(row, file, ids));
        }
        return file;
    }

    /** It is public so that Iceberg can load it by its name. */
    public static final class Disk implements FileIO {
        @Override
        public Map<String, String> properties() {
            return Map.of();
        }

        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            return org.apache.iceberg.Files.localOutput(path);
        }

        @Override
        public void deleteFile(String path) {
            assertThat(new File(path.replaceFirst("^file:", "")).delete()).isTrue();
        }
    }
}
