package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.table.LaneVector;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.Shipments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row store is salvaged whose lanes other catalogs have written. Each test has restores of its own. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the first method the rest.
class RestoredLanesIT {
    @TempDir
    private Path dir;

    private LocalCluster cluster;
    private Shipments shipments;
    private int clusters;

    @BeforeEach
    void start() {
        cluster = nextCluster().start();
        shipments = new Shipments(cluster, dir);
    }

    @AfterEach
    void stop() {
        shipments.close();
        cluster.close();
    }

    @Test
    void aCopyThatWentOnWithALostCatalogGoesBackToTheBackup() throws IOException {
        shipments.ingest(ROWS, 10);
        Map<Long, Map<String, Object>> backedUp = shipments.scan(shipments.table());
        backUp("first");
        shipments.correct(setStatus(1, "lost"));
        shipments.correct(Correction.deletion(Map.of("id", 2L)));
        addTwoLanes();
        shipments.ingest(ROWS, 20);
        copyTheRowStore();
        restore("first");
        addTwoLanes();
        shipments.ingest(ROWS, 20);
        // The first restore must be remembered through a second.
        backUp("second");
        restore("second");

        putTheCopyBack();
        salvageLanes();

        assertThat(shipments.scan(shipments.table())).isEqualTo(backedUp);
        shipments.ingest(ROWS, 8);
        assertThat(shipments.scan(shipments.table())).hasSize(18);
    }

    @Test
    void aCopyFromWhichTheLostCatalogCollectedTheBackupsRevisionShowsNoneOfItsLaterRows() throws IOException {
        shipments.ingest(ROWS, 10);
        backUp("backup");
        shipments.ingest(ROWS, 10);
        collect();
        copyTheRowStore();
        restore("backup");
        salvage();
        shipments.ingest(ROWS, 10);

        putTheCopyBack();
        salvageLanes();

        shipments.expectLost(20, 30);
        shipments.assertExact();
    }

    @Test
    void anOlderBackupIsSalvagedAgainAfterANewerOneHasLeftAHoleInItsLanes() throws IOException {
        sendToTheRowStore();
        backUp("older");
        sendToTheRowStore();
        shipments.move(ROWS, FILES);
        sendToTheRowStore();
        backUp("newer");
        shipments.fold();
        collect();
        restore("older");
        salvage();
        restore("newer");
        salvage();
        restore("older");

        salvage();

        shipments.assertExact();
        shipments.ingest(ROWS, 8);
        shipments.assertExact();
    }

    private void sendToTheRowStore() {
        shipments.ingest(LOG, 10);
        shipments.move(LOG, ROWS);
    }

    private void addTwoLanes() {
        shipments.commit(
                new AddLanes(shipments.name(), shipments.table().schema().id(), ROWS, 2, LaneVector.zeros(2)));
    }

    private void salvage() {
        Exported.afterSalvage(shipments, dir).ingestInto(LOG);
    }

    private void salvageLanes() {
        Salvager lanes = new Salvager(shipments.context("operator"), ROWS);
        lanes.findBrokenLanes().keySet().forEach(lane -> lanes.salvage(lane, false));
    }

    private void backUp(String name) throws IOException {
        Files.write(dir.resolve(name), shipments.client().cluster().backup().join());
    }

    private void restore(String backup) {
        stop();
        cluster = nextCluster().restoring(dir.resolve(backup)).start();
        shipments = new Shipments(cluster, shipments);
        assertThat(Quarantine.of(shipments.client()).orElseThrow().accept(shipments.name()))
                .isEmpty();
    }

    private ClusterBuilder nextCluster() {
        return LocalCluster.in(dir.resolve("cluster-" + clusters++))
                .nodes(1)
                .inMemory()
                .retention(Duration.ofSeconds(1));
    }

    private void collect() {
        long version = shipments.table().changedAt();
        await().atMost(Shipments.PATIENCE)
                .until(() -> shipments.client().clock().join().horizon() >= version);
        shipments.collect();
    }

    private void copyTheRowStore() throws IOException {
        shipments.stores().close();
        Path rows = dir.resolve(ROWS);
        try (Stream<Path> paths = Files.walk(rows)) {
            for (Path path : paths.toList()) {
                Files.copy(path, dir.resolve("copy").resolve(rows.relativize(path)));
            }
        }
    }

    private void putTheCopyBack() throws IOException {
        shipments.stores().close();
        Disk.deleteTree(dir.resolve(ROWS));
        Files.move(dir.resolve("copy"), dir.resolve(ROWS));
    }
}
