package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.FencedException;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.table.Table;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.fixture.WorkerProcess;
import io.fedcat.workers.move.Mover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers in processes of their own are sent SIGSTOP, outstay their claims, and wake up after their successors. */
@Tag(LocalCluster.REAL_NODES)
class FrozenWorkerIT extends OnOneTable {
    @ParameterizedTest(name = "{0} to {1}")
    @CsvSource({"log, files", "log, rows", "rows, files"})
    void aMoversLateCommitIsRefusedAndItGoesBackToWork(String from, String to) throws IOException {
        shipments.ingest(from, 300);
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, Step.COPIED, "mover", from, to)) {
            victim.await(Step.COPIED);
            victim.freeze();
            shipments.ingest(from, 50);
            shipments.move(from, to);

            victim.thaw();
            victim.goOn();

            assertThat(victim.await(Step.SAVED, Step.REFUSED)).isEqualTo("REFUSED claim_ended");
            shipments.assertExact();
            shipments.ingest(from, 50);
            eventually(() -> shipments.positionsIn(from) == 0);
            shipments.assertExact();
        }
    }

    /** Its successor stages on the same committed revision, and gets a later file that it must not overwrite. */
    @ParameterizedTest
    @EnumSource(names = {"CLAIMED", "STAGED"})
    void aFencedCorrectorsRowsNeverShow(Step step) throws IOException {
        shipments.ingest(ROWS, 20);
        Path inbox = Files.createDirectory(dir.resolve("inbox"));
        Files.writeString(inbox.resolve("1.jsonl"), """
                {"key": {"id": 1}, "set": {"status": "stale"}}
                {"key": {"id": 2}, "delete": true}
                """);
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, step, "corrector", inbox.toString())) {
            victim.await(step);
            victim.freeze();
            shipments.assertExact();
            Files.delete(inbox.resolve("1.jsonl"));
            LongStream.range(3, 20).forEach(id -> shipments.correct(setStatus(id, "fresh")));
            shipments.assertExact();

            victim.thaw();
            victim.goOn();

            Correction next = setStatus(3, "after the thaw");
            Files.move(Files.write(dir.resolve("draft"), Json.write(next)), inbox.resolve("2.jsonl"));
            eventually(() -> Files.exists(inbox.resolve("done/2.jsonl")));
            shipments.expectApplied(next);
            shipments.assertExact();
        }
    }

    /** Its snapshot would lack the rows that its successor folded, and the collector has deleted its files. */
    @Test
    void aFoldersLateSnapshotIsRefusedAndItGoesBackToWork() throws IOException {
        shipments.handOff(100);
        Table earlier = shipments.table();
        Map<Long, Map<String, Object>> earlierRows = shipments.scan(earlier);
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, Step.STAGED, "folder")) {
            victim.await(Step.STAGED);
            victim.freeze();
            shipments.handOff(50);
            shipments.fold();
            shipments.collect();

            victim.thaw();
            victim.goOn();

            assertThat(victim.await(Step.SAVED, Step.REFUSED)).isEqualTo("REFUSED claim_ended");
            shipments.assertExact();
            shipments.handOff(50);
            eventually(() -> shipments.table().source(FILES).files().manifests().isEmpty());
            shipments.assertExact();
            assertThat(shipments.scan(earlier)).isEqualTo(earlierRows);
        }
    }

    @Test
    void aPublishersLateCommitIsRefusedAndItGoesBackToWork() throws IOException {
        shipments.produce(100);
        try (WorkerProcess victim = new WorkerProcess(shipments, dir, Step.STAGED, "publisher")) {
            victim.await(Step.STAGED);
            victim.freeze();
            shipments.ingest(LOG, 50);
            Table earlier = shipments.table();
            Map<Long, Map<String, Object>> earlierRows = shipments.scan(earlier);
            shipments.move(LOG, FILES);

            victim.thaw();
            victim.goOn();

            assertThat(victim.await(Step.PUBLISHED, Step.REFUSED)).isEqualTo("REFUSED claim_ended");
            shipments.assertExact();
            shipments.produce(50);
            eventually(() -> shipments.positionsIn(LOG) == 50);
            shipments.assertExact();
            assertThat(shipments.scan(earlier)).hasSize(150).isEqualTo(earlierRows);
        }
    }

    @Test
    void aMoverThatStagesLateErasesNothingOfItsSuccessors() {
        shipments.ingest(LOG, 100);
        Steps steps = new Steps();
        steps.once(
                Step.COPYING,
                copying -> steps.once(Step.CLAIMED, writeClaim -> {
                    shipments
                            .client()
                            .submit(new ReleaseClaim(writeClaim.token()))
                            .join()
                            .orThrow();
                    shipments.ingest(ROWS, 30);
                }));

        assertThatThrownBy(new Mover(shipments.context("stale", steps), route(LOG, ROWS))::round)
                .isInstanceOf(FencedException.class);

        shipments.assertExact();
    }
}
