package io.fedcat.engines.rest.export;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static io.fedcat.stores.contract.FileStoreContract.scan;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ColumnMatcher;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.attach.OrdinaryFields;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.core.OwnLocations;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.parquet.FileField;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AttachedTableTest {
    private static final String FIELD_IDS = ", FIELD_IDS {region: 1, id: 2}";

    private static final String POSITION_IDS = "file_path: 2147483546, pos: 2147483545";
    private static final Schema DOUBLES = new Schema(optional(1, "delta", Types.DoubleType.get()));

    private final Stores stores = new Stores();

    @TempDir
    Path directory;

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itsRowsAreReadAndItsFilesAreNeverDeleted(int formatVersion) throws Exception {
        // A name that looks as if it carried a token.
        append(partitionedTable(formatVersion), "t1-a.parquet", 700);
        List<Path> theirFiles = files();

        Fixture events = attach();

        assertThat(rowsOf(events)).containsExactly(Row.of(Origin.UNKNOWN, -1, 700L, null));
        assertThat(store(events).collect(events.retaining(9, List.of()))).isZero();
        assertThat(store(events).vacate(events.departed(9))).isZero();
        assertThat(files()).isEqualTo(theirFiles);
    }

    @Test
    void aNarrowerFieldWithBloomFiltersIsNotShownToStockEngines() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        DataFile file = theirs.file("a.parquet", "region=eu", "'eu' region, 7 id FROM range(1000)", FIELD_IDS);
        theirs.table()
                .newAppend()
                .appendFile(DataFiles.builder(theirs.current().spec())
                        .copy(file)
                        .withRecordCount(1000)
                        .build())
                .commit();
        Fixture events = attach();
        ExportedSource exported = new ExportedSource((IcebergStore) store(events), false);

        assertThatExceptionOfType(NotExportableException.class)
                .isThrownBy(() -> exported.export(events.source().files(), events.all(), FileField.of(events.all())))
                .withMessageContainingAll("Bloom filter", "plugins");
    }

    @Test
    void aStaleVersionHintDoesNotHideLaterCommits() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        Path hint = Path.of(theirs.current().location(), "metadata", "version-hint.text");
        String stale = Files.readString(hint);
        String earlier = theirs.current().metadataFileLocation();
        append(theirs, "b.parquet", 701);
        append(theirs, "c.parquet", 702);
        Files.writeString(hint, stale);

        assertThat(rowsOf(attach())).hasSize(3);
        assertThat(Stores.inspect(earlier).laterMetadata())
                .isEqualTo(theirs.current().metadataFileLocation());
        assertThat(Stores.inspect(theirs.current().metadataFileLocation()).laterMetadata())
                .isNull();
    }

    @Test
    void aVersionHintThatACatalogHasLeftBehindIsRefused() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        append(theirs, "b.parquet", 701);
        Path newest = Path.of(theirs.current().metadataFileLocation());
        Files.move(newest, newest.resolveSibling("00000-5d0e.metadata.json"));
        Files.writeString(newest.resolveSibling("version-hint.text"), "1");

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(this::attach)
                .withMessageContainingAll("00000-5d0e.metadata.json", "name the one that its catalog does");
    }

    @ParameterizedTest
    @CsvSource({"-0.0, true", "0.0, false"})
    void aNegativeZeroByWhichStockEnginesWouldSkipAFileIsNotShownToThem(String zero, boolean refused) throws Exception {
        PlainIceberg theirs = new PlainIceberg(TableMetadata.newTableMetadata(
                new Schema(Types.NestedField.optional(1, "delta", Types.DoubleType.get())),
                PartitionSpec.unpartitioned(),
                directory.resolve("zeros").toString(),
                Map.of()));
        DataFile file = theirs.file("a.parquet", "", "'%s'::DOUBLE delta".formatted(zero), ", FIELD_IDS {delta: 1}");
        theirs.table().newAppend().appendFile(file).commit();
        ExistingTable existing = Stores.inspect(theirs.current().location());
        FileBounds bounds =
                bounds(new Snapshot(existing.snapshotId(), existing.snapshot().metadata(), 1));
        Fixture events =
                Fixture.of(SourceKind.FILES, existing.location()).drop("note").change("id", "delta", "double");
        ExportedSource exported = new ExportedSource((IcebergStore) store(events), false);

        Throwable refusal = catchThrowable(() -> exported.export(bounds, events.all(), FileField.of(events.all())));

        if (refused) {
            assertThat(refusal).isInstanceOf(NotExportableException.class).hasMessageContainingAll("-0.0", "plugins");
        } else {
            assertThat(refusal).isNull();
        }
    }

    @Test
    void anEngineThatGoesByTheBoundsOfAManifestStillFindsItsNaN() throws Exception {
        Table table = tableOver(doubles("unnest([1.5, 'NaN'::DOUBLE])", footer -> {}));
        TableMetadata exported = ofLargeTables().export(table);

        try (CloseableIterable<FileScanTask> planned = new BaseTable(
                        new StaticTableOperations(exported, new LocalFileIO()), "exported")
                .newScan()
                .filter(Expressions.greaterThan("delta", 1e9))
                .planFiles()) {
            assertThat(planned).singleElement().matches(task -> task.file().recordCount() == 2);
        }
    }

    /** Arrow's writers leave NaN out of a footer's bounds. */
    @ParameterizedTest
    @CsvSource({"NaN, true", "1.0, false"})
    void aNaNThatAFootersBoundsLeaveOutIsNotShownToStockEngines(String second, boolean refused) throws Exception {
        byte[] bound =
                ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putDouble(1.5).array();
        Table table = tableOver(doubles(
                "unnest([1.5, '%s'::DOUBLE])".formatted(second),
                footer -> footer.getRow_groups()
                        .get(0)
                        .getColumns()
                        .get(0)
                        .getMeta_data()
                        .setStatistics(new Statistics().setMin_value(bound).setMax_value(bound))));

        Throwable refusal = catchThrowable(() -> ofLargeTables().export(table));

        if (refused) {
            assertThat(refusal).isInstanceOf(NotExportableException.class).hasMessageContainingAll("NaN", "plugins");
        } else {
            assertThat(refusal).isNull();
        }
    }

    @Test
    void aFileWhoseFooterIsDamagedIsNotShownToStockEnginesUntilItIsRestored() throws Exception {
        Table table = tableOver(doubles("unnest([1.5, 1.0])", footer -> {}));
        Path file = directory.resolve("theirs/data/a.parquet");
        SnapshotExporter front = new SnapshotExporter(stores);
        front.export(table);

        editFooter(file, footer -> footer.getSchema().get(1).setField_id(5));
        for (SnapshotExporter each : List.of(front, front, new SnapshotExporter(stores))) {
            assertThatThrownBy(() -> each.export(table)).hasMessageContainingAll("a.parquet", "damaged");
        }

        editFooter(file, footer -> footer.getSchema().get(1).setField_id(1));
        front.export(table);
    }

    @Test
    void aFieldIdThatDiffersFromTheFootersCopyOfTheSchemaFailsTheScan() throws Exception {
        Table table = tableOver(doubles(
                "unnest([1.5, 1.0])",
                footer -> footer.addToKey_value_metadata(
                        new KeyValue("iceberg.schema").setValue(SchemaParser.toJson(DOUBLES)))));
        Source history = table.source("history");
        Supplier<List<Row>> rows =
                () -> scan(stores.files(table, history), history.files(), Projection.all(table, history));
        assertThat(rows.get()).hasSize(2);

        editFooter(
                directory.resolve("theirs/data/a.parquet"),
                footer -> footer.getSchema().get(1).setField_id(5));

        assertThatThrownBy(rows::get).hasMessageContaining("damaged");
    }

    @Test
    void trinoIsRefusedATableWithAFloatThatIsNegativeZeroUnlessItAllowsThat() {
        String stopsTrino = TableProperties.WRITE_TARGET_FILE_SIZE_BYTES;
        assertThat(exportOwn(-0.0, 0.0f).properties()).doesNotContainKey(stopsTrino);

        TableMetadata exported = exportOwn(-0.0, -0.0f);
        TableMetadata allowed = SnapshotExporter.allowingNegativeZero(exported);

        assertThat(exported.properties().get(stopsTrino)).contains("'ratio' has -0.0");
        assertThat(allowed.properties()).doesNotContainKey(stopsTrino).containsKey("split-lookback");
        for (TableMetadata served : List.of(exported, allowed)) {
            assertThat(Path.of(served.metadataFileLocation())).hasContent(TableMetadataParser.toJson(served));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "-0.0", "0.0"})
    void aSmallTableThatEnginesWouldMisreadIsShownAsCopiesWithoutBounds(String value) throws Exception {
        Table table = tableOver(doubles("unnest([1.5, '%s'::DOUBLE])".formatted(value), footer -> {}));

        try (CloseableIterable<FileScanTask> planned = new BaseTable(
                        new StaticTableOperations(new SnapshotExporter(stores).export(table), new LocalFileIO()),
                        "exported")
                .newScan()
                .filter(Expressions.equal("delta", -0.0))
                .planFiles()) {
            assertThat(planned)
                    .singleElement()
                    .matches(task -> task.file().location().contains("/renumbered/"));
        }
    }

    @Test
    void trinoAndFlinkAreRefusedANegativeZeroInsideAnAttachedStruct() throws Exception {
        PlainIceberg theirs = new PlainIceberg(TableMetadata.newTableMetadata(
                new Schema(optional(1, "delta", Types.StructType.of(optional(2, "f", Types.FloatType.get())))),
                PartitionSpec.unpartitioned(),
                directory.resolve("theirs").toString(),
                Map.of()));
        theirs.table()
                .newAppend()
                .appendFile(theirs.file(
                        "a.parquet",
                        "",
                        "{f: '-0.0'::float} delta",
                        ", FIELD_IDS {delta: {__duckdb_field_id: 1, f: 2}}"))
                .commit();
        Table table = tableOver(theirs);
        Column nested = new Column(
                1, "delta", ColumnType.parse("struct<f: float>").numbered(() -> NestedType.FIRST_ID + 1), false);

        assertThat(new SnapshotExporter(stores)
                        .export(table.with(1, new io.fedcat.model.schema.Schema(1, List.of(nested)), table.sources()))
                        .properties())
                .containsKeys(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, "split-lookback");
    }

    @Test
    void aLargeTableIsShownOnlyIfItsFieldIdsCannotMislead() throws Exception {
        append(partitionedTable(2), "a.parquet", 700);
        Fixture attached = attach();

        assertThatThrownBy(() -> new ExportedSource((IcebergStore) store(attached), false)
                        .export(attached.source().files(), attached.all(), FileField.of(events().all())))
                .hasMessageContaining("one field id in all file stores");
    }

    @Test
    void anAbsentColumnGetsNoStatisticsOfAnUnreadField() throws Exception {
        Table table = tableOver(doubles("unnest([1, 1.5])", footer -> {}));
        Source history = table.source("history");
        Field absent = new Field(1, String.valueOf(Source.LAST_OWNER_FIELD + 1), 1, true);
        TableMetadata exported = new SnapshotExporter(stores)
                .export(table.with(new Source(
                        "history", SourceKind.FILES, history.location(), 0, List.of(absent), history.files())));

        try (CloseableIterable<FileScanTask> planned = new BaseTable(
                        new StaticTableOperations(exported, new LocalFileIO()), "exported")
                .newScan()
                .filter(Expressions.isNull("delta"))
                .planFiles()) {
            assertThat(planned).hasSize(1);
        }
    }

    /** The front looks at the first 32 footers in their turn, and the last file is not among them. */
    @ParameterizedTest
    @CsvSource({"1.0, 0, true", "0.0, 0, false", "1.0, 1, false"})
    void theFootersOfALargeTableAreReadAgainOnlyIfTheAttachmentLeftADoubt(String value, long nans, boolean isSettled)
            throws Exception {
        PlainIceberg theirs = doubles("unnest([1.5, 1.0])", AttachedTableTest::withBounds);
        DataFile first = theirs.table()
                .currentSnapshot()
                .addedDataFiles(new LocalFileIO())
                .iterator()
                .next();
        Path data = directory.resolve("theirs/data");
        AppendFiles all = theirs.table().newAppend();
        for (int i = 0; i < OrdinaryFields.FROM_FILES; i++) {
            Path copy = Files.copy(data.resolve("a.parquet"), data.resolve(i + ".parquet"));
            boolean isLast = i == OrdinaryFields.FROM_FILES - 1;
            if (isLast && value.equals("0.0")) {
                editFooter(copy, footer -> chunkOf(footer).unsetStatistics());
            }
            all.appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath(copy.toString())
                    .withFileSizeInBytes(Files.size(copy))
                    .withMetrics(new Metrics(2L, null, first.valueCounts(), null, Map.of(1, isLast ? nans : 0L)))
                    .build());
        }
        theirs.table().newDelete().deleteFile(first).commit();
        all.commit();
        Table table = tableOver(Stores.inspect(theirs.current().location(), false, null));
        Path last = data.resolve(OrdinaryFields.FROM_FILES - 1 + ".parquet");
        Path hidden = Files.move(last, data.resolve("hidden"));

        Throwable failure = catchThrowable(() -> ofLargeTables().export(table));

        assertThat(failure).matches(found -> isSettled ? found == null : found instanceof MissingDataException);

        Files.move(hidden, last);
        ofLargeTables().export(table);
        Files.delete(last);
        assertThat(catchThrowable(() -> ofLargeTables().export(table)))
                .as("a later front's failure")
                .isNull();
    }

    private static void withBounds(FileMetaData footer) {
        chunkOf(footer).setStatistics(new Statistics().setMin_value(bytesOf(1)).setMax_value(bytesOf(1.5)));
    }

    private static ColumnMetaData chunkOf(FileMetaData footer) {
        return footer.getRow_groups().get(0).getColumns().get(0).getMeta_data();
    }

    private static byte[] bytesOf(double value) {
        return ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putDouble(value).array();
    }

    private SnapshotExporter ofLargeTables() {
        return new SnapshotExporter(stores, Dialect.USUAL, 0);
    }

    private TableMetadata exportOwn(double delta, float ratio) {
        Fixture own = events().add(3, "delta", "double").add(4, "ratio", "float");
        Manifest manifest = store(own)
                .write(1, own.all(), RowReader.of(List.of(Row.of(new Origin("log", 0, 0), 0, 1L, "a", delta, ratio))))
                .orElseThrow();
        return new SnapshotExporter(stores).export(own.table().with(own.source().with(bounds(null, manifest))));
    }

    /** An owner's table of one file with two rows, whose manifest has the bounds 1 and 1.5. */
    private PlainIceberg doubles(String values, Consumer<FileMetaData> change) throws Exception {
        PlainIceberg theirs = new PlainIceberg(TableMetadata.newTableMetadata(
                DOUBLES,
                PartitionSpec.unpartitioned(),
                directory.resolve("theirs").toString(),
                Map.of()));
        DataFile file = theirs.file("a.parquet", "", values + "::DOUBLE delta", ", FIELD_IDS {delta: 1}");
        Path path = directory.resolve("theirs/data/a.parquet");
        editFooter(path, change);
        Metrics metrics = new Metrics(
                2L,
                null,
                Map.of(1, 2L),
                Map.of(1, 0L),
                null,
                Map.of(1, Conversions.toByteBuffer(Types.DoubleType.get(), 1.0)),
                Map.of(1, Conversions.toByteBuffer(Types.DoubleType.get(), 1.5)));
        theirs.table()
                .newAppend()
                .appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                        .copy(file)
                        .withFileSizeInBytes(Files.size(path))
                        .withMetrics(metrics)
                        .build())
                .commit();
        return theirs;
    }

    /** A table with a file store of its own, and the owner's table as its history. */
    private Table tableOver(PlainIceberg theirs) {
        return tableOver(Stores.inspect(theirs.current().location()));
    }

    private Table tableOver(ExistingTable existing) {
        Fixture own = Fixture.of(SourceKind.FILES, directory.resolve("own").toString())
                .drop("note")
                .change("id", "delta", "double");
        Source history = new Source(
                "history",
                SourceKind.FILES,
                existing.location(),
                0,
                own.source().mapping(),
                bounds(new Snapshot(existing.snapshotId(), existing.snapshot().metadata(), 1)));
        return own.table().with(1, own.table().schema(), List.of(own.source(), history));
    }

    static void editFooter(Path file, Consumer<FileMetaData> change) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(bytes.length - 8);
        int start = bytes.length - 8 - length;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
        change.accept(footer);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(bytes, 0, start);
        Util.writeFileMetaData(footer, out);
        out.write(ByteBuffer.allocate(4)
                .order(LITTLE_ENDIAN)
                .putInt(out.size() - start)
                .array());
        out.write(bytes, 0, 4);
        Files.write(file, out.toByteArray());
    }

    @Test
    void anAttachmentOutlivesTheMetadataFileThatItWasMadeFrom() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        Fixture events = attach();
        String metadata = theirs.current().metadataFileLocation();
        Snapshot byMetadata = new Snapshot(theirs.current().currentSnapshot().snapshotId(), metadata, 1);

        append(theirs, "b.parquet", 701);
        Files.delete(Path.of(metadata));

        assertThat(rowsOf(events)).hasSize(1);
        assertThat(scan(store(events), bounds(byMetadata), events.all())).hasSize(1);
    }

    @Test
    void aChangeToAnyOfItsMetadataOrToTheLengthOfAFileFailsTheScan() throws Exception {
        append(partitionedTable(2), "a.parquet", 700);
        Fixture events = attach();

        for (Path file : files()) {
            byte[] whole = Files.readAllBytes(file);
            if (file.toString().endsWith(".avro")) {
                // In Avro's header, where nothing but a checksum can notice it.
                byte[] changed = whole.clone();
                changed[new String(whole, StandardCharsets.ISO_8859_1).indexOf("\"doc\":\"") + 7] ^= 1;
                Files.write(file, changed);
                assertThatThrownBy(() -> rowsOf(events)).hasMessageContaining("found them changed");
            } else if (file.toString().endsWith(".parquet")) {
                Files.write(file, Arrays.copyOf(whole, whole.length + 1));
                assertThatThrownBy(() -> rowsOf(events)).hasMessageContaining("bytes, as its manifest says");
            }
            Files.write(file, whole);
        }
        assertThat(rowsOf(events)).hasSize(1);
    }

    @Test
    void aFileWithMoreRowsThanItsManifestSaysIsRefused() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        theirs.table()
                .newAppend()
                .appendFile(theirs.file("a.parquet", "region=eu", "'eu' region, unnest([1, 2]) id", FIELD_IDS))
                .commit();

        assertRefused(directory.toString(), "1 rows, as its manifest says; found 2");
    }

    @Test
    void aColumnIsNeverNullBecauseOfATypo() throws Exception {
        append(partitionedTable(2), "a.parquet", 700);
        Fixture events = events();

        assertMismatch(events, Map.of(), List.of(), "'note' finds no field named 'note'", "--absent note");
        assertMismatch(events, Map.of("note", "regoin"), List.of(), "no field named 'regoin'");
        assertMismatch(events.change("id", "key", "long"), Map.of(), List.of("note"), "'key' finds no field");
        assertMismatch(events, Map.of(), List.of("id", "note"), "'id' is a key");
        assertMismatch(events.drop("id"), Map.of(), List.of("note"), "every column would be null");
        assertMismatch(events.change("note", "Region", "string"), Map.of(), List.of(), "--map Region=region");
        assertMismatch(events.change("note", "region", "int"), Map.of(), List.of(), "found string");
        assertThatThrownBy(() -> match(events, Map.of(), List.of("noet"))).hasMessageContaining("noet");
        assertThat(match(events, Map.of("note", "region"), List.of()).mapping())
                .isEqualTo(Map.of("id", "2", "note", "1"));
    }

    @Test
    void aKeyThatOlderFilesLackIsRefusedAndSoIsATypeThatNoColumnCanHave() throws Exception {
        PlainIceberg theirs = partitionedTable(3);
        append(theirs, "a.parquet", 700);
        theirs.table()
                .updateSchema()
                .addColumn("seal", Types.VariantType.get())
                .addColumn("number", Types.LongType.get())
                .commit();

        assertMismatch(
                events().change("note", "seal", "binary"),
                Map.of("id", "number"),
                List.of(),
                "found variant",
                "'id' is a key");
    }

    @Test
    void aColumnThatIsRemappedToAFieldOfAnotherTypeFailsTheScan() throws Exception {
        append(partitionedTable(2), "a.parquet", 700);

        // Single-precision floats cannot hold every int, so a reader that cast them would round.
        Fixture remapped = attach().drop("id").change("note", "note", "float").map("note", "2");

        assertThatThrownBy(() -> rowsOf(remapped)).hasMessageContainingAll("'note'", "found int", "remap");
    }

    @Test
    void aKeyThatIsMappedToNoFieldFailsTheScan() throws Exception {
        append(partitionedTable(2), "a.parquet", 700);

        assertThatThrownBy(() -> rowsOf(attach().map("id", "9"))).hasMessageContaining("the key 'id' as field 9");
    }

    @Test
    void aLaterSnapshotHasTheSameRowsOnlyIfTheOwnerDidNothingButRewrite() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        DataFile first = append(theirs, "a.parquet", 700);
        Snapshot attached = Objects.requireNonNull(attach().source().files().snapshot());
        Supplier<Optional<String>> difference =
                () -> Stores.inspect(directory.toString()).differenceFrom(attached);

        DataFile second = file(theirs, "b.parquet", 700);
        theirs.table().newRewrite().deleteFile(first).addFile(second).commit();
        expireAllButTheLast(theirs);
        assertThat(difference.get()).isEmpty();

        theirs.table()
                .newOverwrite()
                .deleteFile(second)
                .addFile(file(theirs, "c.parquet", 701))
                .commit();
        assertThat(difference.get()).get(STRING).contains("the rows differ", "overwrite");
        expireAllButTheLast(theirs);
        assertThat(difference.get()).get(STRING).contains("the rows may differ");
        append(theirs, "d.parquet", 702);
        assertThat(difference.get()).get(STRING).contains("has 1, and the new one has 2");
    }

    @Test
    void aLaterSnapshotKeepsEachColumnsFieldThroughRenamesAndNewFields() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        Fixture events = attach();

        theirs.table()
                .updateSchema()
                .renameColumn("id", "number")
                .addColumn("weight", Types.StringType.get())
                .commit();

        assertThat(match(events, Map.of(), List.of()).mapping()).isEqualTo(Map.of("id", "2", "note", "1000000001"));
    }

    @Test
    void aLocationThatAnIcebergTablesMaintenanceWouldCleanIsRefused(@TempDir Path elsewhere) throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        Fixture events = attach();
        theirs.table()
                .updateProperties()
                .set("write.data.path", "file:" + elsewhere + "/data")
                .commit();
        Path link = Files.createSymbolicLink(elsewhere.resolve("link"), directory.resolve("data"));
        OwnLocations own = stores.ownLocations();
        List<String> maintained = own.maintainedByOwners(events.table());

        for (Path inside : List.of(directory, directory.resolve("_fedcat/new"), link.resolve("new"))) {
            for (SourceKind kind : SourceKind.values()) {
                assertThatThrownBy(() -> own.require("own", kind, inside.toString(), List.of()))
                        .hasMessageContaining("remove_orphan_files");
            }
        }
        assertThatThrownBy(() -> own.require("own", SourceKind.FILES, elsewhere + "/data/new", maintained))
                .hasMessageContaining("remove_orphan_files");
        own.require("own", SourceKind.FILES, elsewhere + "/data2", maintained);
    }

    @Test
    void aLocationThatHasPassedIsRefusedOnceATableIsCreatedAboveIt(@TempDir Path lake) throws Exception {
        Fixture own = Fixture.of(SourceKind.FILES, lake.resolve("orders").toString());
        stores.ownLocations().require(own.table(), own.source());

        Files.createFile(Files.createDirectory(lake.resolve("metadata")).resolve("v1.metadata.json"));

        assertThatThrownBy(() -> stores.ownLocations().require(own.table(), own.source()))
                .hasMessageContaining("remove_orphan_files");
    }

    @Test
    void deleteFilesApplyByPartitionAndSequenceNumber() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        DataFile eu = fourRows(theirs, "eu.parquet", "eu");
        DataFile us = fourRows(theirs, "us.parquet", "us");
        theirs.table().newAppend().appendFile(eu).appendFile(us).commit();
        Fixture beforeDeletes = attach();
        DataFile later = fourRows(theirs, "later.parquet", "eu");
        theirs.table()
                .newRowDelta()
                .addRows(later)
                .addDeletes(
                        deletes(theirs, "1 id", "id: 2").ofEqualityDeletes(2).build())
                .addDeletes(deletes(theirs, "'%s' file_path, 3::bigint pos".formatted(later.location()), POSITION_IDS)
                        .ofPositionDeletes()
                        .build())
                .commit();
        Fixture first = attach();
        theirs.table().updateSchema().updateColumn("id", Types.LongType.get()).commit();
        theirs.table().updateSpec().removeField("region").commit();
        theirs.table()
                .newRowDelta()
                .addDeletes(deletes(theirs, "null::bigint id", "id: 2")
                        .ofEqualityDeletes(2)
                        .build())
                .commit();
        ExistingTable next = store(first)
                .inspectLater(snapshotOf(first), theirs.current().metadataFileLocation())
                .orElseThrow();
        Snapshot last = new Snapshot(next.snapshotId(), next.pointer().toString(), 1);

        assertThat(masksOf(first, snapshotOf(first))).isEqualTo("eu {1}, later {3}, us {}");
        assertThat(masksOf(first, last)).isEqualTo("eu {1,2}, later {2,3}, us {2}");
        assertThat(masksOf(first, snapshotOf(first))).isEqualTo("eu {1}, later {3}, us {}");
        assertThat(masksOf(first, snapshotOf(beforeDeletes))).isEqualTo("eu {}, us {}");
        assertThat(store(first).inspectLater(last, theirs.current().metadataFileLocation()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteOutlivesTheColumnOfItsPartition(boolean byEquality) throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        DataFile eu = fourRows(theirs, "eu.parquet", "eu");
        DataFile us = fourRows(theirs, "us.parquet", "us");
        theirs.table().newAppend().appendFile(eu).appendFile(us).commit();
        FileMetadata.Builder delete = byEquality
                ? deletes(theirs, "1 id", "id: 2").ofEqualityDeletes(2)
                : deletes(theirs, "'%s' file_path, 1::bigint pos".formatted(eu.location()), POSITION_IDS)
                        .ofPositionDeletes();
        theirs.table().newRowDelta().addDeletes(delete.build()).commit();
        theirs.table().updateSpec().removeField("region").commit();
        theirs.table().updateSchema().deleteColumn("region").commit();
        assertThat(masksOf(attach(), snapshotOf(attach()))).isEqualTo("eu {1}, us {}");

        theirs.table().newDelete().deleteFile(us.location()).commit();

        if (byEquality) {
            assertRefused(directory.toString(), "its column was dropped");
        } else {
            assertThat(masksOf(attach(), snapshotOf(attach()))).isEqualTo("eu {1}");
        }
    }

    @Test
    void bytesOfAFixedLengthAreBinary() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        append(theirs, "a.parquet", 700);
        theirs.table()
                .updateSchema()
                .addColumn("seal", Types.FixedType.ofLength(4))
                .commit();

        assertThat(match(events().change("note", "seal", "binary"), Map.of(), List.of())
                        .mapping())
                .containsEntry("seal", "3");
    }

    @Test
    void aManifestMayHaveItsEqualityIdsAsLongs() throws Exception {
        PlainIceberg theirs = partitionedTable(2);
        theirs.table()
                .newAppend()
                .appendFile(fourRows(theirs, "eu.parquet", "eu"))
                .commit();
        theirs.table()
                .newRowDelta()
                .addDeletes(
                        deletes(theirs, "1 id", "id: 2").ofEqualityDeletes(2).build())
                .commit();
        Path manifest = Path.of(theirs.table()
                .currentSnapshot()
                .deleteManifests(theirs.io())
                .get(0)
                .path());
        String asInts = Files.readString(manifest, StandardCharsets.ISO_8859_1);
        // Avro encodes both alike. The shorter description keeps the header's length.
        String asLongs = asInts.replace("\"int\",\"element-id\":136", "\"long\",\"element-id\":136")
                .replace("field IDs\",\"default", "field ID\",\"default");
        assertThat(asLongs).hasSameSizeAs(asInts).isNotEqualTo(asInts);
        Files.writeString(manifest, asLongs, StandardCharsets.ISO_8859_1);

        Fixture events = attach();
        assertThat(masksOf(events, snapshotOf(events))).isEqualTo("eu {1}");
    }

    @Test
    void aDeletionVectorIsAppliedAndALostOneFailsTheRead() throws Exception {
        PlainIceberg theirs = partitionedTable(3);
        DataFile file = fourRows(theirs, "eu.parquet", "eu");
        theirs.table().newAppend().appendFile(file).commit();
        Path puffin = directory.resolve("data/deletes.puffin");
        BaseDVFileWriter vectors =
                new BaseDVFileWriter(() -> theirs.io().newOutputFile(puffin.toString()), path -> null);
        try (vectors) {
            vectors.delete(file.location(), 2, theirs.table().spec(), file.partition());
        }
        theirs.table()
                .newRowDelta()
                .addDeletes(vectors.result().deleteFiles().get(0))
                .commit();
        Fixture events = attach();
        Path aside = Files.move(puffin, directory.resolve("aside"));

        assertThatThrownBy(() -> masksOf(events, snapshotOf(events))).hasMessageContaining("deletes.puffin");
        Files.move(aside, puffin);
        assertThat(masksOf(events, snapshotOf(events))).isEqualTo("eu {2}");
    }

    /** Their ids are 0, 1, null and 3. */
    private static DataFile fourRows(PlainIceberg theirs, String name, String region) throws Exception {
        return DataFiles.builder(theirs.table().spec())
                .copy(theirs.file(
                        name,
                        "region=" + region,
                        "'%s' region, nullif(range, 2)::int id FROM range(4)".formatted(region),
                        FIELD_IDS))
                .withRecordCount(4)
                .build();
    }

    private static FileMetadata.Builder deletes(PlainIceberg theirs, String row, String ids) throws Exception {
        DataFile file = theirs.file(
                UUID.randomUUID() + ".parquet",
                theirs.table().spec().isPartitioned() ? "region=eu" : "",
                row,
                ", FIELD_IDS {" + ids + "}");
        return FileMetadata.deleteFileBuilder(theirs.table().spec())
                .withPath(file.location())
                .withPartition(file.partition())
                .withRecordCount(1)
                .withFileSizeInBytes(file.fileSizeInBytes());
    }

    private static Snapshot snapshotOf(Fixture events) {
        return Objects.requireNonNull(events.source().files().snapshot());
    }

    private String masksOf(Fixture events, Snapshot snapshot) {
        Fixture at = new Fixture(events.table().with(events.source().with(bounds(snapshot))));
        return store(at)
                .list(at.source().files(), at.only(), at.only())
                .map(file -> file.path().replaceAll(".*/|\\.parquet", "") + " "
                        + stores.deadRows().mask(at.table(), at.source(), file))
                .sorted()
                .collect(Collectors.joining(", "));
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
    void anotherFedcatTablesSnapshotIsRefused() {
        Fixture other = Fixture.of(SourceKind.FILES, directory.toString());
        Snapshot snapshot = stores.files(other.table(), other.source()).fold(1, other.all(), FileBounds.NONE);

        assertRefused(directory.resolve(snapshot.metadata()).toString(), "test.events");
    }

    private Fixture events() {
        return Fixture.of(SourceKind.FILES, directory.toString());
    }

    /** The table after the commit that attaches the owner's current snapshot. */
    private Fixture attach() {
        SourceSpec spec = match(events(), Map.of(), List.of("note"));
        Fixture mapped = events();
        for (Map.Entry<String, String> field : spec.mapping().entrySet()) {
            mapped = mapped.map(field.getKey(), field.getValue());
        }
        SourceSpec.ExistingSnapshot existing = Objects.requireNonNull(spec.snapshot());
        return new Fixture(mapped.table()
                .with(mapped.source()
                        .with(bounds(new Snapshot(
                                existing.id(),
                                existing.metadata(),
                                mapped.table().schema().id())))));
    }

    private SourceSpec match(Fixture events, Map<String, String> fields, List<String> absent) {
        return new ColumnMatcher(Stores.inspect(directory.toString()), events.table(), fields, absent)
                .asSource(Fixture.SOURCE);
    }

    private void assertMismatch(Fixture events, Map<String, String> fields, List<String> absent, String... reasons) {
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> match(events, fields, absent))
                .withMessageContainingAll(reasons);
    }

    private FileStore store(Fixture events) {
        return stores.files(events.table(), events.source());
    }

    private List<Row> rowsOf(Fixture events) {
        return scan(store(events), events.source().files(), events.all());
    }

    private static DataFile append(PlainIceberg theirs, String name, int id) throws Exception {
        DataFile file = file(theirs, name, id);
        theirs.table().newAppend().appendFile(file).commit();
        return file;
    }

    private static DataFile file(PlainIceberg theirs, String name, int id) throws Exception {
        return theirs.file(name, "region=eu", "'eu' region, " + id + " id", FIELD_IDS);
    }

    private static void expireAllButTheLast(PlainIceberg theirs) {
        theirs.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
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
