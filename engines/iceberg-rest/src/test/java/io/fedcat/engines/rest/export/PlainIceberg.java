package io.fedcat.engines.rest.export;

import io.fedcat.stores.iceberg.io.LocalFileIO;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** Someone else's Iceberg table, kept in a directory with a version hint. */
public final class PlainIceberg implements TableOperations {
    private final Path directory;
    private TableMetadata current;
    private int version;

    public PlainIceberg(TableMetadata empty) throws IOException {
        directory = Path.of(empty.location());
        Files.createDirectories(directory.resolve("metadata"));
        Files.createDirectories(directory.resolve("data"));
        current = empty;
    }

    public Table table() {
        return new BaseTable(this, "theirs");
    }

    /** Writes a Parquet file of one row. */
    public DataFile file(String name, String partition, String select, String options)
            throws SQLException, IOException {
        Path path = directory.resolve("data").resolve(name);
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("COPY (SELECT %s) TO '%s' (FORMAT parquet %s)".formatted(select, path, options));
        }
        DataFiles.Builder file = DataFiles.builder(current.spec());
        return (partition.isEmpty() ? file : file.withPartitionPath(partition))
                .withPath("file:" + path)
                .withRecordCount(1)
                .withFileSizeInBytes(Files.size(path))
                .build();
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        String path = directory + "/metadata/v" + ++version + ".metadata.json";
        TableMetadataParser.write(next, io().newOutputFile(path));
        try {
            Files.writeString(directory.resolve("metadata/version-hint.text"), version + "\n");
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        current = TableMetadataParser.read(io(), path);
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public FileIO io() {
        return new LocalFileIO();
    }

    @Override
    public String metadataFileLocation(String name) {
        return directory + "/metadata/" + name;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(current.location(), current.properties());
    }
}
