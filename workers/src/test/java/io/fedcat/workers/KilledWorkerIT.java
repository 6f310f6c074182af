package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.LocalCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Inbox;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.WorkerProcess;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers in processes of their own are sent SIGKILL at a step. Every row shows once, before and after the takeover. */
@Tag(LocalCluster.REAL_NODES)
class KilledWorkerIT extends OnOneTable {
    @ParameterizedTest(name = "{0} to {1}, at {2}")
    @CsvSource({
        "log, files, CLAIMED",
        "log, files, COPYING",
        "log, files, COPIED",
        "log, files, SAVED",
        "log, rows, CLAIMED",
        "log, rows, COPYING",
        "log, rows, COPIED",
        "log, rows, SAVED",
        "rows, files, CLAIMED",
        "rows, files, SEALED",
        "rows, files, COPYING",
        "rows, files, COPIED",
        "rows, files, SAVED"
    })
    void aMoverLosesAndDoublesNothing(String from, String to, Step step) {
        shipments.ingest(from, 300);

        killAt(step, "mover", from, to);

        assertThat(shipments.positionsIn(from)).isEqualTo(step == Step.SAVED ? 0 : 300);
        shipments.assertExact();
        shipments.ingest(from, 50);
        shipments.move(from, to);
        shipments.assertExact();
    }

    @Test
    void aMoversSealEndsWithItsClaim() {
        shipments.ingest(ROWS, 300);

        killAt(Step.SEALED, "mover", ROWS, FILES);

        assertThat(shipments.correct(setStatus(7, "lost"))).isTrue();
        shipments.move(ROWS, FILES);
        shipments.assertExact();
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGED", "SAVED"})
    void aCorrectorsFileIsAppliedByItsSuccessor(Step step) throws IOException {
        shipments.ingest(ROWS, 20);
        Path inbox = Files.createDirectory(dir.resolve("inbox"));
        Correction correction = setStatus(7, "lost");
        Files.write(inbox.resolve("1.jsonl"), Json.write(correction));

        killAt(step, "corrector", inbox.toString());
        new Inbox(shipments.context("successor"), ROWS, inbox).drain();

        shipments.expectApplied(correction);
        shipments.assertExact();
        assertThat(inbox.resolve("done/1.jsonl")).exists();
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGED", "SAVED"})
    void aFoldersWorkIsFinishedByItsSuccessor(Step step) {
        for (int i = 0; i < 6; i++) {
            shipments.handOff(50);
        }
        Table earlier = shipments.table();
        Map<Long, Map<String, Object>> earlierRows = shipments.scan(earlier);

        killAt(step, "folder");

        shipments.assertExact();
        shipments.handOff(50);
        shipments.fold();
        shipments.collect();
        shipments.assertExact();
        assertThat(shipments.scan(earlier)).isEqualTo(earlierRows);
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGED", "PUBLISHED"})
    void aPublishersRecordsArePublishedOnce(Step step) {
        shipments.produce(100);

        killAt(step, "publisher");

        Table earlier = shipments.table();
        shipments.produce(50);
        Publisher standby = new Publisher(shipments.context("standby"), LOG, Duration.ofMillis(20));
        try (Running running = standby.start()) {
            eventually(() -> shipments.positionsIn(LOG) == 150);
        }
        shipments.assertExact();
        assertThat(shipments.scan(earlier)).hasSize(step == Step.PUBLISHED ? 100 : 0);
    }

    @Test
    void ingestPublishesForItselfOnceThePublisherIsDead() {
        killAt(Step.CLAIMED, "publisher");

        shipments.ingest(LOG, 100);

        shipments.assertExact();
    }

    private void killAt(Step step, String... job) {
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, step, job)) {
            victim.await(step);
        }
    }
}
