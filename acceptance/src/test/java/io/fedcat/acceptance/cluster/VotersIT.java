package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static io.fedcat.acceptance.support.Checks.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.ClusterAdmin;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Cut;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 9.6: voters change while the cluster serves. */
class VotersIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void oneVoterGrowsToThreeUnderLoadAndThenOutlivesTheFounder() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).snapshotEvery(100));
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode founder = cluster.node(0);
        assertFails(admin.removeVoter(founder.name()), ErrorCode.BAD_MEMBERSHIP);

        assertThatThrownBy(admin.addVoter(Member.parse("unlisted@127.0.0.1:1:2"))::join)
                .hasMessageContainingAll(
                        ErrorCode.BAD_MEMBERSHIP.label(),
                        "peers",
                        founder.configFile().toString());

        LocalNode second = cluster.addNode();
        LocalNode third = cluster.addNode();
        traffic.readFrom(second);
        traffic.readFrom(third);
        awaitOutsider(second);
        assertServesNothing(second);
        admin.addVoter(second.member()).join();
        assertVoters(admin.addVoter(third.member()).join(), cluster.nodes());
        traffic.awaitProgress(cluster.nodes());
        traffic.finish();

        Cut before = traffic.events().cut().cut();
        founder.kill();
        assertThat(new Http(third).cut(Events.NAME)).isEqualTo(before);
    }

    @Test
    void theLeaderAndThenAFollowerAreRemovedUnderLoad() {
        LocalCluster cluster = testbed.cluster(5);
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        List<LocalNode> voters = new ArrayList<>(cluster.nodes());

        LocalNode leader = cluster.leader();
        voters.remove(leader);
        assertVoters(admin.removeVoter(leader.name()).join(), voters);
        traffic.awaitProgress(voters);

        LocalNode follower = cluster.followers().get(0);
        voters.remove(follower);
        assertVoters(admin.removeVoter(follower.name()).join(), voters);
        assertVoters(admin.removeVoter(follower.name()).join(), voters);
        awaitOutsider(leader);
        awaitOutsider(follower);
        assertServesNothing(leader, follower);

        // Two of the original five are no majority, but two of these three are.
        leader.kill();
        follower.kill();
        voters.remove(0).kill();
        traffic.awaitProgress(voters);
        traffic.finish();
    }

    @Test
    void aLiveVoterIsReplacedUnderLoad() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode fresh = cluster.addNode();
        traffic.readFrom(fresh);

        admin.addVoter(fresh.member()).join();
        assertThat(fresh.status().orElseThrow().waitingFor()).isNull();
        Voters voters = admin.removeVoter(cluster.node(0).name()).join();

        assertVoters(voters, cluster.nodes().subList(1, 4));
        // The new voter must find the cluster again by itself, and make up its majority.
        fresh.kill();
        cluster.node(0).kill();
        cluster.node(1).kill();
        fresh.start();
        traffic.awaitProgress(cluster.node(2), fresh);
        traffic.finish();
    }

    @Test
    void aDeadVoterIsReplacedUnderLoadAndDoesNoHarmWhenItReturns() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).snapshotEvery(100));
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        List<LocalNode> voters = new ArrayList<>(cluster.nodes());
        LocalNode dead = cluster.leader();
        dead.kill();
        voters.remove(dead);

        admin.removeVoter(dead.name()).join();
        LocalNode fresh = cluster.addNode();
        traffic.readFrom(fresh);
        voters.add(fresh);
        assertVoters(admin.addVoter(fresh.member()).join(), voters);
        traffic.awaitProgress(voters);

        dead.start();
        assertServesNothing(dead);
        voters.remove(0).kill();
        traffic.awaitProgress(voters);
        traffic.finish();
    }

    @Test
    void aChangeThatWouldCostTheMajorityOrAddsANodeThatIsDownIsRefused() {
        LocalCluster cluster = testbed.cluster(3);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode absent = cluster.addNode();
        absent.kill();
        cluster.node(0).kill();

        assertFails(admin.addVoter(absent.member()), ErrorCode.BAD_MEMBERSHIP);
        assertFails(admin.removeVoter(cluster.node(1).name()), ErrorCode.BAD_MEMBERSHIP);

        assertVoters(admin.voters().join(), cluster.nodes().subList(0, 3));
    }

    @Test
    void aNewcomerThatPausesForSeveralElectionTimeoutsIsStillAdded() {
        LocalCluster cluster = testbed.cluster(3);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode newcomer = cluster.addNode();
        awaitOutsider(newcomer);
        newcomer.freeze();

        CompletableFuture<Voters> added = admin.addVoter(newcomer.member());
        assertThatThrownBy(() -> added.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        newcomer.thaw();

        assertVoters(added.join(), cluster.nodes());
    }

    @Test
    void aLeaderThatHasJustTakenOverDoesNotCountADeadVoterAsLive() {
        LocalCluster cluster = testbed.cluster(3);
        FedcatClient client = testbed.client(cluster);
        LocalNode leader = cluster.leader();
        cluster.followers().get(0).kill();
        // A commit leaves the dead voter behind, so that the live one is handed the leadership.
        Events.create(client, 1);

        assertFails(client.cluster().removeVoter(leader.name()), ErrorCode.BAD_MEMBERSHIP);

        assertVoters(client.cluster().voters().join(), cluster.nodes());
    }

    @Test
    void aVoterThatMissedAReplacementElectsTheNewcomer() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode absent = cluster.node(2);
        absent.kill();
        LocalNode fresh = cluster.addNode();
        traffic.readFrom(fresh);
        admin.addVoter(fresh.member()).join();
        admin.removeVoter(cluster.node(0).name()).join();
        traffic.awaitProgress(cluster.node(1), fresh);

        cluster.node(0).kill();
        cluster.node(1).kill();
        absent.start();

        traffic.awaitProgress(absent, fresh);
        traffic.finish();
    }

    @Test
    void withSecurityItBelievesTheNewcomerThoughItsFileIsOutOfDateAndAllThatItKnowsAreGone() throws IOException {
        LocalCluster cluster = testbed.cluster(ClusterBuilder::secured);
        ClusterAdmin admin = testbed.client(cluster).cluster();
        LocalNode absent = cluster.node(2);
        absent.kill();
        String outOfDate = Files.readString(absent.configFile());
        LocalNode fresh = cluster.addNode();
        admin.addVoter(fresh.member()).join();
        admin.removeVoter(cluster.node(0).name()).join();
        List.of(cluster.node(0), cluster.node(1), fresh).forEach(LocalNode::kill);
        Files.writeString(absent.configFile(), outOfDate);

        absent.start();
        fresh.start();

        absent.awaitServing();
        fresh.awaitServing();
    }

    @Test
    void aLateCopyOfARemovalDoesNotUndoALaterAdd() throws IOException {
        LocalCluster cluster = testbed.cluster(builder -> builder.replicas(1));
        LocalNode paused = cluster.replicas().get(0);
        LocalNode voter = cluster.node(2);
        ClusterAdmin admin = testbed.client(cluster.node(0)).cluster();
        String removal = "/v1/voters/" + voter.name();
        long listed = admin.voters().join().asOf();
        paused.freeze();
        try (Socket givenUp = new Socket(paused.url().getHost(), paused.url().getPort())) {
            givenUp.getOutputStream().write(("DELETE " + removal + " HTTP/1.1\r\nHost: node\r\n\r\n").getBytes(UTF_8));
        }
        admin.removeVoter(voter.name()).join();
        admin.addVoter(voter.member()).join();

        paused.thaw();
        Http api = new Http(paused);
        eventually("the copy that names its listing is refused")
                .untilAsserted(() -> assertThat(api.ask(Call.of("DELETE", removal + "?as_of=" + listed))
                                .text())
                        .contains("no other change of the voters"));

        // The abandoned copy was read first, and needs fewer entries of the log than these listings do.
        for (int i = 0; i < 20; i++) {
            assertVoters(admin.voters().join(), cluster.nodes().subList(0, 3));
        }
    }

    private static void assertVoters(Voters voters, List<LocalNode> expected) {
        assertThat(voters.voters())
                .containsExactlyInAnyOrderElementsOf(
                        expected.stream().map(LocalNode::member).toList());
    }

    private static void awaitOutsider(LocalNode node) {
        eventually(node + " is an outsider")
                .untilAsserted(
                        () -> assertThat(node.status().map(NodeStatus::role)).contains(NodeStatus.Role.OUTSIDER));
    }
}
