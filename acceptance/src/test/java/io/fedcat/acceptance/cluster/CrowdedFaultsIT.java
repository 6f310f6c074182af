package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.table.Cut;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A crowded node spaces its rounds, and its loops sleep until one has passed. No fault may make its cuts stale, or leave it asleep. */
class CrowdedFaultsIT {
    private static final int STREAMS_PER_NODE = 4;

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void noCutIsStaleWhileCrowdedNodesAreCutOffFrozenAndKilled() {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).replicas(1).proxied().jvmFlags("-Dfedcat.crowded=true"));
        Traffic traffic = testbed.traffic(cluster);
        for (LocalNode node : cluster.nodes()) {
            for (int stream = 0; stream < STREAMS_PER_NODE; stream++) {
                traffic.readThrough(testbed.client(node), node);
            }
        }
        awaitAllServingCrowded(cluster, traffic);

        List<Supplier<LocalNode>> victims = List.of(
                cluster::leader, () -> cluster.followers().get(0), () -> cluster.replicas().get(0));
        for (Supplier<LocalNode> victim : victims) {
            cutOff(cluster, traffic, victim.get());
            freeze(cluster, traffic, victim.get());
            kill(cluster, traffic, victim.get());
        }
        traffic.finish();
    }

    private static void cutOff(LocalCluster cluster, Traffic traffic, LocalNode victim) {
        cluster.network().isolate(victim);
        traffic.awaitProgress(allBut(cluster, victim));
        assertServesNothing(victim);
        cluster.network().heal();
        awaitAllServingCrowded(cluster, traffic);
    }

    /** It wakes to requests that were sent after commits which it has missed. */
    private static void freeze(LocalCluster cluster, Traffic traffic, LocalNode victim) {
        victim.freeze();
        traffic.awaitProgress(allBut(cluster, victim));
        long missed = traffic.events().cut().version();
        Http api = new Http(victim);
        List<CompletableFuture<Answer>> waiting = Stream.generate(() -> api.send(Call.get("/v1/cut?table=" + Events.NAME)))
                .limit(STREAMS_PER_NODE)
                .toList();
        traffic.awaitProgress();
        victim.thaw();
        assertThat(waiting.stream().map(CompletableFuture::join).filter(answer -> answer.status() != 503))
                .allSatisfy(answer -> assertThat(answer.as(Cut.class).version()).isGreaterThanOrEqualTo(missed));
        awaitAllServingCrowded(cluster, traffic);
    }

    private static void kill(LocalCluster cluster, Traffic traffic, LocalNode victim) {
        victim.kill();
        traffic.awaitProgress(allBut(cluster, victim));
        victim.start();
        awaitAllServingCrowded(cluster, traffic);
    }

    private static void awaitAllServingCrowded(LocalCluster cluster, Traffic traffic) {
        cluster.awaitServing();
        traffic.awaitProgress(cluster.nodes());
        for (LocalNode node : cluster.nodes()) {
            assertThat(new Http(node).ask(Call.get("/metrics")).text()).contains("\nfedcat_crowded 1");
        }
    }

    private static List<LocalNode> allBut(LocalCluster cluster, LocalNode victim) {
        return cluster.nodes().stream().filter(node -> !node.equals(victim)).toList();
    }
}
