package io.fedcat.stores.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Table;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.Sha256;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** The files {@code <location>/fedcat-tables/CATALOG-DIGEST_OF_NAME/TABLE_ID-SCHEMA_ID-RANDOM}. */
record IcebergNamePlates(SupportsPrefixOperations io, Layout layout, Tenancy tenancy) implements NamePlates {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-.*");

    private record Posted(String path, long tableId, long schemaId) {}

    @Override
    public void post(Table table) {
        List<Posted> earlier = own();
        if (earlier.stream().anyMatch(plate -> plate.schemaId >= table.schema().id())) {
            return;
        }
        layout.createIfLocal(directory());
        String path = directory() + table.id() + "-" + table.schema().id() + "-" + UUID.randomUUID();
        try {
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(Json.write(Plate.of(table)));
            }
            earlier.forEach(plate -> io.deleteFile(plate.path));
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + path, e);
        }
    }

    @Override
    public List<Plate> all() {
        Map<Long, Posted> newest = new TreeMap<>();
        list().forEach(plate ->
                newest.merge(plate.tableId, plate, BinaryOperator.maxBy(Comparator.comparingLong(Posted::schemaId))));
        return newest.values().stream().map(this::read).toList();
    }

    void remove() {
        own().forEach(plate -> io.deleteFile(plate.path));
    }

    private Plate read(Posted plate) {
        try (InputStream in = io.newInputFile(plate.path).newStream()) {
            return new Plate(
                    plate.tableId,
                    Json.readReply(new HeapBudget(plate.path).readAll(in), Plate.class)
                            .columns());
        } catch (CatalogException halfWritten) {
            return new Plate(plate.tableId, Map.of());
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not read " + plate.path, e);
        }
    }

    private List<Posted> own() {
        return list().stream()
                .filter(plate -> plate.tableId == tenancy.tableId())
                .toList();
    }

    private List<Posted> list() {
        return new DataFileCensus(io, layout)
                .namesIn(directory()).stream()
                        .map(NAME::matcher)
                        .filter(Matcher::matches)
                        .map(name -> new Posted(
                                directory() + name.group(),
                                Long.parseLong(name.group(1)),
                                Long.parseLong(name.group(2))))
                        .toList();
    }

    private String directory() {
        return "%s/fedcat-tables/%s-%s/"
                .formatted(
                        layout.root(),
                        tenancy.catalogId(),
                        HexFormat.of()
                                .formatHex(Sha256.of(tenancy.table().toString().getBytes(UTF_8)), 0, 16));
    }
}
