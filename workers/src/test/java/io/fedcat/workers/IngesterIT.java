package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Proxy;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngesterIT extends OnOneTable {
    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void rowsGoByTheColumnsPresentNames(String source) {
        shipments.alter(new SchemaEdit.Rename("status", "state"));

        new Ingester(shipments.context("ingest"), source).write(List.of(Map.of("ID", "7", "state", "at sea")));

        shipments.expect(Map.of("id", 7L, "state", "at sea"));
        shipments.assertExact();
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aBatchWithABadRowWritesNothing(String source) {
        Ingester ingester = new Ingester(shipments.context("ingest"), source);
        ingester.write(shipments.expectNew(5));

        assertThatThrownBy(() -> ingester.write(List.of(Map.of("id", 100), Map.of("id", 101, "colour", "red"))))
                .hasMessageContainingAll("in row 7", "'colour'");
        assertThatThrownBy(() -> ingester.write(List.of(Map.of("status", "no key"))))
                .hasMessageContaining("the key 'id'");

        ingester.write(shipments.expectNew(20));
        shipments.assertExact();
    }

    @Test
    void aLogThatFailsInOneLaneIsSaidToHoldPartOfTheBatch() throws IOException {
        // The lane reads as empty, so the check before the first append passes, but it cannot be written.
        Files.createSymbolicLink(Files.createDirectories(dir.resolve(LOG)).resolve("lane-1"), dir.resolve("nowhere"));

        assertThatThrownBy(() -> new Ingester(shipments.context("ingest"), LOG).write(shipments.expectNew(50)))
                .hasMessageContaining("some of the rows 1 to 50 may be in 'log'");
    }

    /** New rows are the one write that would be doubled by staging it again. */
    @Test
    @Tag(LocalCluster.REAL_NODES)
    void aCommitWhoseReplyIsLostIsSentAgainUnderItsId() {
        try (Proxy proxy = Proxy.to(shipments.cluster().leader().url());
                FedcatClient client = FedcatClient.connect(
                        ClientOptions.of(List.of(proxy.url())).withoutDiscovery())) {
            Steps steps = new Steps()
                    .once(Step.STAGED, staged -> proxy.replies().drop())
                    .once(Step.UNKNOWN, unknown -> proxy.heal());
            WorkerContext context = WorkerContext.of(client, shipments.stores(), shipments.name(), "ingest");

            new Ingester(context.withListener(steps), ROWS).write(shipments.expectNew(50));

            assertThat(steps.of(Step.UNKNOWN)).isNotEmpty();
            assertThat(steps.of(Step.STAGED)).hasSize(1);
            shipments.assertExact();
        }
    }

    @Test
    void aClaimThatIsNeverReleasedIsReportedAndNotTakenOver() {
        Ingester ingester = new Ingester(shipments.context("ingest").withPatience(Duration.ofMillis(200)), ROWS);
        try (Turn other = Turn.await(shipments.context("nightly-job"), ROWS, ClaimKind.WRITE, LaneSet.NONE)) {
            assertThatThrownBy(() -> ingester.write(List.of(Map.of("id", 1))))
                    .hasMessageContainingAll("claim_held", "nightly-job");
        }
    }

    @Test
    void rowsThatReachTheLogButCannotBePublishedAreNotToBeSentAgain() {
        Ingester ingester = new Ingester(shipments.context("ingest").withPatience(Duration.ofMillis(200)), LOG);
        try (Turn idle = Turn.await(shipments.context("idle"), LOG, ClaimKind.WRITE, LaneSet.NONE)) {
            assertThatThrownBy(() -> ingester.write(shipments.expectNew(5)))
                    .hasMessageContaining("do not ingest them again");
        }

        assertThat(ingester.ingested()).isEqualTo(5);
        shipments.ingest(LOG, 1);
        shipments.assertExact();
    }
}
