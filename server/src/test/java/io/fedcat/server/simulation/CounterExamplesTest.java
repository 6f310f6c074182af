package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.APPEND;
import static io.fedcat.server.simulation.Wire.Kind.REPORT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The runs by which a model checker broke simpler rules than the one in {@code journal/decisions/old-disks.md}, each played against
 * the real gate. The one that needs a reply to reach a later process is in {@code PeersTest}.
 */
class CounterExamplesTest extends Scene {
    @Test
    void aVoterThatForgotItsVoteDoesNotVoteAgainInThatTerm() {
        cluster.campaign(west, westMajority);
        forget(pivot);

        cluster.campaign(east, eastMajority);

        assertThat(east.leads()).isFalse();
        assertHeals();
    }

    @Test
    void aVoterThatForgotItsVoteDoesNotStandInThatTerm() {
        cluster.campaign(west, westMajority);
        forget(pivot);

        cluster.campaign(pivot, eastMajority);

        assertThat(pivot.leads()).isFalse();
        assertHeals();
    }

    @Test
    void aVoterThatForgotTheNewLeaderDoesNotServeTheOldOne() {
        cluster.establish(west, all);
        cluster.establish(east, eastMajority);
        long saved = cluster.ledger.shown();
        forget(pivot);

        assertThat(cluster.read(west, westMajority).isServed()).isFalse();
        west.raft().write();
        cluster.replicate(west, westMajority);

        assertThat(cluster.ledger.shown()).isEqualTo(saved);
        assertHeals();
    }

    @Test
    void aVoterThatForgotACommitDoesNotElectALeaderWithoutIt() {
        cluster.establish(west, westMajority);
        forget(pivot);

        assertCannotWin(east, eastMajority);
        assertHeals();
    }

    @Test
    void aVoterThatForgotACommitDoesNotLeadWithoutIt() {
        cluster.establish(west, westMajority);
        forget(pivot);

        assertCannotWin(pivot, eastMajority);
        assertHeals();
    }

    @Test
    void aClosedVoterAcknowledgesNothing() {
        cluster.campaign(west, all);
        cluster.campaign(east, eastMajority);
        pivot.powerOff().restoreOldest().start();

        cluster.replicate(west, westMajority);

        assertThat(pivot.disk().log()).isEqualTo(Log.EMPTY);
        assertHeals();
    }

    @Test
    void aVotersOwnTermCountsWhenNoOtherRemembersIt() {
        cluster.campaign(west, westMajority);
        pivot.powerOff().restore(pivot.disk().with(1, null)).start();
        cluster.survey(pivot);
        pivot.powerOff().start();
        westSide.forEach(node -> node.powerOff().restoreOldest().start());
        cluster.survey(pivot);

        cluster.campaign(east, eastMajority);

        assertThat(east.leads()).isFalse();
        assertHeals();
    }

    @Test
    void aVotersOwnLogCountsWhenNoOtherHoldsIt() {
        cluster.establish(west, westMajority);
        pivot.powerOff().start();
        westSide.forEach(node -> node.powerOff().restoreOldest().start());
        cluster.survey(pivot);
        pivot.restoreOldest();
        resumePivot();

        assertCannotWin(east, eastMajority);
    }

    @Test
    void aVoterIsNotClearedWhileItsDiskLacksATermThatItVotedIn() {
        cluster.campaign(west, westMajority);

        forget(pivot);

        assertThat(pivot.gate().isOpen()).isTrue();
        assertThat(pivot.gate().isCleared()).isFalse();
        assertHeals();
    }

    @Test
    void answersToEarlierRoundsDoNotMakeUpForSilence() {
        pivot.powerOff().start();
        announceGeneration(pivot);

        for (List<Node> answering : List.of(all, westSide, eastSide, all)) {
            cluster.round(pivot, answering);
            assertThat(pivot.gate().isOpen()).isFalse();
        }
        cluster.round(pivot, all);

        assertThat(pivot.gate().isOpen()).isTrue();
    }

    @Test
    void allButOneOfTheOthersAreNotEnough() {
        cluster.campaign(west, List.of(pivot));
        pivot.powerOff().restoreOldest().start();

        cluster.survey(pivot, without(all, west));
        cluster.campaign(east, eastMajority);

        assertThat(east.leads()).isFalse();
        assertHeals();
    }

    /** The entry passes behind the asker's back, from one that has yet to answer to one that already has. */
    @Test
    void aRoundDoesNotCountIfAVoterRestartedDuringIt() {
        List<Node> others = without(all, west);
        cluster.campaign(west, westMajority);
        cluster.replicate(west, List.of(pivot));
        pivot.powerOff().restoreOldest().start();
        announceGeneration(pivot);
        cluster.round(pivot, all);

        pivot.process().waitAWhile();
        cluster.deliver(REPORT, pivot, others);
        west.raft().replicate();
        cluster.exchange(APPEND, west, westSide);
        assertThat(cluster.ledger.committed().size()).isOne();
        west.powerOff().restoreOldest().start();
        cluster.exchange(REPORT, pivot, all);

        assertCannotWin(east, eastMajority);
    }

    @Test
    void aClosedVoterLeavesNoWitness() {
        cluster.campaign(west, westMajority);
        pivot.powerOff().restoreOldest().start();
        pivot.kill().start();
        cluster.survey(pivot, eastSide);

        cluster.campaign(east, eastMajority);

        assertThat(east.leads()).isFalse();
        assertHeals();
    }

    @Test
    void theWitnessRemembersTheTerm() {
        cluster.campaign(west, westMajority);
        pivot.restoreOldest();
        resumePivot();

        cluster.campaign(east, eastMajority);

        assertThat(east.leads()).isFalse();
        assertHeals();
    }

    @Test
    void theWitnessRemembersTheFloor() {
        cluster.establish(west, westMajority);
        forget(pivot);
        resumePivot();

        assertCannotWin(east, eastMajority);
        assertHeals();
    }

    @Test
    void votersBelowTheFloorStillElectOneThatHasReachedIt() {
        cluster.campaign(west, westMajority);
        west.raft().sync();

        all.forEach(Node::powerOff);

        assertHeals();
    }

    @Test
    void closedVotersAnswerEachOther() {
        cluster.establish(west, all);

        all.forEach(Node::powerOff);

        assertHeals();
    }

    @Test
    void aFloorThatNoDiskReachesAnyMoreIsReplaced() {
        cluster.campaign(west, westMajority);
        west.raft().sync();
        without(all, west).forEach(node -> node.powerOff().start());
        without(all, west).forEach(cluster::survey);

        west.powerOff().restoreOldest();

        assertHeals();
    }

    /** Two rounds from here, the node can open. */
    private void announceGeneration(Node node) {
        cluster.round(node, all);
        cluster.round(node, all);
    }
}
