package io.fedcat.stores.iceberg;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static io.fedcat.stores.contract.FileStoreContract.rows;
import static io.fedcat.stores.contract.FileStoreContract.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ThreadPools;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class IcebergStoreTest {
    @TempDir
    Path directory;

    private Fixture events;
    private FileStore store;

    @BeforeEach
    void openStore() {
        events = Fixture.of(SourceKind.FILES, directory.toString());
        store = new IcebergStore(Tenancy.of(events.table(), events.source()), new LocalFileIO());
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFoldNeedsNoneOfTheThreadsThatIcebergSharesAmongTables() {
        CompletableFuture<Void> hungStores = new CompletableFuture<>();
        try {
            for (int thread = 0; thread < ThreadPools.WORKER_THREAD_POOL_SIZE; thread++) {
                ThreadPools.getWorkerPool().execute(hungStores::join);
            }
            Snapshot first = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
            Snapshot second = store.fold(2, events.all(), bounds(first, write(rows(3, 5))));

            assertThat(store.count(
                            store.compact(2, events.all(), second, 1 << 20).orElse(second)))
                    .isEqualTo(5);
        } finally {
            hungStores.complete(null);
        }
    }

    @Test
    void plainIcebergPlansAFoldedSnapshotUnderTheNewestNames() throws IOException {
        Snapshot first = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
        events = events.change("note", "remark", "string");
        Snapshot second = store.fold(2, events.all(), bounds(first, write(rows(10, 15))));

        String metadata = directory.resolve(second.metadata()).toString();
        Table table = new BaseTable(new StaticTableOperations(metadata, new LocalFileIO()), "plain");
        assertThat(table.snapshots())
                .extracting(snapshot -> snapshot.snapshotId())
                .containsExactly(second.id());
        assertThat(table.schema().findField("remark").fieldId()).isEqualTo(2);
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().filter(Expressions.greaterThan("id", 5)).planFiles()) {
            assertThat(tasks).extracting(task -> task.file().recordCount()).containsExactly(5L);
        }
    }

    @Test
    void earlierSchemasLeaveOnlyTheTypesThatTheCurrentOneLacks() {
        events = events.add(3, "count", "int");
        Snapshot snapshot = store.fold(2, events.all(), bounds(null));
        events = events.change("count", "count", "long").drop("note");
        for (int id = 4; id < 24; id++) {
            events = events.add(id, "added" + id, "long");
            snapshot = store.fold(2, events.all(), bounds(snapshot));
        }

        TableMetadata table = TableMetadataParser.read(
                new LocalFileIO(), directory.resolve(snapshot.metadata()).toString());
        assertThat(table.schemas().stream()
                        .filter(schema -> schema.schemaId() != table.currentSchemaId())
                        .flatMap(schema -> schema.columns().stream())
                        .map(field -> field.fieldId() + " " + field.type()))
                .containsExactlyInAnyOrder("2 string", "3 int");
    }

    @Test
    void theFilesAtAFormerLocationAreFreedOnceNoVersionHasThem(@TempDir Path elsewhere) throws IOException {
        Snapshot before = store.fold(2, events.all(), bounds(null, write(rows(0, 3)), write(rows(3, 5))));
        relocateTo(elsewhere);
        Snapshot folded = store.fold(3, events.all(), bounds(before, write(rows(5, 6))));
        store.collect(events.retaining(3, List.of(), bounds(folded)));
        assertThat(scan(store, bounds(folded), events.all())).hasSize(6);

        Snapshot compacted = store.compact(4, events.all(), folded, 1 << 20).orElseThrow();
        store.collect(events.retaining(4, List.of(), bounds(folded), bounds(compacted)));
        assertThat(scan(store, bounds(folded), events.all())).hasSize(6);
        store.collect(events.retaining(4, List.of(), bounds(compacted)));

        assertThat(files()).noneMatch(file -> file.toString().endsWith(".parquet"));
        assertThat(scan(store, bounds(compacted), events.all())).hasSize(6);
    }

    @Test
    void theMetadataAtAFormerLocationIsStillUsedAndCanBeCopiedBack(@TempDir Path elsewhere) throws IOException {
        Snapshot before = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
        // A fold that is never committed gives the collector something to free at the former location.
        store.fold(2, events.all(), bounds(null, write(rows(7, 9))));
        List<Path> metadata = files().stream()
                .filter(file -> file.toString().endsWith(".avro"))
                .toList();
        relocateTo(elsewhere);
        FileBounds folded = bounds(store.fold(3, events.all(), bounds(before, write(rows(3, 5)))));

        store.collect(events.retaining(3, List.of(), folded, bounds(before)));
        assertThat(files())
                .filteredOn(file -> file.toString().endsWith(".parquet"))
                .hasSize(1);
        assertThat(files()).containsAll(metadata);

        for (Path file : metadata) {
            Files.delete(file);
        }
        // A store remembers the manifests that it has read.
        store = new IcebergStore(Tenancy.of(events.table(), events.source()), new LocalFileIO());
        assertMissing(folded);

        for (Path file : metadata) {
            Path copy = elsewhere.resolve(directory.relativize(file));
            if (Files.exists(copy)) {
                Files.copy(copy, file);
            }
        }
        assertThat(scan(store, folded, events.all())).hasSize(5);
    }

    @Test
    void aDroppedTablesFilesAtAFormerLocationAreFreed(@TempDir Path elsewhere) throws IOException {
        write(rows(0, 3));
        relocateTo(elsewhere);

        store.vacate(events.departed(1));

        assertThat(files()).noneMatch(file -> file.toString().endsWith(".parquet"));
    }

    @Test
    void aTrialCopyThatWasRelocatedFreesNothingOfTheOriginal(@TempDir Path elsewhere) throws IOException {
        write(rows(0, 3));
        List<Path> original = files();
        relocateTo(elsewhere);
        store.fenceBelow(100);
        store.discardKept(100);

        assertThat(store.vacate(events.atSchema(100).departed(100))).isPositive();

        assertThat(files()).isEqualTo(original);
    }

    private void relocateTo(Path elsewhere) throws IOException {
        for (Path file : files()) {
            Path copy = elsewhere.resolve(directory.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
        events = Fixture.of(SourceKind.FILES, elsewhere.toString());
        store = new IcebergStore(Tenancy.of(events.table(), events.source()), new LocalFileIO());
    }

    @Test
    void aFoldUnderAFastClockStopsNoLaterOne() throws IOException {
        Snapshot first = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
        Snapshot second = store.fold(2, events.all(), bounds(first, write(rows(3, 5))));
        String ahead = second.metadata().replaceFirst("\\.crc32c-\\w+", "");
        Files.writeString(
                directory.resolve(ahead),
                Files.readString(directory.resolve(second.metadata()))
                        .replaceAll("(-ms\":)\\d+", "$1" + (System.currentTimeMillis() + 86_400_000)));
        Snapshot base = new Snapshot(second.id(), ahead, second.schemaId());

        Snapshot folded = store.fold(2, events.all(), bounds(base, write(rows(5, 9))));

        assertThat(store.count(folded)).isEqualTo(9);
    }

    @Test
    void aColumnOfAnyLengthIsReadInPartsThatFitTheHeap() {
        Random random = new Random(1);
        byte[] noise = new byte[1 << 20];
        List<Row> rows = LongStream.range(0, 20)
                .mapToObj(id -> {
                    random.nextBytes(noise);
                    return Row.of(
                            new Origin("log", 0, id),
                            id,
                            id,
                            Base64.getEncoder().encodeToString(noise));
                })
                .toList();
        DataFile file =
                store.list(bounds(null, write(rows)), events.all()).findAny().orElseThrow();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        try (FileBytes bytes = store.open(file, events.all())) {
            long before = threads.getCurrentThreadAllocatedBytes();
            bytes.read(file.bytes() / 2, new byte[1], 0, 1);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8 << 20);
        }
        assertThat(store.read(file, events.all()).toList()).isEqualTo(rows);
    }

    @Test
    void planningDecodesAManifestOnceForAllTheColumnsThatQueriesFilterOn() throws IOException {
        Snapshot snapshot = store.fold(2, events.all(), bounds(null, write(rows(0, 3)), write(rows(3, 5))));
        FileBounds bounds = bounds(snapshot, write(rows(5, 9)));
        List<Projection> filtered = List.of(events.only("id"), events.only("note"), events.all());
        List<List<DataFile>> listed = filtered.stream()
                .map(columns -> store.list(bounds, columns).toList())
                .toList();
        assertThat(plan(bounds, filtered.get(0))).isEqualTo(listed.get(0));
        assertThat(plan(bounds, filtered.get(1))).isEqualTo(listed.get(1));

        for (Path file : files()) {
            Files.delete(file);
        }

        assertThat(filtered.stream().map(columns -> plan(bounds, columns))).containsExactlyElementsOf(listed);
        assertThat(store.plan(bounds, events.all(), events.all(), mayHaveId(4)))
                .extracting(DataFile::rows)
                .containsExactly(2L);
        assertMissing(bounds);
    }

    @Test
    void planningDoesNotUseTheBoundsThatItDecodedForAnotherType() {
        FileBounds bounds = bounds(null, write(rows(0, 3)));
        assertThat(plan(bounds, events.all()).get(0).ranges()).containsOnlyKeys(1, 2);

        events = events.change("note", "note", "long");

        assertThat(plan(bounds, events.all()).get(0).ranges()).containsOnlyKeys(1);
    }

    @Test
    void planningRulesOutBlocksOfFilesButNeverAFileWithoutBounds() {
        List<org.apache.iceberg.DataFile> files = LongStream.range(0, 1000)
                .mapToObj(id -> {
                    Map<Integer, ByteBuffer> bound =
                            id == 700 ? Map.of() : Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
                    return DataFiles.builder(PartitionSpec.unpartitioned())
                            .withPath("/" + id + ".parquet")
                            .withFileSizeInBytes(1)
                            .withMetrics(new Metrics(1L, null, null, null, null, bound, bound))
                            .build();
                })
                .toList();
        FileBounds bounds = bounds(null, ((IcebergStore) store).writeManifest(1, events.all(), files));

        for (long id : List.of(0L, 127L, 128L, 999L)) {
            AtomicInteger tested = new AtomicInteger();
            Predicate<ColumnRanges> counting = ranges -> tested.incrementAndGet() > 0;
            assertThat(store.plan(bounds, events.all(), events.all(), counting.and(mayHaveId(id))))
                    .extracting(DataFile::path)
                    .containsExactlyInAnyOrder("/" + id + ".parquet", "/700.parquet");
            assertThat(tested).hasValueLessThan(300);
        }
    }

    private static Predicate<ColumnRanges> mayHaveId(long id) {
        return ranges -> {
            DataFile.Range range = ranges.rangeOf(1);
            return range == null || ((Long) range.least() <= id && id <= (Long) range.most());
        };
    }

    private List<DataFile> plan(FileBounds bounds, Projection columns) {
        return store.plan(bounds, columns, columns, any -> true).toList();
    }

    @Test
    void moreRowsThanFitInMemoryBecomeSeveralFiles() {
        String note = "x".repeat(1 << 20);
        List<Row> rows = rows(0, 100).stream()
                .map(row -> Row.of(row.origin(), row.position(), row.position(), note))
                .toList();
        FileBounds bounds = bounds(null, write(rows));

        assertThat(store.list(bounds, events.all())).hasSize(2);
        assertThat(scan(store, bounds, events.only("id")))
                .extracting(Row::origin)
                .isEqualTo(rows.stream().map(Row::origin).toList());
    }

    @Test
    void anyFileThatIsLostOrCutShortFailsTheScan() throws IOException {
        Snapshot snapshot = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
        FileBounds bounds = bounds(snapshot, write(rows(3, 5)));
        store.collect(events.retaining(9, List.of(), bounds));

        assertThat(files()).hasSize(6);
        for (Path file : files()) {
            byte[] whole = Files.readAllBytes(file);
            Files.delete(file);
            assertMissing(bounds);
            for (int length : List.of(0, whole.length / 2, endOfAvroHeader(whole), whole.length - 1)) {
                Files.write(file, Arrays.copyOf(whole, length));
                assertMissing(bounds);
            }
            Files.write(file, whole);
        }
        assertThat(scan(store, bounds, events.all())).hasSize(5);
    }

    @Test
    void aFlippedBitFailsTheScanAndIsNotCompactedAway() throws IOException {
        Snapshot snapshot = store.fold(2, events.all(), bounds(null, write(rows(0, 3)), write(rows(3, 6))));
        Path file = files().get(0);
        byte[] bytes = Files.readAllBytes(file);
        // In the writer's name, where no reader of Parquet can notice it.
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("fedcat version")] ^= 1;
        Files.write(file, bytes);

        assertMissing(bounds(snapshot));
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> store.compact(2, events.all(), snapshot, 1 << 20));
    }

    @Test
    void everyByteOfAFileIsUnderAChecksum() throws IOException {
        DataFile file = store.list(bounds(null, write(rows(0, 50))), events.all())
                .toList()
                .get(0);
        try (RandomAccessFile bytes = new RandomAccessFile(file.path(), "rw")) {
            for (int at = 0; at < file.bytes(); at++) {
                flip(bytes, at);
                assertThatExceptionOfType(MissingDataException.class)
                        .as("byte %d", at)
                        .isThrownBy(() -> store.read(file, events.all()));
                assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> bytesOf(file));
                flip(bytes, at);
            }
        }
        assertThat(Path.of(file.path())).hasBinaryContent(bytesOf(file));
        assertThat(store.read(file, events.all()).toList()).hasSize(50);
    }

    /** A changed range would make a query skip a file that it needs. */
    @Test
    void aFlippedBitAmongAManifestsEntriesChangesNoListing() throws IOException {
        Snapshot snapshot = store.fold(2, events.all(), bounds(null, write(rows(100, 150))));
        FileBounds bounds = bounds(snapshot, write(rows(200, 250)));
        List<DataFile> sound = store.list(bounds, events.all()).toList();

        String metadata = directory.resolve(snapshot.metadata()).toString();
        Listing folded = StoredSnapshot.load(new LocalFileIO(), metadata, snapshot.id())
                .listings()
                .get(0);
        for (String manifest :
                List.of(folded.manifest().path(), pathOf(bounds.manifests().get(0)))) {
            Path avro = directory.resolve(manifest);
            int entries = endOfAvroHeader(Files.readAllBytes(avro));
            try (RandomAccessFile bytes = new RandomAccessFile(avro.toFile(), "rw")) {
                for (int at = entries; at < bytes.length(); at++) {
                    flip(bytes, at);
                    assertThat(listedUnlessItFails(bounds).orElse(sound)).isEqualTo(sound);
                    flip(bytes, at);
                }
            }
        }
    }

    @Test
    void everyByteOfAMetadataFileAndOfItsManifestListIsUnderAChecksum() throws IOException {
        Snapshot snapshot = store.fold(2, events.all(), bounds(null, write(rows(0, 3))));
        String metadata = directory.resolve(snapshot.metadata()).toString();
        String list = StoredSnapshot.load(new LocalFileIO(), metadata, snapshot.id())
                .snapshot()
                .manifestListLocation();

        for (String file : List.of(metadata, list)) {
            try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
                for (int at = 0; at < bytes.length(); at++) {
                    flip(bytes, at);
                    assertMissing(bounds(snapshot));
                    flip(bytes, at);
                }
            }
        }
    }

    @Test
    void theCollectorDeletesNothingWhileARetainedManifestIsCutShort() throws IOException {
        Manifest manifest = write(rows(0, 3));
        Path file = Path.of(pathOf(manifest));
        byte[] whole = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(whole, endOfAvroHeader(whole)));
        List<Path> before = files();

        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> store.collect(events.retaining(9, List.of(), bounds(null, manifest))));
        assertThat(files()).isEqualTo(before);
    }

    private Optional<List<DataFile>> listedUnlessItFails(FileBounds bounds) {
        try {
            return Optional.of(store.list(bounds, events.all()).toList());
        } catch (RuntimeException e) {
            return Optional.empty();
        }
    }

    /** In two reads, which meet inside a part. */
    private byte[] bytesOf(DataFile file) {
        try (FileBytes opened = store.open(file, events.all())) {
            byte[] bytes = new byte[(int) opened.length()];
            opened.read(9, bytes, 9, bytes.length - 9);
            opened.read(0, bytes, 0, 9);
            return bytes;
        }
    }

    private static void flip(RandomAccessFile file, long at) throws IOException {
        file.seek(at);
        int was = file.read();
        file.seek(at);
        file.write(was ^ 1);
    }

    /** Cut there, an Avro file is valid and empty. The header ends with the 16 bytes that also end the file. */
    private static int endOfAvroHeader(byte[] file) {
        int end = 16;
        while (!Arrays.equals(file, end - 16, end, file, file.length - 16, file.length)) {
            end++;
        }
        return Math.min(end, file.length - 1);
    }

    private String pathOf(Manifest manifest) {
        return new Layout(Tenancy.of(events.table(), events.source())).resolveManifest(manifest.path());
    }

    private Manifest write(List<Row> rows) {
        return store.write(1, events.all(), RowReader.of(rows)).orElseThrow();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(directory)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private void assertMissing(FileBounds bounds) {
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> scan(store, bounds, events.all()));
    }
}
