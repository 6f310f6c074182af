package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Network;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 9.2, for a voter that reaches another follower but not the leader. */
class PartialPartitionsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aVoterThatIsCutOffOnlyFromTheLeaderServesCutsAndCommits() {
        // With this timeout a busy machine causes no election, which would end the partition between leader and
        // follower.
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).proxied().electionTimeout(Duration.ofSeconds(3)));
        Traffic traffic = testbed.traffic(cluster);
        Network network = cluster.network();
        LocalNode leader = cluster.leader();
        LocalNode bridge = cluster.followers().get(0);
        LocalNode cutOff = cluster.followers().get(1);
        long term = leader.status().orElseThrow().term();
        Events throughIt = Events.create(testbed.client(cutOff), 1);

        Map<String, Runnable> partitions = Map.of(
                "both_ways", () -> network.sever(leader, cutOff),
                "from_the_leader", () -> network.drop(leader, cutOff),
                "to_the_leader", () -> network.drop(cutOff, leader));
        partitions.forEach((name, partition) -> {
            partition.run();
            traffic.awaitProgress(cutOff);
            throughIt.save(throughIt.addColumn(name));
            network.heal();
            traffic.awaitProgress(cluster.nodes());
        });
        assertThat(cutOff.status().orElseThrow().term()).isEqualTo(term);

        // A relay is no majority: with the bridge's own link to this voter gone, nothing may be served.
        network.sever(leader, cutOff);
        traffic.awaitProgress(cutOff);
        network.sever(bridge, cutOff);
        assertServesNothing(cutOff);
        traffic.finish();
    }
}
