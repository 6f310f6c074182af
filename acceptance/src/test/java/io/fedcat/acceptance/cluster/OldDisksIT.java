package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.cluster.BadDisks.damage;
import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.cluster.BadDisks.Disk;
import io.fedcat.acceptance.cluster.BadDisks.Witness;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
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

/** Promise 9.1: a voter that returns with an old or empty disk catches up before it votes or answers. */
class OldDisksIT {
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

    /** The witness on C's former host agrees with the old disk, because both date from before C moved. */
    @Test
    void aWitnessLeftOnAFormerHostDoesNotClearAnOldDisk() {
        LocalCluster cluster = testbed.cluster(3);
        Events events = Events.create(testbed.client(cluster), Events.NAME, 1);
        LocalNode a = cluster.leader();
        List<LocalNode> followers = new ArrayList<>(cluster.nodes());
        followers.remove(a);
        LocalNode b = followers.get(0);
        LocalNode c = followers.get(1);
        c.kill();
        Path beforeTheMove = c.copyDisk();
        c.moveToHost(1);
        cluster.start();

        b.kill();
        long version = events.save(events.addColumn("saved_by_a_and_c"));
        a.kill();
        c.kill();
        c.moveToHost(0);
        c.restoreDisk(beforeTheMove);
        b.start();
        c.start();

        assertServesNothing(b, c);
        assertThat(c.status().map(NodeStatus::waitingFor).orElseThrow()).contains("another host");
        cluster.start();
        for (LocalNode node : cluster.nodes()) {
            assertThat(new Http(node).cut(Events.NAME).table().schema().id()).isEqualTo(version);
        }

        // The witness that C has now is current, so promise 9.2 holds again.
        cluster.nodes().forEach(LocalNode::kill);
        b.start();
        c.start();
        c.awaitServing();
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
}
