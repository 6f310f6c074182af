package io.fedcat.stores.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.SourceSpec.ExistingSnapshot;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.ExistingTable;
import io.fedcat.stores.ExistingTable.ExistingField;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.iceberg.parquet.LocalCopies;
import io.fedcat.stores.iceberg.parquet.ParquetReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types.NestedField;

/** Checks that someone else's Iceberg table reads the same through fedcat as it does through Iceberg. */
final class Inspection {
    private final FileIO io;

    Inspection(FileIO io) {
        this.io = io;
    }

    ExistingTable of(String fileOrDirectory) {
        String path = fileOrDirectory.endsWith(".json") ? fileOrDirectory : currentMetadata(fileOrDirectory);
        TableMetadata table = StoredSnapshot.readMetadata(io, path);
        String owner = table.properties().get(NextSnapshot.OWNER_PROPERTY);
        if (owner != null) {
            throw new StoreException(
                    "%s belongs to the fedcat table %s, whose collector would delete its files".formatted(path, owner));
        }
        Snapshot snapshot = table.currentSnapshot();
        if (snapshot != null) {
            Listing.of(io, table, snapshot).forEach(this::checkFieldIds);
        }
        return new ExistingTable(
                table.location(),
                snapshot == null ? null : new ExistingSnapshot(snapshot.snapshotId(), path),
                table.lastColumnId(),
                fields(table));
    }

    private static List<ExistingField> fields(TableMetadata table) {
        List<ExistingField> fields = new ArrayList<>();
        for (NestedField field : table.schema().columns()) {
            if (field.initialDefaultLiteral() != null) {
                throw new StoreException(
                        "expected no initial default, which would read as null; found one on " + field);
            }
            ColumnType type = IcebergTypes.toColumnType(field.type()).orElse(null);
            fields.add(new ExistingField(
                    field.fieldId(), field.name(), field.type().toString(), type));
        }
        return fields;
    }

    /** Iceberg's readers would find such fields by name, or take their values from the manifest. Ours would read null. */
    private void checkFieldIds(Listing listing) {
        List<Integer> partitioning = List.copyOf(
                requireNonNull(listing.specs().get(listing.manifest().partitionSpecId()))
                        .identitySourceIds());
        try (LocalCopies local = new LocalCopies(io)) {
            Map<String, String> byCopy = new HashMap<>();
            listing.bareFiles(DataFile::location).forEach(location -> byCopy.put(local.withFooter(location), location));
            if (!byCopy.isEmpty()) {
                ParquetReader.anyWithoutFields(List.copyOf(byCopy.keySet()), partitioning)
                        .ifPresent(copy -> {
                            throw new StoreException(
                                    "expected %s to have field ids, and the columns that it is partitioned by. Rewrite the table's data files first."
                                            .formatted(byCopy.getOrDefault(copy, copy)));
                        });
            }
        }
    }

    /** Only a table that is kept without a catalog says which of its metadata files is current. */
    private String currentMetadata(String directory) {
        try (InputStream hint =
                io.newInputFile(directory + "/metadata/version-hint.text").newStream()) {
            return directory + "/metadata/v" + new String(hint.readAllBytes(), UTF_8).strip() + ".metadata.json";
        } catch (IOException | RuntimeException e) {
            throw new StoreException(
                    "%s does not say which metadata file is current; name the one that its catalog does"
                            .formatted(directory),
                    e);
        }
    }
}
