package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.cluster.BadDisks.damage;
import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.cluster.BadDisks.Disk;
import io.fedcat.acceptance.cluster.BadDisks.Witness;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise 9.1 with five voters, and with disks from before the voters changed. */
class OldDisksAndVotersIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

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
}
