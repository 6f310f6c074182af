package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.ClusterAdmin;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 9.3: a voter that has lost its witness cannot tell whether its disk is old. */
class RebootsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aRebootedVoterStaysClosedAndSaysWhomItWaitsFor() throws IOException {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        LocalNode down = cluster.node(1);
        LocalNode rebooted = cluster.node(2);

        down.kill();
        reboot(rebooted);

        awaitClosed(rebooted, down);
        assertServesNothing(cluster.node(0), rebooted);
        assertThat(Files.readString(rebooted.logFile()))
                .contains(rebooted.status().map(NodeStatus::waitingFor).orElseThrow());
        down.start();
        traffic.awaitProgress(cluster.nodes());
        traffic.finish();
    }

    @Test
    void aClusterThatLostPowerResumesOnceAllItsVotersAreBack() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);

        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().forEach(RebootsIT::reboot);

        traffic.awaitProgress(cluster.nodes());
        traffic.finish();
    }

    @Test
    void anOperatorVouchesForTwoDisksWhenTheThirdNeverReturns() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode lost = cluster.node(0);
        List<LocalNode> survivors = cluster.nodes().subList(1, 3);

        cluster.nodes().forEach(LocalNode::kill);
        survivors.forEach(RebootsIT::reboot);
        survivors.forEach(node -> awaitClosed(node, lost));
        survivors.forEach(node -> admin.vouch(node.url()).join());

        traffic.awaitProgress(survivors);
        traffic.finish();
    }

    @Test
    void aRebootedVoterRejoinsAsANewMemberWhileAnotherIsDown() {
        LocalCluster cluster = testbed.cluster(5);
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode down = cluster.node(3);
        LocalNode rebooted = cluster.node(4);
        down.kill();
        reboot(rebooted);
        awaitClosed(rebooted, down);

        admin.removeVoter(rebooted.name()).join();
        assertThat(admin.addVoter(rebooted.member()).join().voters()).hasSize(5);

        // Three of five are left, so it must count.
        traffic.awaitProgress(rebooted);
        cluster.node(0).kill();
        traffic.awaitProgress(cluster.node(1), cluster.node(2), rebooted);
        traffic.finish();
    }

    private static void reboot(LocalNode node) {
        node.kill();
        node.forgetWitness();
        node.start();
    }

    private static void awaitClosed(LocalNode node, LocalNode waitedFor) {
        eventually(node + " waits for " + waitedFor)
                .untilAsserted(() -> assertThat(node.status()).hasValueSatisfying(status -> {
                    assertThat(status.role()).isEqualTo(NodeStatus.Role.CLOSED);
                    assertThat(status.waitingFor()).contains(waitedFor.name());
                }));
    }
}
