package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.PATIENCE;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.WorkerProcess;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A collector in a process of its own is frozen or killed while every store has something to free. No claim fences a
 * collector, so one that wakes up really acts on its old retention. Pins hold a whole catalog, so each test has its own.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class StoppedCollectorIT {
    @TempDir
    private Path dir;

    private LocalCluster cluster;
    private Shipments shipments;
    private List<Map<String, Object>> logged;
    private final Map<Table, Map<Long, Map<String, Object>>> pinned = new HashMap<>();

    @BeforeEach
    void leaveGarbageInEveryStore() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .retention(Duration.ofSeconds(1))
                .start();
        shipments = new Shipments(cluster, dir);
        logged = shipments.expectNew(100);
        new Ingester(shipments.context("ingest"), LOG).write(logged);
        shipments.moveEverythingToFiles();
        shipments.ingest(ROWS, 100);
        long version = pin().changedAt();
        await().atMost(PATIENCE).until(() -> shipments.client().clock().join().horizon() >= version);
    }

    @AfterEach
    void stop() {
        try (LocalCluster nodes = cluster) {
            shipments.close();
        }
    }

    @Test
    void oneThatIsKilledBetweenStoresLeavesTheRestToItsSuccessor() {
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, Step.COLLECTED, "collector")) {
            victim.await(Step.COLLECTED);
        }
        assertEveryCutIsExact();

        assertThat(shipments.collect()).contains(LOG).doesNotContain(FILES);
        assertEveryCutIsExact();
    }

    @ParameterizedTest
    @EnumSource(names = {"SURVEYED", "COLLECTING"})
    void anOldRetentionSparesLaterFilesRevisionsAndColumns(Step step) throws IOException {
        whileFrozenAt(step, () -> {
            shipments.correct(setStatus(150, "corrected"));
            shipments.ingest(LOG, 100);
            pin();
            shipments.moveEverythingToFiles();
            assertThat(shipments.collect()).contains(FILES);
            addAColumnAndUseIt();
        });
    }

    /** The new table reads the same log from position 0, which the old retention lets go. */
    @ParameterizedTest
    @EnumSource(names = {"SURVEYED", "COLLECTING"})
    void anOldRetentionSparesTheNextTableOfItsName(Step step) throws IOException {
        whileFrozenAt(step, () -> {
            shipments.createAgain();
            logged.forEach(shipments::expect);
            // With no new records, so that whole segments lie below the old start.
            try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
                publisher.round();
            }
            shipments.ingest(ROWS, 100);
            pin();
            shipments.moveEverythingToFiles();
            addAColumnAndUseIt();
            shipments.collect();
        });
    }

    /** Its publisher comes too late for its hold to be seen, so it must show none of what was let go. */
    @Test
    void aTableThatJoinsTheLogAfterACollectorHasDecidedPublishesNothing() {
        assertThat(shipments.collect()).contains(LOG);
        shipments.createAgain();

        try (Publisher publisher = new Publisher(shipments.context("publisher"), LOG, Duration.ZERO)) {
            assertThatExceptionOfType(MissingDataException.class)
                    .isThrownBy(publisher::round)
                    .withMessageContaining("attach it with a later start");
        }
        assertEveryCutIsExact();
    }

    @Test
    void aDroppedTablesStoresAreFreedOnceNoCutOfItIsPinned() throws IOException {
        shipments.drop();
        assertThat(shipments.collect()).isEmpty();
        pinned.forEach((table, rows) -> assertThat(shipments.scan(table)).isEqualTo(rows));

        shipments.client().submit(new ReleasePin("pin0")).join().orThrow();
        await().atMost(PATIENCE).until(() -> shipments.collect().containsAll(List.of(ROWS, FILES)));

        for (String source : List.of(ROWS, FILES)) {
            try (Stream<Path> left = Files.walk(dir.resolve(source))) {
                assertThat(left.filter(Files::isRegularFile)).isEmpty();
            }
        }
        try (Stream<Path> notes = Files.list(dir.resolve(LOG).resolve("holds"))) {
            assertThat(notes.map(note -> note.getFileName().toString().replaceFirst("-[-0-9a-f]{36}.json", "")))
                    .as("the permit and the watermark are the log's, and serve its next table")
                    .containsExactlyInAnyOrder(
                            "takeover-question", "takeover-permit", "places-watermark-blank", "places-watermark-file");
        }
    }

    @Test
    void aLogThatWasAttachedTwiceIsStillHeldAfterOneOfThemHasDeparted() {
        shipments.client().submit(new ReleasePin("pin0")).join().orThrow();
        String otherSpelling = dir.resolve(LOG) + "/";
        int lanes = shipments.table().source(LOG).lanes().count();
        shipments.commit(new AttachSource(
                shipments.name(),
                shipments.table().schema().id(),
                SourceSpec.log("twin", otherSpelling, lanes)
                        .startingAt(shipments.table().source(LOG).lanes().start())));
        shipments.collect();
        shipments.commit(
                new DetachSource(shipments.name(), shipments.table().schema().id(), "twin"));
        long detached = shipments.table().changedAt();
        await().atMost(PATIENCE).until(() -> shipments.client().clock().join().horizon() >= detached);

        shipments.collect();

        assertThat(dir.resolve(LOG).resolve("holds"))
                .isDirectoryContaining(note -> note.getFileName().toString().startsWith("hold-"));
    }

    private void whileFrozenAt(Step step, Runnable work) throws IOException {
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, step, "collector")) {
            victim.await(step);
            victim.freeze();
            work.run();
            pin();
            assertEveryCutIsExact();

            victim.thaw();
            victim.goOn();

            // Its next round begins once it is done with the old retention.
            assertThat(victim.await(Step.SURVEYED, Step.FAILED)).isEqualTo("SURVEYED");
            assertEveryCutIsExact();
        }
    }

    private void addAColumnAndUseIt() {
        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
        Map<String, Object> row = Map.of("id", -1L, "port", "Santos");
        new Ingester(shipments.context("ingest"), ROWS).write(List.of(row));
        shipments.expect(row);
    }

    private Table pin() {
        Table table = shipments.pin("pin" + pinned.size());
        pinned.put(table, shipments.scan(table));
        return table;
    }

    private void assertEveryCutIsExact() {
        shipments.assertExact();
        pinned.forEach((table, rows) -> assertThat(shipments.scan(table)).isEqualTo(rows));
    }
}
