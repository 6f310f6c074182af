package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.CONFIRM;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The rounds in which a read replica counts the quorum itself. The ledger judges each read. */
class ReplicaRoundsTest extends Scene {
    @Test
    void theLeaderAndJustEnoughFollowersConfirmARead() {
        cluster.establish(west, all);

        assertThat(isServed(west, eastSide)).isTrue();
    }

    @Test
    void theReplicaIsNoPartOfTheQuorum() {
        cluster.establish(west, all);

        assertThat(isServed(west, without(eastSide, east))).isFalse();
    }

    @Test
    void aDeposedLeaderIsNotConfirmed() {
        cluster.establish(west, all);
        cluster.establish(east, eastMajority);

        assertThat(isServed(west, without(westMajority, west))).isFalse();
    }

    /** The old leader's term is no later than the new leader's, so it helps to make a quorum for the new one. */
    @Test
    void aQuorumForTheNewLeaderDoesNotConfirmTheOldLeadersEntry() {
        cluster.establish(west, all);
        cluster.establish(east, eastMajority);

        assertThat(isServed(west, eastSide)).isFalse();
    }

    @Test
    void aFollowerThatHasForgottenALaterTermDoesNotConfirmTheOldLeader() {
        cluster.establish(west, all);
        Disk before = pivot.disk();
        cluster.establish(east, eastMajority);
        pivot.powerOff().restore(before).start();

        assertThat(isServed(west, without(westMajority, west))).isFalse();
    }

    private boolean isServed(Node leader, List<Node> followers) {
        spare.start();
        Incarnation.Read read = spare.process()
                .readAsReplica(
                        leader.member,
                        followers.stream().map(node -> node.member).toList());
        cluster.exchange(CONFIRM, spare, all);
        spare.process().serveReads();
        return read.isServed();
    }
}
