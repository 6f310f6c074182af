package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Scene.with;
import static io.fedcat.server.simulation.Scene.without;
import static io.fedcat.server.simulation.Wire.Kind.APPEND;
import static io.fedcat.server.simulation.Wire.Kind.CONFIRM;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk goes back while a voter joins or leaves, or to before one did. The {@link Ledger} sees any loss. */
@SuppressWarnings("NullAway.Init") // Cast anew by each test.
class ChangingVotersTest {
    @TempDir
    Path witnesses;

    private Cluster cluster;
    private List<Node> founders;
    private Node a;
    private Node b;
    private Node c;
    private Node spare;

    @Test
    void aLeaderThatIsLeavingDoesNotCountAForgottenAcknowledgement() {
        found(4);
        Node leaving = founders.get(3);
        change(without(founders, leaving));
        a.raft().replicate();
        cluster.exchange(APPEND, a, List.of(b, c, leaving));
        leaving.raft().campaign();
        cluster.talk(leaving, founders);
        leaving.raft().sync();
        send(leaving, a, b, c);
        leaving.raft().apply();
        send(leaving, a, b, c);
        Disk before = b.disk();

        leaving.raft().write();
        send(leaving, b);
        b.powerOff().restore(before).start();
        survey(b, a, c);
        send(leaving, a);
        cluster.talk(leaving, founders);
        cluster.campaign(c, List.of(b));

        assertThat(c.leads()).isTrue();
    }

    @Test
    void aLeaderThatIsLeavingAndDiesWithTheLastEntryOnItsOwnDiskLetsTheOtherVoterWin() {
        found(2);
        change(List.of(a));
        send(a, b);
        b.raft().campaign();
        cluster.talk(b, founders);
        b.raft().sync();
        send(b, a);
        b.raft().apply();
        b.raft().sync();
        b.kill().start();
        assertThat(b.process().disk.voters()).containsExactly(a.member);

        assertThat(cluster.resumes()).isTrue();
    }

    /** It learns of a later term when it reboots, so it is not cleared, and its own log is its floor. */
    @Test
    void aLeaverWithTheLastEntryOnItsOwnDiskLetsTheOtherVoterWinAfterARebootToo() {
        found(2);
        change(List.of(a));
        send(a, b);
        b.raft().campaign();
        cluster.talk(b, founders);
        b.raft().sync();
        send(b, a);
        b.raft().apply();
        b.raft().sync();
        b.powerOff();
        cluster.campaign(a, List.of());
        b.start();

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aCandidateThatIsJoiningDoesNotCountAForgottenVote() {
        found(3);
        change(with(founders, spare));
        send(a, spare);
        a.kill().start();
        survey(a, b, c);
        Disk before = b.disk();

        spare.raft().campaign();
        cluster.talk(spare, List.of(b));
        b.powerOff().restore(before).start();
        survey(b, a, c);
        cluster.campaign(a, List.of(b));
        cluster.talk(spare, List.of(b, c));

        assertThat(cluster.nodes).filteredOn(Node::leads).containsExactly(a);
    }

    @Test
    void aCandidateThatIsJoiningWinsIfNobodyRestarts() {
        found(3);
        change(with(founders, spare));
        send(a, spare);
        a.kill();

        spare.raft().campaign();
        cluster.talk(spare, founders);

        assertThat(spare.leads()).isTrue();
        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aNewcomerIsNotTakenForAnOutsiderWhileItsLeaderIsStillApplyingTheChange() {
        found(4);
        Node d = founders.get(3);
        change(with(founders, spare));
        a.raft().sync();
        send(a, b, c, spare);
        a.raft().apply();
        send(a, spare);

        spare.powerOff().restore(Disk.EMPTY).start();
        for (int round = 0; round < Cluster.ROUNDS_TO_OPEN; round++) {
            cluster.round(spare, List.of(d));
            cluster.exchange(CONFIRM, spare, founders);
        }

        assertThat(spare.gate().isOpen()).isFalse();
    }

    @Test
    void aLeaderWhoseDiskLagsDoesNotHideTheNewcomer() {
        found(3);
        change(with(founders, spare));
        send(a, b, c, spare);
        a.raft().apply();
        send(a, spare);

        b.powerOff().restoreOldest().start();
        survey(b, a, c);

        assertThat(b.process().recovery.waitingFor()).contains("[" + spare + "] have not answered");
    }

    @Test
    void formerVotersThatWereErasedDoNotClearADiskFromTheirDays() {
        found(3);
        Node second = cluster.nodes.get(4);
        second.start();
        Disk old = a.disk();
        for (List<Node> voters : List.of(
                List.of(a, b, c, spare),
                List.of(a, c, spare),
                List.of(a, c, spare, second),
                List.of(a, spare, second))) {
            assertThat(cluster.resumes()).isTrue();
            change(voters);
        }
        assertThat(cluster.resumes()).isTrue();
        for (Node former : List.of(b, c)) {
            former.erase();
            former.start();
        }

        a.powerOff().restore(old).start();
        survey(a, b, c);

        assertThat(a.gate().isOpen()).isFalse();
    }

    /** Only the log can tell the newcomer, since B was not there to be asked when it joined. */
    @Test
    void aNewcomerKnowsOfAWitnessThatWasReplacedBeforeItJoined() {
        found(3);
        b.moveTo(1).start();
        survey(b, a, c);
        b.kill();
        for (List<Node> voters : List.of(List.of(a, b, c, spare), List.of(a, b, spare))) {
            assertThat(cluster.resumes()).isTrue();
            change(voters);
        }
        assertThat(cluster.resumes()).isTrue();

        b.restore(b.moveTo(0).diskWhenItLeft()).start();
        survey(b, spare);

        assertThat(b.gate().isOpen()).isFalse();
    }

    /** With three peers in its file, it knows of the newcomer only because that has called. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aVoterThatSleptThroughAChangeResumesWithTheNewcomerAlone(int listed) {
        found(3, listed);
        b.kill();
        for (List<Node> voters : List.of(List.of(a, b, c, spare), List.of(a, b, spare))) {
            assertThat(cluster.resumes()).isTrue();
            change(voters);
        }
        assertThat(cluster.resumes()).isTrue();
        c.erase();
        a.kill();

        spare.start();
        b.start();
        if (listed == 3) {
            b.process().recovery.heardFrom(spare.member);
        }

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aFormerVoterThatWasErasedDoesNotConfirmAWitnessFromItsDays() {
        found(3);
        b.kill();
        for (List<Node> voters : List.of(List.of(a, b, c, spare), List.of(a, b, spare))) {
            assertThat(cluster.resumes()).isTrue();
            change(voters);
        }
        assertThat(cluster.resumes()).isTrue();
        c.erase();
        b.moveTo(1).start();
        survey(b, a, spare);
        c.start();

        b.restore(b.moveTo(0).diskWhenItLeft()).start();
        survey(b, c);

        assertThat(b.gate().isOpen()).isFalse();
    }

    /** Leaves {@code a} leading, and the spare node caught up. */
    private void found(int voters) {
        found(voters, voters + 2);
    }

    private void found(int voters, int listed) {
        cluster = new Cluster(voters, 2, listed, witnesses);
        founders = cluster.nodes.subList(0, voters);
        a = founders.get(0);
        b = founders.get(1);
        c = cluster.nodes.get(2);
        spare = cluster.nodes.get(voters);
        cluster.establish(a, founders);
        spare.start();
        cluster.survey(spare);
        send(a, spare);
    }

    private void change(List<Node> voters) {
        a.raft().changeVoters(voters.stream().map(node -> node.member).toList());
    }

    /** The leader's whole log reaches these nodes, whether or not it has synced it. */
    private void send(Node leader, Node... followers) {
        for (Node follower : followers) {
            leader.raft().replicate(follower.member, leader.raft().log().size());
        }
        cluster.talk(leader, List.of(followers));
    }

    private void survey(Node asker, Node... answering) {
        cluster.survey(asker, List.of(answering));
    }
}
