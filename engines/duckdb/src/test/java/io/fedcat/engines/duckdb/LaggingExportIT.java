package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.TestTable.FILES;
import static io.fedcat.engines.duckdb.TestTable.LOG;
import static io.fedcat.engines.duckdb.TestTable.ROWS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.recovery.salvage.TableSalvager;
import io.fedcat.stores.Stores;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots of a busy table may show rows where they were a moment ago, and must still have exactly their cut's rows. */
class LaggingExportIT {
    @RegisterExtension
    static final TestCatalog CATALOG = new TestCatalog();

    private final Stores front = new Stores();
    private final SnapshotExporter exporter = new SnapshotExporter(front);
    private final List<String> history = new ArrayList<>();
    private long oldestHeld;

    @AfterEach
    void closeStores() {
        front.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachSnapshotHasTheRowsOfItsCut(long seed) throws IOException {
        Random random = new Random(seed);
        TestTable table = CATALOG.create("lagging.seed" + seed, "a int");
        List<Instant> times = new ArrayList<>();
        long next = 0;
        for (int step = 0; step < 80; step++) {
            times.add(Instant.now());
            int choice = random.nextInt(23);
            history.add(Integer.toString(choice));
            if (choice < 8) {
                long from = next;
                next += 1 + random.nextInt(50);
                table.put(choice < 4 ? LOG : ROWS, from, next, id -> Map.of("a", 1));
            } else if (choice < 12) {
                correctAny(table, random);
            } else if (choice < 17) {
                Instant before = times.get(Math.max(0, times.size() - 1 - random.nextInt(10)));
                table.moveOlder(choice < 15 ? LOG : ROWS, choice == 12 ? ROWS : FILES, before);
            } else if (choice == 17) {
                table.foldAndCompact();
            } else if (choice == 18) {
                Table cut = table.cut().table();
                CATALOG.stores().cache(cut).render(cut);
            } else if (choice > 19) {
                editAny(table, random, choice == 20 ? next++ : -1);
            } else if (random.nextBoolean()) {
                table.alter(new SchemaEdit.Add("c" + step, ColumnType.parse("int"), false));
            }
            if (random.nextInt(3) > 0) {
                check(table);
            }
        }
    }

    @Test
    void aHandOffIsTakenInLaterAndACorrectionCopiesTheRestOfItsFile() throws IOException {
        TestTable table = CATALOG.create("lagging.later", "a int");
        check(table);
        table.put(ROWS, 0, 10_000, id -> Map.of("a", 1));
        table.put(LOG, 10_000, 10_010, id -> Map.of("a", 1));
        check(table);
        table.correct(Correction.update(Map.of("id", 7L), Map.of("a", 2)));
        table.correct(Correction.deletion(Map.of("id", 8L)));
        check(table);
        table.move(LOG, FILES);
        check(table);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> check(table).stream().anyMatch(file -> file.contains("/data/")));
    }

    @ParameterizedTest
    @ValueSource(strings = {ROWS, FILES})
    void aLogsRowsShowOnceWhetherOrNotTheyFollowItsPolicyIntoTheRowStore(String to) throws IOException {
        TestTable table = movingIntoRows("lagging.to_" + to);
        table.put(LOG, 0, 10, id -> Map.of("a", 1));
        check(table);

        table.move(LOG, to);
        // It hides the manifest that would tell where the rows went.
        table.foldAndCompact();

        assertThat(check(table)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {ROWS, FILES})
    void recordsThatCameAndLeftBetweenTwoSnapshotsShowOnce(String to) throws IOException {
        TestTable table = movingIntoRows("lagging.through_to_" + to);
        table.put(FILES, 0, 10, id -> Map.of("a", 1));
        // The first is slow, and a snapshot that is too old is not extended.
        exporter.export(table.cut().table());
        exporter.export(table.cut().table());

        table.put(LOG, 10, 20, id -> Map.of("a", 1));
        table.move(LOG, to);
        table.put(LOG, 20, 30, id -> Map.of("a", 1));

        assertThat(check(table)).isNotEmpty();
    }

    /** A search would take the hand-off in. One may also come by the clock, so this is tried until none has. */
    @Test
    void rowsThatAnEditAddsNeedNoSearch() {
        TestTable table = CATALOG.create("lagging.added", "a int");
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            long id = 2 * table.cut().version();
            table.put(LOG, id, id + 1, any -> Map.of("a", 1));
            List<String> before = check(table);
            table.move(LOG, FILES);
            editAny(table, new Random(id), id + 1);
            return check(table).containsAll(before);
        });
    }

    /** No row dies with the correction, so the snapshot that is uploaded ahead has no mask for the new file. */
    @Test
    void aDeadRowStaysDeadWhenACorrectionReplacesItsFile() throws IOException {
        TestTable table = CATALOG.create("lagging.guessed", "a int");
        table.put(ROWS, 0, 500, id -> Map.of("a", 1));
        Random random = new Random(1);
        editAny(table, random, -1);
        for (int round = 0; round < 3; round++) {
            check(table);
            correctAny(table, random);
        }
        check(table);
    }

    @Test
    void filesThatAFoldHasReplacedAreListedOnlyUnderAPin() throws IOException {
        TestTable table = CATALOG.create("lagging.folded", "a int");
        for (int id = 0; id < 2; id++) {
            table.put(LOG, id, id + 1, any -> Map.of("a", 1));
            table.move(LOG, FILES);
        }
        assertThat(check(table)).hasSize(2);
        table.foldAndCompact();
        oldestHeld = table.cut().version();

        assertThat(check(table)).hasSize(1);
    }

    @Test
    void rowsThatASalvageGivesUpAreGoneAtOnce() throws IOException {
        TestTable table = CATALOG.create("lagging.salvaged", "a int");
        for (int id = 0; id < 2; id++) {
            table.put(LOG, id, id + 1, any -> Map.of("a", 1));
            table.move(LOG, FILES);
        }
        List<String> files = check(table);
        Files.delete(Path.of(files.get(0)));
        new TableSalvager(table.context(), null).salvage();
        table.foldAndCompact();

        assertThat(check(table)).containsExactly(files.get(1));
    }

    @Test
    void theNextSnapshotAfterTheCachesDeletionIsWhole() throws IOException {
        TestTable table = CATALOG.create("lagging.deleted", "a int");
        table.put(LOG, 0, 10, id -> Map.of("a", 1));
        Path cached = Path.of(check(table).get(0));

        Disk.deleteTree(cached.resolve("../..").normalize());

        assertThat(check(table)).doesNotContain(cached.toString());
    }

    @Test
    void aDeadRowsNegativeZeroRefusesNoEngine() {
        TestTable table = CATALOG.create("lagging.zeros", "f float");
        table.put(LOG, 0, 10, id -> Map.of("f", id < 2 ? -0.0f : 1.0f));
        table.move(LOG, FILES);

        for (long id = 0; id < 2; id++) {
            assertThat(exporter.export(table.cut().table()).properties()).containsKey("split-lookback");
            new TableCorrector(table.context(), null).apply(List.of(Correction.deletion(Map.of("id", id))));
        }

        assertThat(exporter.export(table.cut().table()).properties()).doesNotContainKey("split-lookback");
    }

    /** It would cut the fraction off a filter's constant, and so find the row of the whole second. */
    @Test
    void flinkIsRefusedAnyTableWithATime() {
        TestTable seconds = CATALOG.create("lagging.seconds", "opens time");
        seconds.put(LOG, 0, 10, id -> Map.of("opens", LocalTime.NOON));
        TestTable empty = CATALOG.create("lagging.hours", "hours list<time>");

        assertThat(exporter.export(seconds.cut().table()).properties().get("split-lookback"))
                .contains("'opens' is a time");
        assertThat(exporter.export(empty.cut().table()).properties().get("split-lookback"))
                .contains("'hours.element' is a time");
    }

    @Test
    void aValueThatCameAndDiedBetweenTwoSnapshotsRefusesNoEngine() throws IOException {
        TestTable table = CATALOG.create("lagging.stillborn", "f float");
        for (long first = 0; first < 40; first += 10) {
            long dead = first;
            check(table);
            table.put(LOG, first, first + 10, id -> Map.of("f", id == dead || id == 39 ? -0.0f : 1.0f));
            Cut cut = table.cut();
            RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
            TableScan.of(cut.table()).rows(CATALOG.stores()).toList().stream()
                    .filter(row -> Long.valueOf(dead).equals(row.get(0)))
                    .forEach(row -> changes.kill(row.origin()));
            new Editor(table.context()).apply(changes::build);

            Map<String, String> properties = exporter.export(table.cut().table(), OptionalLong.of(oldestHeld))
                    .join()
                    .properties();
            assertThat(properties.containsKey("split-lookback")).isEqualTo(first == 30);
        }
    }

    private static TestTable movingIntoRows(String name) {
        TestTable table = CATALOG.create(name, "a int");
        Table first = table.cut().table();
        MovePolicy move = new MovePolicy(ROWS, TimeSpan.parse("2m"), TimeSpan.parse("30s"));
        table.context()
                .client()
                .submit(Commit.of(
                        "test", new SetMovePolicy(first.name(), first.schema().id(), LOG, move)))
                .join()
                .orThrow();
        return table;
    }

    private void correctAny(TestTable table, Random random) {
        Table cut = table.cut().table();
        List<Row> rows = read(
                cut,
                TableScan.of(cut).splits(CATALOG.stores(), cut.source(ROWS)).toList());
        if (!rows.isEmpty()) {
            Map<String, Object> key = Map.of(
                    "id", requireNonNull(rows.get(random.nextInt(rows.size())).get(0)));
            table.correct(
                    random.nextInt(3) == 0
                            ? Correction.deletion(key)
                            : Correction.update(key, Map.of("a", random.nextInt())));
        }
    }

    /** @param added the id of a row to add, if it is not negative */
    private void editAny(TestTable table, Random random, long added) {
        Cut cut = table.cut();
        RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
        TableScan.of(cut.table()).rows(CATALOG.stores()).toList().stream()
                .filter(row -> random.nextInt(30) == 0)
                .forEach(row -> changes.kill(row.origin()));
        if (added >= 0) {
            changes.add(Arrays.asList(Arrays.copyOf(
                    new Object[] {added}, cut.table().schema().columns().size())));
        }
        new Editor(table.context()).apply(changes::build);
    }

    /** Reads the snapshot as a stock engine would, and returns the paths of its data files. */
    private List<String> check(TestTable table) throws IOException {
        Table cut = table.cut().table();
        TableMetadata exported =
                exporter.export(cut, OptionalLong.of(oldestHeld)).join();
        List<Row> rows = new ArrayList<>();
        List<String> paths = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks = new BaseTable(
                        new StaticTableOperations(exported, new LocalDisk()), "front")
                .newScan()
                .planFiles()) {
            for (FileScanTask task : tasks) {
                DataFile file =
                        new DataFile(task.file().location(), task.file().recordCount(), task.length(), Map.of());
                List<Row> all = CATALOG.stores()
                        .files(cut, cut.source(FILES))
                        .batches(file, Projection.all(cut, cut.source(FILES)))
                        .rows()
                        .toList();
                PositionDeleteIndex dead = task.deletes().isEmpty()
                        ? PositionDeleteIndex.empty()
                        : vectorIn(task.deletes().get(0));
                IntStream.range(0, all.size())
                        .filter(row -> !dead.isDeleted(row))
                        .forEach(row -> rows.add(all.get(row)));
                paths.add(file.path());
            }
        }
        assertThat(exported.currentSnapshot().snapshotId()).isEqualTo(cut.changedAt());
        assertThat(texts(rows))
                .as("after %s", history)
                .isEqualTo(texts(TableScan.of(cut).rows(CATALOG.stores()).toList()));
        return paths;
    }

    private static PositionDeleteIndex vectorIn(DeleteFile file) throws IOException {
        int from = file.contentOffset().intValue();
        byte[] puffin = Files.readAllBytes(Path.of(file.location()));
        return PositionDeleteIndex.deserialize(
                Arrays.copyOfRange(
                        puffin, from, from + file.contentSizeInBytes().intValue()),
                file);
    }

    private static final class LocalDisk implements FileIO {
        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteFile(String path) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Map<String, String> properties() {
            return Map.of();
        }
    }

    private static List<Row> read(Table cut, List<Split> splits) {
        TableScan scan = TableScan.of(cut);
        return RowReader.concat(splits, split -> scan.read(CATALOG.stores(), split))
                .toList();
    }

    private static List<String> texts(List<Row> rows) {
        return rows.stream()
                .map(row -> row.origin() + " " + row.values())
                .sorted()
                .toList();
    }
}
