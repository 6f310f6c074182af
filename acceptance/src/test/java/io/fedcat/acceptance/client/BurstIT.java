package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.api.BusyReaders;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Other work passes movers that fall due together, and while readers are busy those movers wait. The order of versions shows
 * it on any machine.
 */
class BurstIT {
    private static final int MOVERS = 2400;

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    @Test
    void aBurstOfHandOffsIsSpreadAndOtherWorkPassesIt() throws IOException {
        FedcatClient client = TESTBED.client(clusterWithBusyReaders());
        Events abusive = Events.create(client, MOVERS);
        Events quiet = Events.create(client, 1);
        long abusiveWriter = abusive.fillLog(1);
        long quietWriter = quiet.fillLog(1);
        long mover = abusive.claim(LOG, MOVE);
        long beganNanos = System.nanoTime();

        List<CompletableFuture<Outcome<Receipt.Committed>>> burst = IntStream.range(0, MOVERS)
                .mapToObj(lane -> abusive.send(abusive.handOff(mover, lane, 0, 1)))
                .toList();
        var quietPublish = quiet.send(quiet.publish(quietWriter, 0, 1, 2));
        var ownPublish = abusive.send(abusive.publish(abusiveWriter, 0, 1, 2));
        int doneBefore = (int) burst.stream().filter(CompletableFuture::isDone).count();

        List<Long> versions = burst.stream().map(BurstIT::versionOf).sorted().toList();
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThan(Duration.ofMillis(2500));
        long halfABurstLater = versions.get(Math.min(doneBefore + MOVERS / 2, MOVERS - 1));
        assertThat(List.of(versionOf(quietPublish), versionOf(ownPublish)))
                .allSatisfy(version -> assertThat(version).isLessThan(halfABurstLater));
    }

    @Test
    void claimsThatWaitOutTheirTimeInTheClientAreNotGrantedBehindItsBack() throws IOException {
        LocalCluster cluster = clusterWithBusyReaders();
        Events table = Events.create(TESTBED.client(cluster), 2 * MOVERS);
        FedcatClient hasty = TESTBED.client(cluster.node(0).clientOptions().withTimeout(Duration.ofSeconds(2)));

        List<CompletableFuture<Outcome<Receipt.Granted>>> burst = IntStream.range(0, 2 * MOVERS)
                .mapToObj(lane -> hasty.submit(table.claimRequest(LOG, MOVE, false, lane)))
                .toList();
        long known = burst.stream()
                .filter(outcome -> outcome.join() instanceof Outcome.Saved)
                .count();
        // One more passes through the leader's queue, behind any that are still in it.
        table.takeOver(LOG, MOVE, 0);
        long granted = table.client().claims(table.name()).join().claims().size();

        assertThat(known).isBetween(1L, 2L * MOVERS - 1);
        // A slow machine may leave a few unanswered. A client that gives up on all that are under way leaves 256.
        assertThat(granted - known).isLessThan(32);
    }

    @Test
    void otherWorkPassesABurstAlsoWithoutReaders() {
        LocalCluster cluster = TESTBED.cluster(builder -> builder.nodes(1));
        FedcatClient client = TESTBED.client(cluster);
        Events abusive = Events.create(client, MOVERS);
        Events quiet = Events.create(client, 1);
        long abusiveWriter = abusive.fillLog(1);
        long quietWriter = quiet.fillLog(1);
        long mover = abusive.claim(LOG, MOVE);

        // Nothing slows this burst, so a fast node could finish it before the other work is sent.
        cluster.node(0).freeze();
        List<CompletableFuture<Outcome<Receipt.Committed>>> burst = IntStream.range(0, MOVERS)
                .mapToObj(lane -> abusive.send(abusive.handOff(mover, lane, 0, 1)))
                .toList();
        var quietPublish = quiet.send(quiet.publish(quietWriter, 0, 1, 2));
        var ownPublish = abusive.send(abusive.publish(abusiveWriter, 0, 1, 2));
        cluster.node(0).thaw();

        long halfABurstLater =
                burst.stream().map(BurstIT::versionOf).sorted().toList().get(MOVERS / 2);
        assertThat(List.of(versionOf(quietPublish), versionOf(ownPublish)))
                .allSatisfy(version -> assertThat(version).isLessThan(halfABurstLater));
    }

    /** Beside busy readers, a burst of this size is spread over more than this client's timeout. */
    @Test
    void withoutReadersNoClaimOfABurstWaitsOutItsTime() {
        LocalCluster cluster = TESTBED.cluster(builder -> builder.nodes(1));
        FedcatClient patient = TESTBED.client(cluster);
        // The first burst only warms the node up.
        claimEachLane(Events.create(patient, MOVERS), patient);
        Events table = Events.create(patient, MOVERS);
        FedcatClient hasty = TESTBED.client(cluster.node(0).clientOptions().withTimeout(Duration.ofSeconds(2)));

        assertThat(claimEachLane(table, hasty)).hasOnlyElementsOfType(Outcome.Saved.class);
        assertThat(patient.claims(table.name()).join().claims()).hasSize(MOVERS);
    }

    private static List<Outcome<Receipt.Granted>> claimEachLane(Events table, FedcatClient client) {
        List<CompletableFuture<Outcome<Receipt.Granted>>> burst = IntStream.range(0, MOVERS)
                .mapToObj(lane -> client.submit(table.claimRequest(LOG, MOVE, false, lane)))
                .toList();
        return burst.stream().map(CompletableFuture::join).toList();
    }

    private static LocalCluster clusterWithBusyReaders() throws IOException {
        LocalCluster cluster = TESTBED.cluster(builder -> builder.nodes(1));
        TESTBED.closing(new BusyReaders(cluster.node(0)));
        return cluster;
    }

    private static long versionOf(CompletableFuture<Outcome<Receipt.Committed>> outcome) {
        return outcome.join().orThrow().version();
    }
}
