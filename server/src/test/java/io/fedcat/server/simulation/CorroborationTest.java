package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.AUDIT;
import static io.fedcat.server.simulation.Wire.Kind.CONFIRM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader reveals an entry only once a majority has reached its running hash. The ledger judges each read. */
class CorroborationTest extends Scene {
    private long shownBefore;

    @BeforeEach
    void establish() {
        cluster.establish(west, all);
        cluster.corroborate();
        shownBefore = cluster.ledger.shown();
    }

    @Test
    void aLeaderThatGoesWrongShowsItToNoWriterAndNoReader() {
        west.process().diverged = true;

        commit(west, all);
        compareHashes(west, all);

        assertThat(cluster.read(west, all).isServed()).isTrue();
        spare.start();
        Incarnation.Read read = spare.process()
                .readAsReplica(
                        west.member, eastSide.stream().map(node -> node.member).toList());
        cluster.exchange(CONFIRM, spare, all);
        spare.process().serveReads();
        assertThat(read.isServed()).isTrue();
        assertThat(cluster.ledger.shown()).isEqualTo(shownBefore);
    }

    @Test
    void aFollowerThatGoesWrongHoldsNothingUp() {
        east.process().diverged = true;

        commit(west, all);
        compareHashes(west, all);

        assertThat(cluster.ledger.shown()).isGreaterThan(shownBefore);
    }

    @Test
    void aMinorityThatSharesTheLeadersErrorIsNotEnough() {
        westSide.forEach(node -> node.process().diverged = true);

        commit(west, all);
        compareHashes(west, all);

        assertThat(cluster.ledger.shown()).isEqualTo(shownBefore);
    }

    @Test
    void aLaterMatchMakesUpForALostAnswer() {
        commit(west, all);
        compareHashes(west, List.of());
        CompletableFuture<Void> first = awaitedOn(west);
        assertThat(first).isNotDone();

        commit(west, westMajority);
        compareHashes(west, westMajority);

        assertThat(first).isCompleted();
    }

    @Test
    void aNewLeaderConfirmsNothingBeforeAnEntryOfItsOwnIsMatched() {
        commit(west, all);
        compareHashes(west, all);
        cluster.campaign(east, eastMajority);
        cluster.replicate(east, eastMajority);
        commit(east, eastMajority);

        assertThat(cluster.read(east, eastMajority).isServed()).isFalse();

        compareHashes(east, eastMajority);
        assertThat(cluster.read(east, eastMajority).isServed()).isTrue();
    }

    @Test
    void aDeposedLeaderLetsItsWritersAskAgain() {
        commit(west, all);
        CompletableFuture<Void> awaited = awaitedOn(west);

        cluster.campaign(east, all);

        assertThat(awaited).isCompletedExceptionally();
        assertHeals();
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

    private static CompletableFuture<Void> awaitedOn(Node leader) {
        return requireNonNull(leader.process().machine.leadership()).onceAllIsRevealed();
    }
}
