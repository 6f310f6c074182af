package io.fedcat.harness.engines.differential;

import io.fedcat.harness.engines.differential.TableModel.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The owner of an Iceberg table that is attached as history. The owner uses Iceberg's own catalog and Parquet writer, knows
 * nothing of fedcat, and goes on maintaining the table.
 */
final class IcebergOwner implements AutoCloseable {
    private static final Map<String, String> PROPERTIES = Map.of(
            "write.metadata.delete-after-commit.enabled", "true",
            "write.metadata.previous-versions-max", "1",
            "write.parquet.bloom-filter-max-bytes", "64",
            // Row groups of a few rows, so that the engines skip some by their statistics.
            "write.parquet.row-group-size-bytes", "1",
            "write.parquet.row-group-check-min-record-count", "10",
            "write.parquet.row-group-check-max-record-count", "10");

    /** fedcat has no column for this field, whose parts have the names of other fields. */
    private static final Types.NestedField NESTED = Types.NestedField.optional(
            100,
            "nested",
            Types.StructType.of(
                    Types.NestedField.optional(101, "up", Types.StringType.get()),
                    Types.NestedField.optional(102, "note", Types.ListType.ofOptional(103, Types.LongType.get()))));

    private final JdbcCatalog catalog;
    private final SupportsPrefixOperations io;
    private final Table table;
    private final List<Row> rows = new ArrayList<>();
    private final List<DataFile> files = new ArrayList<>();

    /**
     * @param settings those of S3, if the location is there
     * @param awkward whether to add Bloom filters and a nested field, with which the front would refuse the table
     */
    IcebergOwner(
            Path home,
            String location,
            Map<String, String> settings,
            List<Types.NestedField> columns,
            boolean awkward) {
        io = location.startsWith("s3:") ? new S3FileIO() : new DiskFileIO();
        io.initialize(settings);
        catalog = new JdbcCatalog(ignored -> io, null, true);
        home.toFile().mkdirs();
        catalog.initialize(
                "owner",
                Map.of(
                        "jdbc.schema-version",
                        "V1",
                        "uri",
                        "jdbc:sqlite:" + home.resolve("owner.db"),
                        "warehouse",
                        location));
        List<Types.NestedField> fields = new ArrayList<>(columns);
        Map<String, String> properties = new HashMap<>(PROPERTIES);
        if (awkward) {
            fields.add(0, NESTED);
            columns.forEach(
                    field -> properties.put("write.parquet.bloom-filter-enabled.column." + field.name(), "true"));
        }
        table = catalog.createTable(
                TableIdentifier.of("owned", "history"),
                new Schema(fields),
                PartitionSpec.unpartitioned(),
                location,
                properties);
    }

    void dropColumn(String name) {
        table.updateSchema().deleteColumn(name).commit();
    }

    void append(List<Row> added) {
        DataFile file = write(added);
        table.newFastAppend().appendFile(file).commit();
        rows.addAll(added);
        files.add(file);
    }

    /** Deletes the first file's second row by its position, and the last row by its key. Returns their keys. */
    List<Long> deleteTwoRows() {
        Schema key = table.schema().select(TableModel.KEY);
        List<Long> deleted =
                List.of(rows.remove(1).id(), rows.remove(rows.size() - 1).id());
        try {
            PositionDeleteWriter<Record> positions = deletesWriter().buildPositionWriter();
            try (positions) {
                positions.write(PositionDelete.<Record>create().set(files.get(0).location(), 1));
            }
            EqualityDeleteWriter<Record> keys = deletesWriter()
                    .rowSchema(key)
                    .createWriterFunc(GenericParquetWriter::create)
                    .equalityFieldIds(key.columns().get(0).fieldId())
                    .buildEqualityWriter();
            try (keys) {
                keys.write(GenericRecord.create(key).copy(TableModel.KEY, deleted.get(1)));
            }
            table.newRowDelta()
                    .addDeletes(positions.toDeleteFile())
                    .addDeletes(keys.toDeleteFile())
                    .commit();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deleted;
    }

    private Parquet.DeleteWriteBuilder deletesWriter() {
        return Parquet.writeDeletes(
                        io.newOutputFile(table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet")))
                .withSpec(table.spec());
    }

    /** Tags the current snapshot, so that it does not expire, and returns the current metadata file. */
    String tagForAttaching() {
        table.manageSnapshots()
                .createTag("attached", table.currentSnapshot().snapshotId())
                .commit();
        return currentMetadata();
    }

    String currentMetadata() {
        return ((HasTableOperations) table).operations().current().metadataFileLocation();
    }

    /** Does what Spark's maintenance procedures do, each with no grace period. fedcat must never show the appended row. */
    void maintain() {
        append(List.of(rows.get(0).with(TableModel.KEY, -1L)));
        table.rewriteManifests().clusterBy(file -> "all").commit();
        rewriteDataFiles();
        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        removeOrphanFiles();
    }

    @Override
    public void close() {
        catalog.close();
        io.close();
    }

    private void rewriteDataFiles() {
        DataFile merged = write(rows);
        RewriteFiles rewrite = table.newRewrite()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addFile(merged);
        files.forEach(rewrite::deleteFile);
        rewrite.commit();
        files.clear();
        files.add(merged);
    }

    /** Unlike Spark's procedure, this spares no hidden directory. */
    private void removeOrphanFiles() {
        Set<String> reachable = new HashSet<>(ReachableFileUtil.metadataFileLocations(table, false));
        for (Snapshot snapshot : table.snapshots()) {
            reachable.add(snapshot.manifestListLocation());
            for (ManifestFile manifest : snapshot.allManifests(io)) {
                reachable.add(manifest.path());
                try (CloseableIterable<String> paths = ManifestFiles.readPaths(manifest, io, table.specs())) {
                    paths.forEach(reachable::add);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        for (FileInfo file : io.listPrefix(table.location() + "/")) {
            if (!reachable.contains(file.location())) {
                io.deleteFile(file.location());
            }
        }
    }

    private DataFile write(List<Row> written) {
        // Some readers would take the directory's name for the value of a partition column.
        String path = table.locationProvider().newDataLocation("up=7/" + UUID.randomUUID() + ".parquet");
        try {
            DataWriter<Record> writer = Parquet.writeData(io.newOutputFile(path))
                    .forTable(table)
                    .set("write.parquet.page-version", files.size() % 2 == 0 ? "v1" : "v2")
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            try (writer) {
                written.stream().map(this::recordOf).forEach(writer::write);
            }
            return writer.toDataFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Record recordOf(Row row) {
        return recordOf(row.values(), table.schema().asStruct());
    }

    private static Record recordOf(Map<?, ?> values, Types.StructType type) {
        Record record = GenericRecord.create(type);
        type.fields().forEach(field -> record.setField(field.name(), datum(values.get(field.name()), field.type())));
        return record;
    }

    private static @Nullable Object datum(@Nullable Object value, Type type) {
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> datum(element, type.asListType().elementType()))
                    .toList();
        }
        if (!(value instanceof Map<?, ?> entries)) {
            return value instanceof Instant time ? time.atOffset(ZoneOffset.UTC) : value;
        }
        if (type.isStructType()) {
            return recordOf(entries, type.asStructType());
        }
        Map<Object, @Nullable Object> map = new LinkedHashMap<>();
        entries.forEach(
                (key, inner) -> map.put(key, datum(inner, type.asMapType().valueType())));
        return map;
    }
}
