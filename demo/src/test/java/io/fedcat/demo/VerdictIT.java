package io.fedcat.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.demo.check.Checker;
import io.fedcat.demo.screen.Progress;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Producer;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.Turn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The demo's check, from the log through SQL to the verdict, with a mover that lies. */
@Timeout(120)
class VerdictIT {
    @Test
    void aHandOffThatDropsARowFailsTheDemo(@TempDir Path dir) {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("catalog"))
                        .nodes(1)
                        .inMemory()
                        .start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            client.submit(Commit.of("test", Shipments.create(dir))).join().orThrow();
            Table table = client.cut(Shipments.TABLE).join().table();
            WorkerContext context = WorkerContext.of(client, stores, Shipments.TABLE, "test");
            Ledger ledger = new Ledger();
            new Producer(stores.log(table, table.source(Shipments.LOG)), ledger).append(100);
            try (Publisher publisher = new Publisher(context, Shipments.LOG, Duration.ZERO)) {
                publisher.round();
            }
            Checker checker = new Checker(client, stores, ledger);
            assertThat(verdict(checker, ledger).passed()).isTrue();

            int lane = ledger.find(0).orElseThrow().event().partition();
            try (Turn turn = Turn.await(context, Shipments.LOG, ClaimKind.MOVE, LaneSet.of(lane))) {
                HandOff lie = new HandOff(
                        Shipments.TABLE,
                        Shipments.LOG,
                        turn.token(),
                        table.schema().id(),
                        List.of(LaneRange.of(lane, 0, 1)),
                        new Destination.Nowhere());
                assertThat(turn.commit(List.of(lie), 0, "dropped a row")).isEmpty();
            }

            DemoReport report = verdict(checker, ledger);
            assertThat(report.passed()).isFalse();
            assertThat(report.wrongAnswers()).isOne();
            assertThat(report.problems())
                    .singleElement()
                    .asString()
                    .endsWith("expected 100 events; found 99, and event 0 is among the missing");
        }
    }

    private static DemoReport verdict(Checker checker, Ledger ledger) {
        assertThat(checker.check()).isPresent();
        return new Score(ledger).report(new Progress(checker.tally(), 0), Duration.ZERO);
    }
}
