package io.fedcat.stores.iceberg;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.rest.export.PlainIceberg;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client may remember a manifest list's entry by its path, so the front lists a path only as everybody else does. */
class ServedManifestsTest {
    private final Stores stores = new Stores();

    @TempDir
    Path directory;

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @Test
    void aFoldedManifestHasTheEntryThatItHasInItsOwnSnapshot() throws IOException {
        Fixture events = own();
        IcebergStore store = (IcebergStore) stores.files(events.table(), events.source());
        Snapshot folded = null;
        for (long id = 1; id <= 2; id++) {
            Manifest moved = store.write(
                            id, events.all(), RowReader.of(List.of(Row.of(new Origin("log", 0, id), id, id, "a"))))
                    .orElseThrow();
            folded = store.fold(id, events.all(), new FileBounds(folded, List.of(moved)));

            TableMetadata served = new SnapshotExporter(stores)
                    .export(events.table().with(events.source().with(bounds(folded))));

            assertThat(entriesOf(served.currentSnapshot()))
                    .containsAllEntriesOf(entriesOf(store.load(folded).snapshot()));
            assertThat(served.currentSnapshot().sequenceNumber()).isEqualTo(id);
        }
    }

    @Test
    void anOwnersManifestIsListedAsACopyThatAllFrontsShareAndAnyWritesAgain() throws Exception {
        Table table = withAttached("a.parquet", ", FIELD_IDS {id: 1, note: 2}");

        Path copy = onlyManifestOf(table);
        assertThat(copy).startsWith(directory.resolve("own"));
        assertThat(onlyManifestOf(table)).isEqualTo(copy);

        byte[] bytes = Files.readAllBytes(copy);
        bytes[bytes.length / 2] ^= 1;
        Files.write(copy, bytes);
        Path second = onlyManifestOf(table);
        assertThat(second).isNotEqualTo(copy).hasSize(bytes.length);

        Files.delete(copy);
        Files.delete(second);
        assertThat(onlyManifestOf(table)).exists();
    }

    @Test
    void aPurgeKeepsTheCopyOfAnAttachedFileThatIsNamedLikeOurs() throws Exception {
        Table table = withAttached("t1-calls.parquet", "");
        new SnapshotExporter(stores).export(table);
        IcebergStore store = (IcebergStore) stores.files(table, own().source());
        Map<String, Long> copies =
                store.icebergCache().listRenumbered(table.schema().id());
        assertThat(copies.keySet()).anyMatch(path -> path.endsWith(".parquet"));

        store.inventory().deleteCopiesOfDeletedFiles(List.of(store.inventory()));

        assertThat(store.icebergCache().listRenumbered(table.schema().id())).isEqualTo(copies);
    }

    private Table withAttached(String fileName, String options) throws Exception {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "note", Types.StringType.get()));
        PlainIceberg theirs = new PlainIceberg(TableMetadata.newTableMetadata(
                schema,
                PartitionSpec.builderFor(schema).identity("note").build(),
                directory + "/theirs",
                Map.of(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(schema)))));
        theirs.table()
                .newAppend()
                .appendFile(theirs.file(fileName, "note=a", "1::BIGINT id, 'a' note", options))
                .commit();
        return over(Stores.inspect(theirs.current().location()));
    }

    private Path onlyManifestOf(Table table) {
        List<ManifestFile> listed =
                new SnapshotExporter(stores).export(table).currentSnapshot().dataManifests(new LocalFileIO());
        assertThat(listed).singleElement().returns(1L, ManifestFile::addedRowsCount);
        return Path.of(listed.get(0).path());
    }

    private Fixture own() {
        return Fixture.of(SourceKind.FILES, directory.resolve("own").toString());
    }

    private Table over(ExistingTable existing) {
        Fixture own = own();
        Source history = new Source(
                "history",
                SourceKind.FILES,
                existing.location(),
                0,
                own.source().mapping(),
                bounds(new Snapshot(existing.snapshotId(), existing.snapshot().metadata(), 1)));
        return own.table().with(1, own.table().schema(), List.of(own.source(), history));
    }

    /** By path, each entry's fields that are not null. */
    private static Map<String, Map<String, String>> entriesOf(org.apache.iceberg.Snapshot snapshot) throws IOException {
        Map<String, Map<String, String>> entries = new HashMap<>();
        try (DataFileReader<GenericRecord> list =
                new DataFileReader<>(new File(snapshot.manifestListLocation()), new GenericDatumReader<>())) {
            for (GenericRecord entry : list) {
                Map<String, String> fields = new HashMap<>();
                entry.getSchema().getFields().stream()
                        .filter(field -> entry.get(field.pos()) != null)
                        .forEach(field ->
                                fields.put(field.name(), entry.get(field.pos()).toString()));
                entries.put(entry.get("manifest_path").toString(), fields);
            }
        }
        return entries;
    }
}
