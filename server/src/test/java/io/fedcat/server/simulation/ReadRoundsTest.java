package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The two ways in which a read is confirmed, and how they bear on each other. The ledger judges each read. */
class ReadRoundsTest extends Scene {
    @Test
    void aDeposedLeaderServesNothing() {
        cluster.establish(west, all);
        cluster.establish(east, eastMajority);

        assertThat(cluster.read(west, westMajority).isServed()).isFalse();
    }

    @Test
    void aMajorityWithEqualLogsServesWithoutALeader() {
        cluster.establish(west, all);
        cluster.replicate(west, all);
        assertThat(cluster.read(east, all).isServed()).isTrue();
        westSide.forEach(Node::kill);

        assertThat(cluster.read(east, eastMajority).isServed()).isTrue();
    }

    @Test
    void aMajorityWhoseLogsDifferDoesNot() {
        cluster.establish(west, all);
        cluster.replicate(west, all);
        assertThat(cluster.read(east, all).isServed()).isTrue();
        cluster.save(west, westMajority);
        westSide.forEach(Node::kill);

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
    }

    @Test
    void anOldDiskDoesNotMakeLogsEqual() {
        cluster.establish(west, all);
        cluster.replicate(west, all);
        assertThat(cluster.read(east, all).isServed()).isTrue();
        Disk before = pivot.disk();
        cluster.save(west, westMajority);
        pivot.powerOff().restore(before).start();
        cluster.survey(pivot);

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
    }

    @Test
    void theLeaderDoesNotGoBackOnWhatItsFollowersServedWithoutIt() {
        cluster.establish(west, all);
        west.raft().write();
        west.raft().replicate();
        cluster.deliver(APPEND, west, eastMajority);

        cluster.read(east, eastMajority);
        cluster.read(east, eastMajority);
        cluster.read(west, westMajority);
        resumePivot();
        cluster.read(west, westMajority);

        assertHeals();
    }

    @Test
    void equalLogsDoNotRevealWhatTheLeaderHasNotApplied() {
        cluster.establish(west, all);
        cluster.read(pivot, all);
        cluster.read(east, all);
        west.raft().write();
        west.raft().sync();
        for (int trip = 0; trip < 2; trip++) {
            west.raft().replicate();
            cluster.exchange(APPEND, west, all);
        }
        east.raft().apply();

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
        assertThat(cluster.read(east, all).isServed()).isTrue();
        assertThat(cluster.ledger.shown()).isLessThan(east.process().machine.appliedIndex());
        assertThat(cluster.read(west, westMajority).isServed()).isTrue();
        assertHeals();
    }

    @Test
    void aLeaderDoesNotGoBackOnWhatItAnnouncedAndHasNotApplied() {
        cluster.establish(west, all);
        west.raft().write();
        west.raft().sync();
        for (int trip = 0; trip < 2; trip++) {
            west.raft().replicate();
            cluster.exchange(APPEND, west, westMajority);
        }
        pivot.raft().apply();
        assertThat(cluster.read(pivot, westMajority).isServed()).isTrue();

        assertThat(cluster.read(west, with(eastSide, pivot)).isServed()).isTrue();
    }

    /** Figure 8 of the Raft paper. The ledger objects if the round declares the old entry committed. */
    @Test
    void anEntryThatReachedAMajorityAfterItsTermIsNotCommitted() {
        cluster.establish(west, all);
        west.raft().write();
        cluster.replicate(west, List.of());
        int end = west.raft().log().size();
        cluster.campaign(east, eastMajority);
        east.raft().sync();
        cluster.campaign(west, westMajority);
        cluster.campaign(west, westMajority);
        westMajority.forEach(node -> west.raft().replicate(node.member, end));
        cluster.exchange(APPEND, west, westMajority);

        assertThat(cluster.read(pivot, westMajority).isServed()).isFalse();

        westSide.forEach(Node::kill);
        cluster.campaign(east, eastMajority);
        cluster.establish(east, eastMajority);
        assertHeals();
    }
}
