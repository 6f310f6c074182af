package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 9.1: a voter that returns with an old or empty disk catches up before it votes or answers. */
class OldDisksIT {
    enum Disk {
        OLD,
        EMPTY
    }

    enum Witness {
        KEPT,
        LOST_IN_A_REBOOT
    }

    @RegisterExtension
    final Testbed testbed = new Testbed();

    /** Plain Raft loses the commit here: B and C are a majority, and neither has it. */
    @ParameterizedTest
    @CsvSource({"OLD, KEPT", "OLD, LOST_IN_A_REBOOT", "EMPTY, KEPT", "EMPTY, LOST_IN_A_REBOOT"})
    void bAndCServeNothingUntilAIsBackAndTheCommitSurvives(Disk disk, Witness witness) {
        LocalCluster cluster = testbed.cluster(3);
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        LocalNode a = cluster.leader();
        List<LocalNode> followers = new ArrayList<>(cluster.nodes());
        followers.remove(a);
        LocalNode b = followers.get(0);
        LocalNode c = followers.get(1);
        c.kill();
        Path yesterday = c.copyDisk();
        cluster.start();

        b.kill();
        long version = events.save(events.addColumn("saved_by_a_and_c"));
        a.kill();
        c.kill();
        damage(c, disk, yesterday, witness);
        b.start();
        c.start();

        assertServesNothing(b, c);
        assertThat(c.status().map(NodeStatus::waitingFor)).isPresent();
        cluster.start();
        for (LocalNode node : cluster.nodes()) {
            assertThat(new Http(node).cut(Events.NAME).table().schema().id()).isEqualTo(version);
        }
    }

    @Test
    void aVoterCatchesUpFromEachKindOfBadDiskUnderLoadAndThenCounts() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).snapshotEvery(500));
        Traffic traffic = testbed.traffic(cluster);
        LocalNode node = cluster.leader();
        node.kill();
        Path yesterday = node.copyDisk();
        node.start();

        for (Disk disk : Disk.values()) {
            for (Witness witness : Witness.values()) {
                traffic.awaitProgress(node);
                node.kill();
                damage(node, disk, yesterday, witness);
                node.start();
            }
        }
        traffic.awaitProgress(node);
        cluster.nodes().stream()
                .filter(other -> !other.equals(node))
                .findFirst()
                .orElseThrow()
                .kill();
        traffic.awaitProgress(node);
        traffic.finish();
    }

    @Test
    void twoOfFiveVotersReturnWithBadDisksAndTheOneGoodCopyIsWaitedFor() {
        LocalCluster cluster = testbed.cluster(5);
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        List<LocalNode> nodes = cluster.nodes();
        nodes.get(1).kill();
        Path yesterday = nodes.get(1).copyDisk();
        cluster.start();

        nodes.subList(3, 5).forEach(LocalNode::kill);
        long version = events.save(events.addColumn("saved_by_the_first_three"));
        nodes.forEach(LocalNode::kill);
        damage(nodes.get(1), Disk.OLD, yesterday, Witness.KEPT);
        damage(nodes.get(2), Disk.EMPTY, yesterday, Witness.LOST_IN_A_REBOOT);
        nodes.subList(1, 5).forEach(LocalNode::start);

        assertServesNothing(nodes.subList(1, 5).toArray(LocalNode[]::new));
        cluster.start();
        assertThat(events.now().schema().id()).isEqualTo(version);
    }

    @Test
    void aDiskFromBeforeTheVotersChangedDoesNotReviveTheOldMajority() {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        Events events = Events.create(client, Events.NAME, 1);
        LocalNode replaced = cluster.node(1);
        LocalNode rolledBack = cluster.node(2);
        rolledBack.kill();
        Path yesterday = rolledBack.copyDisk();
        cluster.start();

        replaced.kill();
        client.cluster().removeVoter(replaced.name()).join();
        client.cluster().addVoter(cluster.addNode().member()).join();
        long version = events.save(events.addColumn("saved_by_the_new_voters"));
        cluster.nodes().forEach(LocalNode::kill);
        damage(rolledBack, Disk.OLD, yesterday, Witness.LOST_IN_A_REBOOT);
        replaced.start();
        rolledBack.start();

        assertServesNothing(replaced, rolledBack);
        cluster.start();
        assertThat(new Http(rolledBack).cut(Events.NAME).table().schema().id()).isEqualTo(version);
    }

    @ParameterizedTest
    @EnumSource
    void aFounderWithADiskFromWhenItWasAloneDoesNotServeAlone(Witness witness) {
        LocalCluster cluster = testbed.cluster(1);
        FedcatClient client = testbed.client(cluster);
        Events events = Events.create(client, Events.NAME, 1);
        LocalNode founder = cluster.node(0);
        founder.kill();
        Path alone = founder.copyDisk();
        cluster.start();
        client.cluster().addVoter(cluster.addNode().member()).join();
        client.cluster().addVoter(cluster.addNode().member()).join();
        long version = events.save(events.addColumn("saved_by_three"));

        cluster.nodes().forEach(LocalNode::kill);
        damage(founder, Disk.OLD, alone, witness);
        founder.start();

        assertServesNothing(founder);
        cluster.start();
        assertThat(new Http(founder).cut(Events.NAME).table().schema().id()).isEqualTo(version);
    }

    private static void damage(LocalNode node, Disk disk, Path yesterday, Witness witness) {
        switch (disk) {
            case OLD -> node.restoreDisk(yesterday);
            case EMPTY -> node.wipe();
        }
        if (witness == Witness.LOST_IN_A_REBOOT) {
            node.forgetWitness();
        }
    }
}
