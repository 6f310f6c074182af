package io.fedcat.statements;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.engines.duckdb.CopyExpiry;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.stores.NewFiles;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.render.Renderer;
import io.fedcat.workers.turn.TableClient;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Counts what readers ask of an object store. Every file's origins span nearly all, so their bounds rule out none. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class LongHistoryIT {
    private static final String BUCKET = "counted://bucket";
    private static final int ROWS = 10;
    private static final StoreSettings SETTINGS =
            new StoreSettings(Map.of(BUCKET, Map.of("io-impl", CountingFileIO.class.getName())));

    private static final AtomicInteger TABLES = new AtomicInteger();

    @TempDir
    private static Path dir;

    private static LocalCluster cluster;
    private static FedcatClient client;

    private final TableName name = TableName.parse("port.loads_" + TABLES.incrementAndGet());
    private final Stores stores = new Stores(SETTINGS);
    private int originLane;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .retention(Duration.ofSeconds(2))
                .inMemory()
                .start();
        client = FedcatClient.connect(cluster.clientOptions());
    }

    @AfterAll
    static void stop() {
        try (LocalCluster nodes = cluster) {
            client.close();
        }
    }

    @BeforeEach
    void create() {
        CountingFileIO.FILES.clear();
        client.submit(Commit.of(
                        "ana",
                        new CreateTable(
                                name,
                                List.of(
                                        new ColumnSpec("id", ColumnType.parse("long"), false),
                                        new ColumnSpec("negated", ColumnType.parse("long"), false)),
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve(name.name()).toString(), 1),
                                        SourceSpec.files("files", BUCKET + "/" + name)))))
                .join()
                .orThrow();
    }

    @AfterEach
    void close() {
        stores.close();
    }

    @Test
    void aDeleteTellsEveryReaderWhereItsRowsWere() {
        writeHistory(100);
        delete(5);
        delete(505);
        assertColdReaderOpens(0, 2);

        // No folder has stored these, and the second dead file has taken in the first.
        delete(15);
        ingestAndMove(5000);
        fold();
        assertColdReaderOpens(0, 3);
        try (Stores cold = new Stores(SETTINGS)) {
            assertThat(requestsOf(() -> deadRows(cold))).noneMatch(path -> path.endsWith(".avro"));
            assertThat(dataFiles(requestsOf(() -> assertAnswer(cold, "count(id)", " WHERE id < 30", 28))))
                    .as("the statements have left copies of the other two files")
                    .hasSize(1);
        }
    }

    @Test
    void deathsThatNobodyPlacedAreSearchedOnlyUntilTheyAreFound() {
        writeHistory(100);
        new Editor(context(stores)).apply(() -> {
            RowChanges.Builder changes = new RowChanges.Builder(table(), new TableClient(context(stores)).version());
            changes.kill(new Origin(Edits.SOURCE, originLane, 502));
            return changes.build();
        });
        assertColdReaderOpens(8, 1);

        fold();
        assertColdReaderOpens(0, 1);

        CountingFileIO.FILES.forEach((path, bytes) -> {
            if (path.endsWith(".masks")) {
                bytes[bytes.length - 6] ^= 1;
            }
        });
        assertColdReaderOpens(8, 1);
    }

    @Test
    void aRowThatDiesInItsLogIsLookedForOnlyInNewFiles() {
        writeHistory(100);
        ingest(5000);
        delete(5003);
        assertColdReaderOpens(0, 0);

        move();
        assertColdReaderOpens(1, 1);
        fold();
        assertColdReaderOpens(0, 1);
    }

    @Test
    void aPurgeErasesTheMasksOfItsRows() {
        writeHistory(20);
        delete(5);
        fold();
        List<String> before = CountingFileIO.paths()
                .filter(path -> path.endsWith(".metadata.json.masks"))
                .toList();

        Purge purge = new Purge(context(stores));
        await().atMost(Duration.ofMinutes(2)).until(() -> purge.round().isComplete());

        assertThat(before).isNotEmpty();
        assertThat(CountingFileIO.paths()).doesNotContainAnyElementsOf(before);
        assertColdReaderOpens(0, 0);
    }

    @Test
    void theCopyOfAReplacedFileGoesAndTheOthersStay() {
        writeHistory(3);
        List<String> files = dataFiles(CountingFileIO.paths().toList());
        AtomicInteger looks = new AtomicInteger();
        CountDownLatch ended = new CountDownLatch(1);
        CopyExpiry expiry = new CopyExpiry(stores);
        expiry.note(table());
        assertAnswer(stores, "count(id)", "", 30);
        expiry.startOnce(() -> ended.getCount() > 0 ? Duration.ofSeconds(1) : Duration.ofDays(1), names -> {
            looks.incrementAndGet();
            return CutSource.newest(client).take(names);
        });
        try {
            await().atMost(Duration.ofMinutes(1)).until(() -> looks.get() > 1);
            delete(1);
            delete(2);
            fold();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> files.stream().filter(LongHistoryIT::hasCopy).count() < 3);
            int seen = looks.get();
            await().atMost(Duration.ofMinutes(1)).until(() -> looks.get() > seen + 1);
            assertThat(files).filteredOn(LongHistoryIT::hasCopy).hasSize(2);
        } finally {
            ended.countDown();
        }
    }

    @Test
    void aRecentCoverGivesTheRowsOfALaterCut() {
        writeHistory(1);
        ingest(100);
        new Renderer(context(stores), Duration.ZERO).drain();
        try (Stores reader = new Stores(SETTINGS)) {
            assertAnswer(reader, "count(id)", "", 20);
            ingest(200);
            delete(101);
            new Renderer(context(stores), Duration.ZERO).drain();
            assertAnswer(reader, "count(id)", "", 29);
            move();
            assertAnswer(reader, "count(id)", "", 29);
        }
    }

    @Test
    void aCountOfAThousandFilesOpensNoneAndAScanReadsAhead() {
        writeHistory(1000);
        delete(5);
        ingestAndMove(50_000);
        try (Stores cold = new Stores(SETTINGS)) {
            assertThat(dataFiles(requestsOf(() -> assertAnswer(cold, "count(*)", "", 10_009))))
                    .isEmpty();
            assertThat(requestsOf(() -> assertAnswer(cold, "count(*)", "", 10_009)))
                    .isEmpty();
            assertThat(new SqlEngine(cold, new SqlOptions(2, 512, 10))
                            .query("SELECT count(DISTINCT id) FROM " + name, CutSource.newest(client))
                            .toList())
                    .containsExactly(List.of(10_009L));
        }
    }

    @Test
    void aManifestIsNotReadAgainForAColumnThatRulesItOut() {
        writeHistory(3);
        assertAnswer(stores, "count(*)", " WHERE id > 20", 9);

        assertThat(requestsOf(() -> assertAnswer(stores, "count(*)", " WHERE negated > 0", 0)))
                .isEmpty();
        assertAnswer(stores, "count(*)", " WHERE negated < -20", 9);
    }

    @Test
    void aCountOfFewerFilesNoticesALostOne() {
        writeHistory(3);
        CountingFileIO.FILES.remove(dataFiles(CountingFileIO.paths().toList()).get(0));

        assertThatThrownBy(() -> assertAnswer(stores, "count(*)", "", 30)).isInstanceOf(MissingDataException.class);
    }

    @Test
    void aSmallTablesFirstQueryAsksForEachFileOnceAndItsNextForNone() {
        writeHistory(1);
        ingestAndMove(100);
        ingest(200);
        new Renderer(context(stores), Duration.ZERO).drain();
        try (Stores cold = new Stores(SETTINGS)) {
            assertThat(requestsOf(() -> assertAnswer(cold, "count(id)", "", 30)))
                    .anyMatch(path -> path.contains("/cache/files/"))
                    .doesNotHaveDuplicates();
            assertThat(requestsOf(() -> assertAnswer(cold, "count(id)", "", 30)))
                    .allMatch(path -> path.endsWith("/cache/indexes/"), "at most a refresh in the background");
        }
    }

    /** Each file has the next ten ids. */
    private void writeHistory(int count) {
        try (EditTurn turn = EditTurn.await(context(stores), table())) {
            StagedEdit staged = turn.begin();
            Projection columns = Projection.all(staged.table(), staged.table().source("files"));
            originLane = staged.originOf(0).lane();
            assertThat(turn.commit(
                            List.of(staged.adding(store -> {
                                NewFiles files = store.newFiles(turn.token(), columns, null);
                                return Optional.of(files.manifestOf(IntStream.range(0, count)
                                        .mapToObj(file -> {
                                            Batch.Builder rows = Batch.Builder.of(columns.types(), ROWS, 1 << 20);
                                            for (long row = 0; row < ROWS; row++) {
                                                rows.add(Row.of(
                                                        staged.originOf(row * count + file),
                                                        row,
                                                        (long) file * ROWS + row,
                                                        -((long) file * ROWS + row)));
                                            }
                                            turn.noteProgress();
                                            return files.write(new ArrayDeque<>(List.of(rows.build()))::poll);
                                        })
                                        .toList()));
                            })),
                            0,
                            "a history"))
                    .isEmpty();
        }
        fold();
    }

    private void assertColdReaderOpens(int mostFiles, long deadRows) {
        try (Stores cold = new Stores(SETTINGS)) {
            assertThat(dataFiles(requestsOf(() -> assertThat(deadRows(cold)).isEqualTo(deadRows))))
                    .hasSizeLessThanOrEqualTo(mostFiles);
        }
    }

    private long deadRows(Stores reader) {
        Table table = table();
        return reader.deadRows().masks(table, table.source("files")).values().stream()
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    private void assertAnswer(Stores reader, String value, String condition, long expected) {
        assertThat(new SqlEngine(reader)
                        .query("SELECT " + value + " FROM " + name + condition, CutSource.newest(client))
                        .toList())
                .containsExactly(List.of(expected));
    }

    /** Threads of an earlier test may still ask about its table. */
    private List<String> requestsOf(Runnable work) {
        return CountingFileIO.requestsOf(work).stream()
                .filter(path -> path.startsWith(BUCKET + "/" + name + "/"))
                .toList();
    }

    private static boolean hasCopy(String path) {
        String end = path.substring(path.length() - 48).replace('/', '_');
        return Stream.of(requireNonNull(new File(System.getProperty("java.io.tmpdir"))
                        .listFiles((parent, name) -> name.startsWith("fedcat-copies-"))))
                .flatMap(copies -> Stream.ofNullable(copies.listFiles()).flatMap(Stream::of))
                .flatMap(ofTable -> Stream.ofNullable(ofTable.list()).flatMap(Stream::of))
                .anyMatch(name -> name.endsWith(end));
    }

    private static List<String> dataFiles(List<String> requests) {
        return requests.stream()
                .filter(path -> path.contains("/data/"))
                .distinct()
                .toList();
    }

    /** Each in a process of its own. */
    private void delete(long id) {
        try (Stores own = new Stores(SETTINGS)) {
            assertThat(new Statements(client, own, "ana")
                            .execute("DELETE FROM " + name + " WHERE id = " + id)
                            .rows())
                    .isOne();
        }
    }

    /** No file is small, so none is compacted. */
    private void fold() {
        try (Stores own = new Stores(SETTINGS)) {
            new Folder(context(own), "files", Duration.ZERO, 1).drain();
        }
    }

    private void ingest(long first) {
        new Ingester(context(stores), "log")
                .write(LongStream.range(first, first + ROWS)
                        .mapToObj(id -> Map.<String, Object>of("id", id))
                        .toList());
    }

    private void move() {
        new Mover(context(stores), Route.of("log", "files").every(Duration.ZERO)).drain();
    }

    private void ingestAndMove(long first) {
        ingest(first);
        move();
    }

    private Table table() {
        return new TableClient(context(stores)).table();
    }

    private WorkerContext context(Stores own) {
        return WorkerContext.of(client, own, name, "worker").withListener(event -> {});
    }
}
