package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.AUDIT;
import static io.fedcat.server.simulation.Wire.Kind.CONFIRM;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The west leads and then the east, while the pivot stores entries and applies none. The ledger judges each read. */
class SuccessionTest extends Scene {
    @BeforeEach
    void establish() {
        cluster.establish(west, all);
        cluster.corroborate();
        commit(west, all);
        compareHashes(west, all);
        cluster.wire.drain(message -> message.kind() == CONFIRM);
        pivot.process().slow = true;
        commit(west, all);
        compareHashes(west, all);
    }

    @Test
    void theNewLeaderOfThreeServesCutsButSavesNothingBeforeItsFollowerHasApplied() {
        long shown = cluster.ledger.shown();

        electEast();

        assertThat(cluster.read(east, eastMajority).isServed()).isEqualTo(voters == 3);
        assertThat(cluster.ledger.shown()).isEqualTo(shown);
    }

    @Test
    void itWaitsIfTheOtherFollowerHelpedToRevealMore() {
        revealWithThePivot();

        electEast();

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
    }

    @Test
    void itWaitsIfThatFollowerHasSinceRestarted() {
        revealWithThePivot();
        pivot.kill().start();
        cluster.survey(pivot);
        pivot.process().slow = true;

        electEast();

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
    }

    @Test
    void aRestartedFollowerWillDoOnceARoundHasBoundedWhatItAttestedBefore() {
        pivot.kill().start();
        cluster.survey(pivot);
        pivot.process().slow = true;
        commit(west, all);
        compareHashes(west, all);
        cluster.exchange(CONFIRM, pivot, all);

        electEast();

        assertThat(cluster.read(east, eastMajority).isServed()).isEqualTo(voters == 3);
    }

    @Test
    void theOldLeaderRevealsNoMoreOnceTheNewOneMayServe() {
        commit(west, all);
        west.process().runLoop();
        electEast();
        long shown = cluster.ledger.shown();

        pivot.process().slow = false;
        cluster.exchange(AUDIT, west, westMajority);

        assertThat(cluster.ledger.shown()).isEqualTo(shown);
    }

    @Test
    void aNewLeaderThatHadGoneWrongServesNothing() {
        east.process().diverged = true;
        commit(west, all);
        compareHashes(west, all);

        electEast();

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();
    }

    private void revealWithThePivot() {
        long shown = cluster.ledger.shown();
        pivot.process().slow = false;
        commit(west, all);
        compareHashes(west, westMajority);
        pivot.process().slow = true;
        assertThat(cluster.ledger.shown()).isGreaterThan(shown);
    }

    private void electEast() {
        cluster.campaign(east, eastMajority);
        cluster.replicate(east, eastMajority);
        commit(east, eastMajority);
        compareHashes(east, eastMajority);
        assertThat(east.process().machine.leadership()).isNotNull();
    }

    private void commit(Node leader, List<Node> followers) {
        leader.raft().write();
        cluster.replicate(leader, followers);
    }

    private void compareHashes(Node leader, List<Node> answering) {
        leader.process().runLoop();
        cluster.exchange(AUDIT, leader, answering);
        leader.process().runLoop();
    }
}
