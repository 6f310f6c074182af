package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.iceberg.io.ConfinedFileIO;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** The files {@code <location>/fedcat-tables/CATALOG-DIGEST_OF_NAME/TABLE_ID-SCHEMA_ID-RANDOM}. */
public record IcebergNamePlates(SupportsPrefixOperations io, Layout layout, Tenancy tenancy) implements NamePlates {

    @Override
    public void post(Table table) {
        List<Posted> earlier = own();
        if (earlier.stream()
                .anyMatch(plate -> plate.schemaId() >= table.schema().id())) {
            return;
        }
        byte[] json = Json.write(Plate.of(table, earlier.stream().map(this::read)));
        layout.createIfLocal(directory());
        String path = directory() + Posted.newName(table);
        try {
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(json);
            }
            earlier.forEach(plate -> io.deleteFile(directory() + plate.name()));
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + path, e);
        }
    }

    @Override
    public Map<Long, Plate> all() {
        return list().stream()
                .collect(Collectors.toMap(
                        Posted::schemaId,
                        this::read,
                        (one, other) -> one.columns().isEmpty() ? other : one));
    }

    /** Those of all the catalog's tables at the location. */
    List<Posted> ofAllNames() {
        String all = layout.root() + "/fedcat-tables/";
        String ours = all + tenancy.catalogId() + "-";
        List<String> names = new ArrayList<>();
        try {
            // An object store lists all that lies below a prefix, and a disk only one directory.
            List<String> prefixes = tenancy.location().isLocal()
                    ? Disk.list(Path.of(all)).stream()
                            .map(directory -> directory + "/")
                            .filter(path -> path.startsWith(ours))
                            .toList()
                    : List.of(all);
            for (String prefix : prefixes) {
                ConfinedFileIO.listAllBelow(io, prefix).forEach(file -> {
                    if (file.location().contains(ours)) {
                        names.add(Layout.nameOf(file.location()));
                    }
                });
            }
        } catch (IOException e) {
            throw new StoreException("could not list " + all, e);
        }
        return Posted.among(names);
    }

    public void remove() {
        own().forEach(plate -> io.deleteFile(directory() + plate.name()));
    }

    private Plate read(Posted plate) {
        try (InputStream in = io.newInputFile(directory() + plate.name()).newStream()) {
            return Plate.parse(plate.tableId(), new HeapBudget(directory() + plate.name()).readAll(in));
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not read " + directory() + plate.name(), e);
        }
    }

    private List<Posted> own() {
        return list().stream()
                .filter(plate -> plate.tableId() == tenancy.tableId())
                .toList();
    }

    private List<Posted> list() {
        return Posted.among(new DataFileCensus(io, layout).namesIn(directory()));
    }

    private String directory() {
        return "%s/fedcat-tables/%s-%s/".formatted(layout.root(), tenancy.catalogId(), tenancy.digestOfName());
    }
}
