package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.stores.disk.Disk;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.recovery.TableRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store has lost rows that the cache still has. */
class LastCopiesIT extends OnOwnCatalog {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSalvageKeepsTheCachedRowsThatARowStoreLost(boolean cacheIsBehind) throws IOException {
        shipments.ingest(ROWS, 10);
        reopenStores();
        Path standby = Volumes.copy(dir.resolve(ROWS), dir.resolve("standby"));
        shipments.ingest(ROWS, 1000);
        shipments.correct(Shipments.setStatus(3, "corrected"));
        shipments.stores().cache(shipments.table()).render(shipments.table());
        if (cacheIsBehind) {
            shipments.ingest(ROWS, 10);
            shipments.expectLost(1010, 1020);
        }
        reopenStores();
        Disk.deleteTree(dir.resolve(ROWS));
        Volumes.copy(standby, dir.resolve(ROWS));

        Exported exported = salvageAndExportWithoutTheCache();

        assertThat(exported.counts().missing()).isEqualTo(1000);
        assertThat(exported.rows("other")).extracting(row -> row.get("status")).containsExactly("corrected");
        assertThatThrownBy(() -> Exported.recovery(shipments).discard(TableRecovery.GiveUp.NOTHING))
                .hasMessageContaining("--give-up 1001");
        exported.ingestInto(LOG);
        shipments.correct(Shipments.setStatus(3, "corrected"));
        shipments.assertExact();
        Exported.recovery(shipments).discard(TableRecovery.GiveUp.allOf(export().counts()));
        assertThat(Exported.recovery(shipments).kept().what()).isEmpty();
        assertThat(Volumes.filesIn(dir, "/rescued/")).isEmpty();
    }

    @Test
    void aSalvageKeepsTheCachedRecordsThatALogLost() throws IOException {
        shipments.produce(1000);
        shipments.ingest(LOG, 1);
        backUp();
        shipments.client().submit(new ReleaseBackup()).join().orThrow();
        Path whole = Volumes.copy(dir.resolve(LOG), dir.resolve("whole"));
        Path files = dir.resolve(FILES);
        for (int round = 0; round < 3; round++) {
            shipments.produce(1);
            shipments.handOff(1);
            awaitHorizon();
            shipments.collect();
        }
        restore();
        Disk.deleteTree(files);
        Path trimmed = Files.move(dir.resolve(LOG), dir.resolve("trimmed"));
        Files.move(whole, dir.resolve(LOG));
        Exported.recovery(shipments).accept();
        shipments.stores().cache(shipments.table()).render(shipments.table());
        reopenStores();
        Disk.deleteTree(dir.resolve(LOG));
        Files.move(trimmed, dir.resolve(LOG));

        assertThat(salvageAndExportWithoutTheCache().counts().missing()
                        + shipments.scan(shipments.table()).size())
                .isEqualTo(1001);
    }

    private Exported salvageAndExportWithoutTheCache() throws IOException {
        Exported.recovery(shipments).salvage(null).run(true);
        for (Path cached : Volumes.filesIn(dir, "/cache/")) {
            Files.delete(cached);
        }
        return export();
    }

    private void reopenStores() {
        shipments.stores().close();
    }
}
