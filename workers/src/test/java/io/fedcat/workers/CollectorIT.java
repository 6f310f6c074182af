package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.ingest.ResumableIngest.Options;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.pool.PoolOptions;
import io.fedcat.workers.pool.WorkerPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a cluster of its own, whose horizon follows within seconds. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class CollectorIT {
    @TempDir
    private Path dir;

    private LocalCluster cluster;
    private Shipments shipments;
    private final List<String> collected = new ArrayList<>();

    @BeforeEach
    void start() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .retention(Duration.ofSeconds(1))
                .start();
        shipments = new Shipments(cluster, dir);
    }

    @AfterEach
    void stop() {
        try (LocalCluster nodes = cluster) {
            shipments.close();
        }
    }

    @Test
    void anIngestsBatchIsSettledBeforeItsRecordsAreTrimmed() {
        List<List<Map<String, Object>>> input = List.of(shipments.expectNew(20));
        Steps dying = new Steps().once(Step.PUBLISHED, event -> {
            throw new IllegalStateException("died");
        });
        ResumableIngest first = new ResumableIngest(shipments.context("ingest", dying), LOG, Options.NONE);
        assertThatThrownBy(() -> first.run(input.iterator(), 0, done -> {}, () -> true))
                .hasMessage("died");
        shipments.move(LOG, FILES);
        Table moved = shipments.table();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= moved.changedAt());
        assertThat(shipments.collect()).as("while its run may be alive").doesNotContain(LOG);

        // As a collector does, once the note is old enough.
        IngestNotes.read(shipments.context("collector"))
                .settleBeforeTrim(
                        moved, moved.source(LOG), moved.source(LOG).lanes().start(), Duration.ZERO);
        assertThat(shipments.collect()).contains(LOG);

        ResumableIngest repeat = new ResumableIngest(shipments.context("ingest"), LOG, Options.NONE);
        repeat.run(input.iterator(), 0, done -> {}, () -> true);
        assertThat(repeat.rowsFound()).isEqualTo(20);
        shipments.assertExact();
    }

    @Test
    void aPinnedCutScansTheSameAfterEveryKindOfWorkWithTheCatalogDown() {
        fillEveryStore();
        shipments.fold();
        fillEveryStore();
        shipments.correct(setStatus(1300, "before the pin"));
        Table pinned = shipments.pin("job");
        Map<Long, Map<String, Object>> before = shipments.scan(pinned);

        shipments.correct(setStatus(1300, "after the pin"));
        shipments.correct(Correction.deletion(Map.of("id", 1301L)));
        shipments.alter(new SchemaEdit.Drop("weight"));
        shipments.expectNoValuesOf("weight");
        shipments.moveEverythingToFiles();
        shipments.assertExact();
        // Were it not for the pin, the horizon would pass all of this while the collector waits here.
        long until = shipments.client().clock().join().clockMs() + 4000;
        collectUntil(
                () -> assertThat(shipments.client().clock().join().clockMs()).isGreaterThan(until));
        cluster.nodes().forEach(LocalNode::kill);

        assertThat(collected).contains(FILES);
        assertThat(shipments.scan(pinned)).hasSize(1800).isEqualTo(before);
    }

    @Test
    void spaceIsFreedOnceTheHorizonPassesAndAnOlderCutThenFails() {
        shipments.ingest(LOG, 100_000);
        shipments.move(LOG, ROWS);
        Table old = shipments.table();
        long logBytes = bytesIn(LOG);
        long rowBytes = bytesIn(ROWS);
        long orphanToken = abandonACopy();
        assertThat(filesOf(orphanToken)).isNotEmpty();
        shipments.move(ROWS, FILES);
        shipments.fold();

        collectUntil(() -> {
            assertThat(bytesIn(LOG)).as("the log").isLessThan(logBytes / 20);
            assertThat(bytesIn(ROWS)).as("the row store").isLessThan(rowBytes / 20);
            assertThat(filesOf(orphanToken)).as("orphans").isEmpty();
            assertThat(parquetFiles()).as("files after compaction").isOne();
        });

        shipments.assertExact();
        assertThatThrownBy(() -> shipments.scan(old)).isInstanceOf(MissingDataException.class);
    }

    @Test
    void aCopyThatMayYetBeCommittedIsNoOrphan() {
        shipments.ingest(LOG, 100);
        Steps steps = new Steps().once(Step.COPIED, copied -> shipments.collect());

        await().atMost(Shipments.PATIENCE)
                .until(new Mover(shipments.context("mover", steps), route(LOG, FILES))::round);

        shipments.assertExact();
    }

    @Test
    void aDroppedColumnsValuesLeaveTheRowStore() {
        List<Map<String, Object>> bulky = LongStream.range(0, 1000)
                .mapToObj(id -> Map.<String, Object>of("id", id, "status", "x".repeat(10_000)))
                .toList();
        new Ingester(shipments.context("ingest"), ROWS).write(bulky);
        bulky.forEach(shipments::expect);

        shipments.alter(new SchemaEdit.Drop("status"));
        collectUntil(() -> assertThat(bytesIn(ROWS)).isLessThan(1_000_000));

        shipments.expectNoValuesOf("status");
        shipments.assertExact();
    }

    @Test
    void aPoolThatNeverRanADroppedTableFreesIt() {
        fillEveryStore();
        shipments.drop();

        try (WorkerPool unused = WorkerPool.start(shipments.client(), StoreSettings.NONE, PoolOptions.of("late"))) {
            await().atMost(Shipments.PATIENCE)
                    .untilAsserted(() -> assertThat(departed()).hasSize(3).allMatch(Retention.Departed::freed));
        }

        assertThat(parquetFiles()).isZero();
        assertThat(filesIn(ROWS)).noneMatch(file -> file.toString().endsWith(".db"));
        assertThat(filesIn(LOG)).noneMatch(file -> file.getFileName().toString().startsWith("hold-"));
    }

    @Test
    void aStoreThatWasFreedMayBeRetired() throws IOException {
        shipments.ingest(ROWS, 10);
        shipments.move(ROWS, FILES);
        Path store = Path.of(shipments.table().source(ROWS).location());
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), ROWS));
        collectUntil(() -> assertThat(departed()).hasSize(1).allMatch(Retention.Departed::freed));

        Directories.delete(store);
        Files.writeString(store, "no longer a store");
        Steps steps = new Steps();
        new Collector(shipments.context("collector", steps), Collector.DEFAULT_EVERY).round();

        assertThat(steps.of(Step.FAILED)).isEmpty();
    }

    private List<Retention.Departed> departed() {
        return shipments.client().retention(shipments.name()).join().departed();
    }

    /** Adds 300 rows to each of the files, the row store and the log, in that order. */
    private void fillEveryStore() {
        for (int i = 0; i < 6; i++) {
            shipments.handOff(50);
        }
        shipments.ingest(ROWS, 300);
        shipments.ingest(LOG, 300);
    }

    /** Returns the token of a mover whose claim ended between its copy and its commit. */
    private long abandonACopy() {
        Steps steps = new Steps()
                .once(
                        Step.COPIED,
                        copied -> shipments
                                .client()
                                .submit(new ReleaseClaim(copied.token()))
                                .join());
        new Mover(shipments.context("stale", steps), route(ROWS, FILES)).round();
        return steps.of(Step.REFUSED).get(0).token();
    }

    private void collectUntil(Runnable assertions) {
        await().atMost(Shipments.PATIENCE).untilAsserted(() -> {
            collected.addAll(shipments.collect());
            assertions.run();
        });
    }

    private long bytesIn(String source) {
        return filesIn(source).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** Not the cache's, which stay for minutes longer. */
    private long parquetFiles() {
        return filesIn(FILES).stream()
                .filter(file -> !file.toString().contains("/cache/files/"))
                .filter(file -> file.toString().endsWith(".parquet"))
                .count();
    }

    private List<Path> filesOf(long token) {
        return filesIn(FILES).stream()
                .filter(file -> FileToken.of(file.toString()).orElse(0) == token)
                .toList();
    }

    private List<Path> filesIn(String source) {
        try (Stream<Path> paths = Files.walk(dir.resolve(source))) {
            return paths.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
