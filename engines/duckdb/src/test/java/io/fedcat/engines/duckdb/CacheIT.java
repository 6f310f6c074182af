package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestCatalog.row;
import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.PinnedFiles;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cache saves, by counted work, and how long its files stay. {@link CacheModelIT} checks its answers. */
class CacheIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    @Test
    void eachRecordIsDecodedOnceAndSmallFilesAreMerged() {
        TestTable table = CATALOG.create("t.once");
        long decoded = 0;
        for (long round = 0; round < 20; round++) {
            table.put(LOG, round * 40, round * 40 + 40, id -> Map.of());
            decoded += render(table).decoded();
        }

        assertThat(decoded).isEqualTo(800);
        assertThat(available(table).gaps()).isEmpty();
        assertThat(available(table).files()).hasSizeLessThan(8);
    }

    @Test
    void aQueryReadsOnlyTheCachedFilesThatMayMatch() throws IOException {
        TestTable table = CATALOG.create("t.pruned");
        for (long round = 0; round < 3; round++) {
            table.put(LOG, round * 100, round * 100 + 100, id -> Map.of());
            table.put(ROWS, 1000 + round * 100, 1100 + round * 100, id -> Map.of());
            render(table);
        }
        Table cut = table.cut().table();
        Filter key = Filter.compare(cut.schema().column("id"), Filter.Operator.EQUAL, 150L);
        Disk.deleteTree(new Location(cut.source(LOG).location()).path());

        assertThat(TableScan.of(cut).where(key).laneSplitsThroughCache(CATALOG.stores()))
                .singleElement()
                .matches(split -> split instanceof Split.OfCache && split.mostRows() == 100);
        assertThat(CATALOG.query("SELECT count(*) FROM t.pruned")).containsExactly(row(600L));
        assertThat(CATALOG.query("FROM t.pruned WHERE id = 150 LIMIT 1")).containsExactly(row(150L));
    }

    @Test
    void correctionsHandOffsAndNewColumnsDecodeOnlyWhatChanged() {
        TestTable table = CATALOG.create("t.changed", "note string");
        table.put(ROWS, 0, 500, id -> Map.of());
        Instant between = Instant.now().plusMillis(1);
        await().until(() -> Instant.now().isAfter(between));
        table.put(ROWS, 500, 1000, id -> Map.of());
        table.put(LOG, 1000, 1100, id -> Map.of());
        render(table);

        table.correct(Correction.update(Map.of("id", 700), Map.of("note", "corrected")));
        assertThat(available(table).gaps().get(0).range().length()).isOne();
        assertThat(render(table).decoded()).isOne();

        table.moveOlder(ROWS, FILES, between);
        assertThat(render(table)).extracting("decoded", "copied").containsExactly(0L, 500L);

        table.alter(new SchemaEdit.Add("later", ColumnType.parse("int")), new SchemaEdit.Rename("note", "remark"));
        assertThat(render(table).files()).isZero();
        assertThat(CATALOG.query("SELECT count(*), count(remark), count(later) FROM t.changed"))
                .containsExactly(row(1100L, 1L, 0L));
    }

    @Test
    void aCorrectionWithoutAPatchDecodesOneRowAndCopiesOneFileOfALongLane() {
        TestTable table = CATALOG.create("t.long_lanes", "note string");
        table.put(ROWS, 0, 280_000, id -> Map.of());
        render(table);

        new Corrector(table.context().withSegmenting(Segmenting.NEVER), ROWS)
                .apply(List.of(Correction.update(Map.of("id", 7), Map.of("note", "corrected"))));

        assertThat(CATALOG.query("SELECT count(*), count(note) FROM t.long_lanes"))
                .containsExactly(row(280_000L, 1L));
        TableCache.Progress progress = render(table);
        assertThat(progress).extracting("files", "decoded").containsExactly(1, 1L);
        assertThat(progress.copied()).as("of a lane of 140,000 rows").isLessThan(100_000);

        table.correct(Correction.update(Map.of("id", 7), Map.of("note", "patched")));
        table.correct(Correction.deletion(Map.of("id", 8)));

        assertThat(available(table).gaps()).isEmpty();
        assertThat(CATALOG.query("SELECT count(*), min(note) FROM t.long_lanes"))
                .containsExactly(row(279_999L, "patched"));
        assertThat(CATALOG.query("SELECT count(*) FROM t.long_lanes")).containsExactly(row(279_999L));
    }

    @Test
    void duckDbItselfReadsWhatAHandOffHasLeftOfAFile() {
        TestTable table = CATALOG.create("t.partly");
        table.put(LOG, 0, 100, id -> Map.of());
        Instant between = Instant.now().plusMillis(1);
        await().until(() -> Instant.now().isAfter(between));
        table.put(LOG, 100, 200, id -> Map.of());
        render(table);
        table.moveOlder(LOG, FILES, between);

        assertThat(available(table).pieces()).singleElement().matches(piece -> !piece.whole());
        assertThat(CATALOG.query("EXPLAIN FROM t.partly").toString()).doesNotContainIgnoringCase("splits_of_table");
        assertThat(CATALOG.query("SELECT count(*), count(DISTINCT id) FROM t.partly"))
                .containsExactly(row(200L, 200L));
    }

    @Test
    void eachPartlyValidFileGivesItsOwnRangesWhateverTheColumnsAreCalled() {
        TestTable table = CATALOG.create("t.parts", "file_index int", "lane int", "pos int");
        for (long first = 0; first < 300; first += 100) {
            table.put(ROWS, first, first + 100, id -> Map.of("file_index", 0, "lane", 7, "pos", 1));
            render(table);
        }
        for (long id = 50; id < 300; id += 100) {
            table.correct(Correction.update(Map.of("id", id), Map.of("pos", 2)));
        }

        assertThat(available(table).pieces()).hasSize(3).noneMatch(Cover.Piece::whole);
        assertThat(CATALOG.query(
                        "SELECT count(*), count(DISTINCT id), sum(pos)::int FROM t.parts WHERE file_index = 0"))
                .containsExactly(row(300L, 300L, 303));
        assertThat(CATALOG.query("SELECT id FROM t.parts WHERE id > 140 ORDER BY pos DESC, id LIMIT 3"))
                .containsExactly(row(150L), row(250L), row(141L));
    }

    @Test
    void aBadRecordIsLeftForQueriesToMeet() {
        TestTable table = CATALOG.create("t.bad", "n int");
        table.produce("{\"id\": 1}");
        table.produce("{\"id\": 2, \"n\": \"two\"}");
        table.produce("{\"id\": 3}");

        assertThat(render(table).misfits()).hasSize(1);
        assertThat(available(table).gaps())
                .singleElement()
                .extracting("range.from", "range.to")
                .containsExactly(1L, 2L);
        assertThat(CATALOG.query("SELECT sum(id)::int FROM t.bad")).containsExactly(row(6));
        assertThatThrownBy(() -> CATALOG.query("FROM t.bad")).isInstanceOf(MisfitException.class);
        Table cut = table.cut().table();
        assertThatThrownBy(() -> CATALOG.stores().cache(cut).complete(cut)).isInstanceOf(MisfitException.class);
    }

    @Test
    void aFileWhoseRowsWereAllDeletedHasNone() {
        TestTable table = CATALOG.create("t.emptied");
        table.put(ROWS, 0, 1, id -> Map.of());
        render(table);
        table.correct(Correction.deletion(Map.of("id", 0)));
        render(table);

        assertThat(available(table).files()).isEmpty();
        assertThat(CATALOG.query("FROM t.emptied")).isEmpty();
    }

    @Test
    void aRendererReplacesADamagedFileAndADeletedCache() throws IOException {
        TestTable table = CATALOG.create("t.mended");
        table.put(LOG, 0, 100, id -> Map.of());
        render(table);
        Path file = table.cacheFiles("files").get(0);
        Files.write(file, new byte[(int) Files.size(file)]);
        Table cut = table.cut().table();
        try (Stores restarted = new Stores()) {
            assertThat(restarted.cache(cut).render(cut).decoded()).isEqualTo(100);
        }

        Disk.deleteTree(file.resolve("../..").normalize());
        try (Stores restarted = new Stores()) {
            assertThat(restarted.cache(cut).complete(cut).files())
                    .singleElement()
                    .matches(again -> again.rows() == 100);
        }
    }

    @Test
    void aRunningQueryOutlivesTheCache() throws IOException {
        TestTable table = CATALOG.create("t.outlived");
        table.put(LOG, 0, 20_000, id -> Map.of());
        render(table);
        SqlEngine engine = new SqlEngine(CATALOG.stores(), SqlOptions.forThreads(1));

        try (QueryResult result = engine.query("FROM t.outlived", CATALOG.newest())) {
            Disk.deleteTree(table.cacheFiles("files").get(0).resolve("../..").normalize());

            assertThat(result.toList()).hasSize(20_000);
        }
    }

    @Test
    void theNextCompleteCoverAfterTheCacheWasDeletedHasNewFiles() throws IOException {
        TestTable table = CATALOG.create("t.deleted");
        table.put(LOG, 0, 100, id -> Map.of());
        Table cut = table.cut().table();
        try (Stores front = new Stores()) {
            // These use up what may be checked in a second.
            IntStream.range(0, 100).forEach(load -> front.cache(cut).complete(cut));
            front.cache(cut).awaitUpkeep();
            Disk.deleteTree(table.cacheFiles("files").get(0).resolve("../..").normalize());

            assertThat(front.cache(cut).complete(cut).files())
                    .singleElement()
                    .matches(file -> Files.exists(Path.of(file.path())));
        }
    }

    @Test
    void publishedPositionsThatTheLogLacksCostLittleMemory() {
        TestTable table = CATALOG.create("t.invented");
        table.put(LOG, 0, 10, id -> Map.of());
        Table real = table.cut().table();
        LaneBounds bounds = real.source(LOG).lanes();
        LaneVector invented = LaneVector.of(1L << 31, 1L << 31);
        Table cut = real.with(real.source(LOG).with(new LaneBounds(bounds.start(), invented, bounds.revision())));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        try (Stores front = Stores.onCallingThreads(StoreSettings.ofThisProcess())) {
            Runnable load = () ->
                    assertThatThrownBy(() -> front.cache(cut).complete(cut)).isInstanceOf(MissingDataException.class);
            // The first one also loads classes.
            load.run();
            long before = threads.getCurrentThreadAllocatedBytes();
            load.run();

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8 << 20);
        }
    }

    @Test
    void filesThatWereCollectedDuringAPauseInTheirRenderingAreWrittenAgain() {
        TestTable table = CATALOG.create("t.paused");
        table.put(LOG, 0, 100, id -> Map.of());
        Table cut = table.cut().table();
        CacheDirectory directory =
                CATALOG.stores().files(cut, cut.source(FILES)).cache();
        AtomicLong now = new AtomicLong();
        TableCache cache = new TableCache(CATALOG.stores(), () -> {
            if (now.get() == 0 && !directory.listFiles().isEmpty()) {
                directory.deleteFiles(directory.listFiles().keySet());
                now.set(Duration.ofHours(1).toNanos());
            }
            return now.get();
        });

        List<CachedFile> files = cache.complete(cut).files();
        cache.awaitUpkeep();

        assertThat(now).hasPositiveValue();
        assertThat(files).singleElement().matches(file -> file.rows() == 100 && directory.hasFile(file.name()));
    }

    @Test
    void aCompleteCoverListsNoneOfSeveralFilesThatWereDamagedSinceTheLast() {
        TestTable table = CATALOG.create("t.several");
        try (Stores front = new Stores()) {
            List<String> damaged = List.of();
            for (long id = 0; id < 3; id++) {
                table.put(LOG, id, id + 1, any -> Map.of());
                Table cut = table.cut().table();
                damaged = front.cache(cut).complete(cut).files().stream()
                        .map(CachedFile::path)
                        .toList();
                front.cache(cut).awaitUpkeep();
            }
            damaged.forEach(path -> flipABitOfTheFirstColumn(Path.of(path)));
            table.put(LOG, 3, 4, any -> Map.of());
            Table cut = table.cut().table();

            assertThat(front.cache(cut).complete(cut).files())
                    .extracting(CachedFile::path)
                    .doesNotContainAnyElementsOf(damaged);
        }
    }

    /** Engines fail on a damaged file, so they would fail for as long as the table stood still. */
    @Test
    void aCompleteCoverStopsListingADamagedFile() throws IOException {
        TestTable table = CATALOG.create("t.scrubbed");
        table.put(ROWS, 0, 100, id -> Map.of());
        render(table);
        Path damaged = table.cacheFiles("files").get(0);
        flipABitOfTheFirstColumn(damaged);
        Table cut = table.cut().table();

        try (Stores front = new Stores()) {
            assertThat(front.cache(cut).complete(cut).files())
                    .singleElement()
                    .matches(file -> file.rows() == 100 && !file.path().equals(damaged.toString()));
        }
    }

    /** The copy would get a good checksum, and all queries would then read the damaged values. */
    @Test
    void aFileThatIsDamagedAfterItWasChosenIsNotCopied() {
        TestTable table = CATALOG.create("t.laundered");
        table.put(LOG, 0, 100, id -> Map.of());
        render(table);
        Table cut = table.cut().table();
        Cover.Piece piece = available(table).pieces().get(0);
        flipABitOfTheFirstColumn(Path.of(piece.file().path()));

        assertThatThrownBy(() -> CATALOG.stores()
                        .files(cut, cut.source(FILES))
                        .cache()
                        .write(
                                cut.changedAt(),
                                Projection.all(cut, cut.source(FILES)),
                                List.of(new CacheDirectory.Selection(piece.file(), piece.ranges())),
                                new FreshRows(List.of(LaneRange.of(0, 100, 101)), range -> BatchReader.empty())))
                .isInstanceOf(DamagedCacheException.class);
    }

    @Test
    void theFilesOfCompleteCoversAreMergedInTheBackground() {
        TestTable table = CATALOG.create("t.tidied");
        for (long round = 0; round < 20; round++) {
            table.put(LOG, 10 * round, 10 * round + 10, id -> Map.of());
            Table cut = table.cut().table();

            List<CachedFile> files = CATALOG.stores().cache(cut).complete(cut).files();

            assertThat(files.stream().mapToLong(CachedFile::rows).sum()).isEqualTo(10 * round + 10);
            assertThat(files).hasSizeLessThan(12);
            CATALOG.stores().cache(cut).awaitUpkeep();
        }
    }

    @Test
    void aRestoreEmptiesTheCache() {
        TestTable table = CATALOG.create("t.restored");
        table.put(LOG, 0, 100, id -> Map.of());
        render(table);
        Table cut = table.cut().table();

        CATALOG.stores().files(cut, cut.source(FILES)).fenceBelow(cut.changedAt() + 1000);

        assertThat(available(table).pieces()).isEmpty();
    }

    @Test
    void callersWithOneCutShareTheWork() throws IOException {
        TestTable table = CATALOG.create("t.shared");
        table.put(LOG, 0, 100, id -> Map.of());
        Table cut = table.cut().table();

        IntStream.range(0, 32)
                .parallel()
                .forEach(caller -> CATALOG.stores().cache(cut).complete(cut));

        assertThat(table.cacheFiles("files")).hasSize(1);
    }

    @Test
    void aReplacedFileStaysUntilTheHorizonHasPassedEveryCutThatMayHaveIt() throws IOException {
        TestTable table = CATALOG.create("t.collected", "note string");
        table.put(ROWS, 0, 100, id -> Map.of());
        render(table);
        Path replaced = table.cacheFiles("files").get(0);
        table.correct(Correction.update(Map.of("id", 7), Map.of("note", "corrected")));
        render(table);
        Table cut = table.cut().table();
        CacheDirectory directory =
                CATALOG.stores().files(cut, cut.source(FILES)).cache();

        CacheCollector patient = new CacheCollector(directory, Duration.ofHours(1));
        patient.collect(() -> retention(1000, 1000));
        patient.collect(() -> retention(2000, 2000));
        assertThat(replaced).as("within the grace").exists();

        CacheCollector collector = new CacheCollector(directory, Duration.ZERO);
        collector.collect(() -> retention(1000, 900));
        collector.collect(() -> retention(1000, 900));
        collector.collect(() -> retention(1100, 1000));
        assertThat(replaced).as("while version 1000 is pinned").exists();
        assertThat(table.cacheFiles("indexes"))
                .as("old indexes need not wait for that")
                .hasSize(1);
        assertThat(collector.collect(() -> retention(1100, 1001))).isPositive();
        assertThat(replaced).doesNotExist();

        collector.collect(() -> retention(2000, 2000));
        collector.collect(() -> retention(3000, 3000));
        assertThat(table.cacheFiles("indexes")).hasSize(1);
        assertThat(available(table).files()).singleElement().matches(file -> Files.exists(Path.of(file.path())));

        Source files = cut.source(FILES);
        CATALOG.stores()
                .vacate(
                        cut.catalogId(),
                        cut.name(),
                        new Retention.Departed(
                                cut.changedAt() + 1, 0, cut.id(), FILES, files.kind(), files.location()));
        assertThat(table.cacheFiles("files")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamedPinKeepsOnlyTheReplacedFilesThatHaveItsRows(boolean byAFront) {
        TestTable table = CATALOG.create("t.pinned_" + byAFront, "note string");
        table.put(ROWS, 0, 10, id -> Map.of());
        Table cut = table.cut().table();
        TableCache cache = CATALOG.stores().cache(cut);
        if (!byAFront) {
            render(table);
        }
        Path replaced = Path.of(cache.complete(cut).files().get(0).path());
        cache.awaitUpkeep();
        CacheDirectory directory =
                CATALOG.stores().files(cut, cut.source(FILES)).cache();
        directory.listIndexes().forEach(directory::deleteIndex);
        // Each round has a new collector, and the horizon stands still.
        Consumer<PinnedRows> collect = pins -> IntStream.range(0, 2)
                .forEach(round -> new CacheCollector(directory, Duration.ZERO)
                        .collect(
                                () -> retention(1000, 1),
                                () -> Optional.of(
                                        new PinnedFiles(directory, Projection.all(cut, cut.source(FILES)), pins))));
        List<PinnedRows.End> ends =
                List.of(new PinnedRows.End(ROWS, cut.source(ROWS).lanes().end()));
        PinnedRows.Version withoutRows = new PinnedRows.Version(1, true, List.of());

        for (PinnedRows keeping : List.of(
                new PinnedRows(3_600_000, List.of(), false),
                new PinnedRows(0, List.of(withoutRows, new PinnedRows.Version(2, true, ends)), false),
                new PinnedRows(0, List.of(withoutRows, new PinnedRows.Version(2, false, List.of())), false),
                new PinnedRows(0, List.of(withoutRows), true))) {
            collect.accept(keeping);
            assertThat(replaced).as("under %s", keeping).exists();
        }
        collect.accept(new PinnedRows(0, List.of(withoutRows, new PinnedRows.Version(1001, true, ends)), true));
        assertThat(replaced).doesNotExist();
    }

    @Test
    void aCollectorGoesOnFromTheNotesOfTheLast() throws IOException {
        TestTable table = CATALOG.create("t.restarted", "note string");
        table.put(ROWS, 0, 10, id -> Map.of());
        render(table);
        Path replaced = table.cacheFiles("files").get(0);
        table.correct(Correction.update(Map.of("id", 7), Map.of("note", "corrected")));
        render(table);
        Table cut = table.cut().table();
        CacheDirectory directory =
                CATALOG.stores().files(cut, cut.source(FILES)).cache();

        new CacheCollector(directory, Duration.ZERO).collect(() -> retention(1000, 900));
        new CacheCollector(directory, Duration.ofHours(1)).collect(() -> retention(990, 990));
        new CacheCollector(directory, Duration.ZERO).collect(() -> retention(1000, 900));
        new CacheCollector(directory, Duration.ZERO).collect(() -> retention(1100, 1000));
        assertThat(replaced).as("while version 1000 is pinned").exists();

        new CacheCollector(directory, Duration.ZERO).collect(() -> retention(1100, 1001));
        assertThat(replaced).doesNotExist();
        assertThat(table.cacheFiles("files")).hasSize(1);
        assertThat(table.cacheFiles("notes")).hasSize(1);
    }

    /** {@code DraftTest} damages a file between any two reads. */
    @Test
    void aFileThatIsDamagedWhileACopyIsBeingWrittenIsNotCopied() {
        TestTable table = CATALOG.create("t.meanwhile");
        table.put(LOG, 0, 100, id -> Map.of());
        render(table);
        Table cut = table.cut().table();
        Cover.Piece piece = available(table).pieces().get(0);
        CacheDirectory directory =
                CATALOG.stores().files(cut, cut.source(FILES)).cache();
        List<CacheDirectory.Selection> damagedAfterTheFirstLane = new AbstractList<>() {
            @Override
            public CacheDirectory.Selection get(int lane) {
                if (lane == 1) {
                    flipABitOfTheFirstColumn(Path.of(piece.file().path()));
                }
                return new CacheDirectory.Selection(
                        piece.file(), List.of(piece.ranges().get(lane)));
            }

            @Override
            public int size() {
                return 2;
            }
        };

        assertThatThrownBy(() -> directory.write(
                        cut.changedAt(),
                        Projection.all(cut, cut.source(FILES)),
                        damagedAfterTheFirstLane,
                        new FreshRows(List.of(), range -> BatchReader.empty())))
                .isInstanceOf(DamagedCacheException.class);
    }

    /** A write through a mapping that is dirty already sets no time on the file, and neither does a failing disk. */
    @Test
    void aLocalCopyThatChangesWithoutATraceChangesNoAnswer() throws IOException {
        TestTable table = CATALOG.create("t.rotten");
        table.put(LOG, 0, 1000, id -> Map.of());
        render(table);
        String query = "SELECT sum(id)::BIGINT FROM t.rotten";
        CATALOG.query(query);
        Path copy = Disk.list(LocalCopyCache.ofThisProcess()
                        .directoryOf(table.cut().table().id()))
                .get(0);
        byte[] sound = Files.readAllBytes(copy);

        try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes =
                    channel.map(FileChannel.MapMode.READ_WRITE, 0, sound.length).put(0, sound);
            Files.setLastModifiedTime(copy, FileTime.fromMillis(0));
            // These are the header and the content of the first page.
            for (int at = 4; at < 60; at++) {
                CATALOG.query(query);
                bytes.put(at, (byte) (sound[at] ^ 2));
                assertThat(CATALOG.query(query)).as("byte %s", at).containsExactly(row(499_500L));
                assertThat(copy).hasBinaryContent(sound);
            }
        }
    }

    /** Whoever opens a pipe waits for a writer, as for a store that has fallen silent. */
    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aQueryGoesOnWithoutACachedFileThatIsNeverDelivered() throws IOException, InterruptedException {
        TestTable table = CATALOG.create("t.silent");
        table.put(LOG, 0, 10, id -> Map.of());
        render(table);
        Path cached = table.cacheFiles("files").get(0);
        Files.delete(cached);
        assertThat(new ProcessBuilder("mkfifo", cached.toString()).start().waitFor())
                .isZero();

        assertThat(CATALOG.query("SELECT max(id) FROM t.silent")).containsExactly(row(9L));

        RandomAccessFile writer = new RandomAccessFile(cached.toFile(), "rw");
        Files.delete(cached);
        writer.close();
    }

    private static void flipABitOfTheFirstColumn(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            bytes[100] ^= 1;
            Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Retention retention(long version, long horizon) {
        return new Retention(version, horizon, 0, List.of(), List.of(), List.of(), CatalogId.NONE);
    }

    private static TableCache.Progress render(TestTable table) {
        Table cut = table.cut().table();
        return CATALOG.stores().cache(cut).render(cut);
    }

    private static Cover available(TestTable table) {
        Table cut = table.cut().table();
        return CATALOG.stores().cache(cut).available(cut);
    }
}
