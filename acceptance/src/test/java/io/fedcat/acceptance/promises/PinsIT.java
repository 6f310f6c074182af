package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Checks.throughout;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promise 5: pins and the horizon, with a retention short enough to watch. */
class PinsIT extends SharedCluster {
    private static final Duration RETENTION = Duration.ofSeconds(2);
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    private Events events;
    private long writer;
    private List<TableName> tables;

    @Override
    protected ClusterBuilder settings(ClusterBuilder threeVoters) {
        return threeVoters.retention(RETENTION);
    }

    @BeforeEach
    void createTable() {
        events = Events.create(client, 1);
        writer = events.fillLog(100);
        tables = List.of(events.name());
    }

    @Test
    void theHorizonPassesAServedCutOnlyAfterItsPinHasRunOutEvenAcrossAFailover() {
        // The version is old by the time that it is served. Its pin must count from the serving.
        throughout(events::cut);
        PinnedCut served = events.cut();
        events.save(events.handOff(events.claim(LOG, MOVE), 0, 0, 60));
        cluster.leader().kill();

        awaitHorizonAbove(served.version());

        assertThat(served.cut().pinnedForMs()).isEqualTo(RETENTION.toMillis());
        assertThat(served.pinRemaining()).isNegative();
        assertThat(retainedLogStart()).isEqualTo(60);
        assertFails(client.cutAt(served.version(), tables, "late", RETENTION), ErrorCode.BELOW_HORIZON);
        assertFails(
                client.changesAfter(events.name(), events.firstSchemaId(), 10, Duration.ZERO), ErrorCode.BELOW_HORIZON);
        cluster.start();
    }

    @Test
    void aNamedPinHoldsTheHorizonAndItsCutUntilItIsReleased() {
        PinnedCut then = events.cut();
        Pin pin = client.submit(new TakePin("month-end", null, "billing", HOUR_MS))
                .join()
                .orThrow()
                .pin();
        events.save(events.handOff(events.claim(LOG, MOVE), 0, 0, 60));
        events.save(new DropTable(events.name(), events.firstSchemaId()));

        awaitHorizonAbove(then.version() - 1);
        throughout(() -> assertThat(horizon()).isEqualTo(then.version()));

        assertThat(client.pins().join().pins()).contains(pin);
        assertThat(retainedLogStart()).isZero();
        for (LocalNode node : cluster.nodes()) {
            PinnedCut cut = testbed.client(node).cutAtPin("month-end", tables).join();
            assertThat(cut.version()).isEqualTo(then.version());
            assertThat(cut.table()).isEqualTo(then.table());
        }
        assertRefused(client.submit(new TakePin("month-end", null, "rival", 1)).join(), ErrorCode.PIN_EXISTS);

        client.submit(new ReleasePin("month-end")).join().orThrow();
        assertFails(client.cutAtPin("month-end", tables), ErrorCode.UNKNOWN_PIN);
        awaitHorizonAbove(then.version());
    }

    @Test
    void aRenewalNeverShortensAPinAndOneThatIsNotRenewedExpires() {
        Pin kept = client.submit(new TakePin("kept", null, "ana", HOUR_MS))
                .join()
                .orThrow()
                .pin();
        assertThat(client.submit(new RenewPin("kept", 1)).join().orThrow().pin())
                .isEqualTo(kept);
        assertThat(client.submit(new RenewPin("kept", 2 * HOUR_MS))
                        .join()
                        .orThrow()
                        .pin()
                        .expiresAtMs())
                .isGreaterThanOrEqualTo(kept.expiresAtMs() + HOUR_MS);
        client.submit(new ReleasePin("kept")).join().orThrow();

        Pin left = client.submit(new TakePin("left", null, "ana", 500))
                .join()
                .orThrow()
                .pin();
        events.save(events.publish(writer, 0, 100, 101));

        awaitHorizonAbove(left.version());
        assertRefused(client.submit(new RenewPin("left", HOUR_MS)).join(), ErrorCode.UNKNOWN_PIN);
    }

    @Test
    void everyVersionFromTheHorizonOnReadsAsItWasServed() {
        client.submit(new TakePin("all", null, "ana", HOUR_MS)).join().orThrow();
        long mover = events.claim(LOG, MOVE);
        List<PinnedCut> served = new ArrayList<>();
        for (int step = 0; step < 10; step++) {
            events.save(events.handOff(mover, 0, step, step + 1));
            served.add(events.cut());
            events.save(events.addColumn("extra_" + step));
            served.add(events.cut());
        }

        for (PinnedCut cut : served) {
            Pin pin = client.submit(new TakePin("one", cut.version(), "ana", HOUR_MS))
                    .join()
                    .orThrow()
                    .pin();
            assertThat(client.cutAtPin(pin.name(), tables).join().table()).isEqualTo(cut.table());
            client.submit(new ReleasePin(pin.name())).join().orThrow();
        }
        assertFails(client.cutAt(events.cut().version() + 1, tables, "early", RETENTION), ErrorCode.FUTURE_VERSION);
        client.submit(new ReleasePin("all")).join().orThrow();
    }

    private long retainedLogStart() {
        return client.retention(events.name()).join().stores().stream()
                .filter(store -> store.kind() == SourceKind.LOG)
                .findFirst()
                .orElseThrow()
                .start()
                .get(0);
    }

    private void awaitHorizonAbove(long version) {
        eventually("the horizon passes " + version).until(() -> horizon() > version);
    }

    private long horizon() {
        return client.clock().join().horizon();
    }
}
