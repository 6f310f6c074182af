package io.fedcat.stores.iceberg;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static io.fedcat.stores.contract.FileStoreContract.rows;
import static io.fedcat.stores.contract.FileStoreContract.scan;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.ExistingTable;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachedTableTest {
    private static final String FIELD_IDS = ", FIELD_IDS {region: 1, id: 2}";
    private static final List<ColumnSpec> COLUMNS = List.of(
            new ColumnSpec("id", ColumnType.parse("long"), true),
            new ColumnSpec("note", ColumnType.parse("string"), false));

    private final Stores stores = new Stores();

    @TempDir
    Path directory;

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itsRowsStayThroughFoldsAndCompactionAndItsFilesAreNeverDeleted(int formatVersion) throws Exception {
        PlainIceberg theirs = partitionedTable(formatVersion);
        // A name that looks as if it carried a token.
        theirs.table()
                .newAppend()
                .appendFile(theirs.file("t1-a.parquet", "region=eu", "'eu' region, 700 id", FIELD_IDS))
                .commit();
        List<Path> theirFiles = files();

        SourceSpec spec = Stores.inspect(directory.toString()).asSource(Fixture.SOURCE, COLUMNS);
        assertThat(spec.mapping()).isEqualTo(Map.of("id", "2", "note", "3"));
        assertThat(spec.fieldOffset()).isEqualTo(3);
        SourceSpec.ExistingSnapshot existing = Objects.requireNonNull(spec.snapshot());
        Fixture events =
                Fixture.of(SourceKind.FILES, spec.location()).map("id", "2").map("note", "3");
        FileStore store = stores.files(events.table(), events.source());

        Snapshot snapshot = new Snapshot(existing.id(), existing.metadata(), 1);
        for (int id = 0; id < 2; id++) {
            Manifest manifest =
                    store.write(1, events.all(), RowReader.of(rows(id, id + 1))).orElseThrow();
            snapshot = store.fold(2, events.all(), bounds(snapshot, manifest));
        }
        FileBounds current =
                bounds(store.compact(2, events.all(), snapshot, 1 << 20).orElseThrow());
        assertThat(store.collect(events.retaining(9, List.of(), current))).isPositive();

        List<Row> expected = new ArrayList<>(rows(0, 2));
        expected.add(Row.of(Origin.UNKNOWN, -1, 700L, null));
        assertThat(scan(store, current, events.all())).containsExactlyInAnyOrderElementsOf(expected);
        store.collect(events.retaining(9, List.of()));
        assertThat(files()).isEqualTo(theirFiles);
    }

    @Test
    void deleteFilesAreRefused() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        theirs.table()
                .newRowDelta()
                .addRows(theirs.file("a.parquet", "region=eu", "'eu' region, 700 id", FIELD_IDS))
                .addDeletes(FileMetadata.deleteFileBuilder(theirs.table().spec())
                        .ofEqualityDeletes(2)
                        .withPath(directory + "/data/deletes.parquet")
                        .withPartitionPath("region=eu")
                        .withRecordCount(1)
                        .withFileSizeInBytes(1)
                        .build())
                .commit();

        assertRefused(directory.toString(), "delete files");
    }

    @Test
    void filesWithoutFieldIdsAreRefused() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        theirs.table()
                .newAppend()
                .appendFile(theirs.file("a.parquet", "region=eu", "700 id", ""))
                .commit();

        assertRefused(directory.toString(), "field ids");
    }

    @Test
    void aFileThatLeavesItsPartitionsColumnToTheManifestIsRefused() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        theirs.table()
                .newAppend()
                .appendFile(theirs.file("a.parquet", "region=eu", "700 id", ", FIELD_IDS {id: 2}"))
                .commit();

        assertRefused(directory.toString(), "partitioned by");
    }

    @Test
    void aFieldThatItsColumnCannotHoldIsRefused() throws IOException {
        partitionedTable(2).table().newAppend().commit();
        List<ColumnSpec> columns = List.of(new ColumnSpec("region", ColumnType.parse("int"), false));

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> Stores.inspect(directory.toString()).asSource("history", columns))
                .withMessageContaining("found string");
    }

    @Test
    void aFieldOfATypeThatNoColumnCanHaveIsRefusedRatherThanReadAsNull() throws IOException {
        Table theirs = partitionedTable(2).table();
        theirs.updateSchema().addColumn("seal", Types.FixedType.ofLength(4)).commit();
        ExistingTable existing = Stores.inspect(directory.toString());
        List<ColumnSpec> columns = List.of(new ColumnSpec("seal", ColumnType.parse("binary"), false));

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> existing.asSource("history", columns))
                .withMessageContaining("found fixed[4]");
        assertThat(existing.asSource("history", COLUMNS).mapping()).containsEntry("id", "2");
    }

    @Test
    void anotherFedcatTablesSnapshotIsRefused() {
        Fixture other = Fixture.of(SourceKind.FILES, directory.toString());
        Snapshot snapshot = stores.files(other.table(), other.source()).fold(1, other.all(), FileBounds.NONE);

        assertRefused(directory.resolve(snapshot.metadata()).toString(), "test.events");
    }

    private PlainIceberg partitionedTable(int formatVersion) throws IOException {
        Schema schema =
                new Schema(optional(1, "region", Types.StringType.get()), optional(2, "id", Types.IntegerType.get()));
        PartitionSpec spec = PartitionSpec.builderFor(schema).identity("region").build();
        return new PlainIceberg(TableMetadata.newTableMetadata(
                schema, spec, directory.toString(), Map.of("format-version", Integer.toString(formatVersion))));
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(directory)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void assertRefused(String metadata, String reason) {
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> Stores.inspect(metadata))
                .withMessageContaining(reason);
    }
}
