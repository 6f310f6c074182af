package io.fedcat.harness.queries.tidewater;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.types.Types;

/** Somebody else's Iceberg table, written by Iceberg's own library and kept in no catalog. */
final class OwnersTable implements TableOperations {
    private final FileIO io;
    private TableMetadata metadata;

    OwnersTable(FileIO io, String location, List<Event.Column> columns) {
        this.io = io;
        Schema schema = new Schema(IntStream.range(0, columns.size())
                .mapToObj(place -> Types.NestedField.optional(
                        place + 1,
                        columns.get(place).name(),
                        Types.fromPrimitiveString(columns.get(place).type())))
                .toList());
        metadata = TableMetadata.newTableMetadata(
                schema,
                PartitionSpec.unpartitioned(),
                location,
                Map.of(TableProperties.MANIFEST_MERGE_ENABLED, "false"));
    }

    /** They become one manifest. */
    void append(List<DataFile> files) {
        AppendFiles append = new BaseTable(this, "owner", report -> {}).newFastAppend();
        files.forEach(file -> append.appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                .copy(file)
                .withMetrics(asSparkLists(file))
                .build()));
        append.commit();
    }

    /** Returns its metadata file. */
    String save() {
        String path = metadataFileLocation("00001-owner.metadata.json");
        TableMetadataParser.write(metadata, io.newOutputFile(path));
        return path;
    }

    @Override
    public TableMetadata current() {
        return metadata;
    }

    @Override
    public TableMetadata refresh() {
        return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        metadata = next;
    }

    @Override
    public FileIO io() {
        return io;
    }

    @Override
    public String metadataFileLocation(String name) {
        return metadata.location() + "/metadata/" + name;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(metadata.location(), metadata.properties());
    }

    /** Only the schema's fields, and with counts of NaNs. */
    private Metrics asSparkLists(DataFile file) {
        Map<Integer, Long> nans = metadata.schema().columns().stream()
                .filter(column -> column.type().equals(Types.DoubleType.get()))
                .collect(Collectors.toMap(Types.NestedField::fieldId, column -> 0L));
        return new Metrics(
                file.recordCount(),
                null,
                owned(file.valueCounts()),
                owned(file.nullValueCounts()),
                nans,
                owned(file.lowerBounds()),
                owned(file.upperBounds()));
    }

    private <T> Map<Integer, T> owned(Map<Integer, T> byField) {
        Map<Integer, T> owned = new HashMap<>(byField);
        owned.keySet().removeIf(field -> metadata.schema().findField(field) == null);
        return owned;
    }
}
