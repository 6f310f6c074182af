package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the model checker left out: known losses, operators, unsynced writes, truncation and changes of the voters. */
class BeyondTheModelTest extends Scene {
    @Test
    void aVoterWithAnEmptyDiskCastsNoVoteEvenForTheBestLog() {
        cluster.establish(west, all);
        pivot.powerOff().restore(Disk.EMPTY).start();
        cluster.survey(pivot);

        assertCannotWin(east, eastMajority);
        assertHeals();
    }

    @Test
    void aVoterWhoseWitnessShowsALossCastsNoVoteEvenForTheBestLog() {
        cluster.establish(west, all);
        pivot.restoreOldest();
        resumePivot();

        assertCannotWin(east, eastMajority);
        assertHeals();
    }

    @Test
    void aKnownLossIsNotMadeGoodByEveryoneElseHavingLostItToo() {
        cluster.establish(west, all);
        List<Disk> backups = all.stream().map(Node::disk).toList();
        cluster.save(west, all);
        for (int i = 0; i < voters; i++) {
            all.get(i).restore(backups.get(i)).start();
        }

        assertThat(cluster.resumes()).isFalse();
        assertThat(cluster.up()).noneMatch(node -> node.gate().isCleared());
    }

    @Test
    void emptyDisksNeverFoundACluster() {
        all.forEach(node -> node.powerOff().restore(Disk.EMPTY).start());

        assertThat(cluster.resumes()).isFalse();
        assertThat(cluster.up()).noneMatch(node -> node.gate().isOpen());
    }

    @Test
    void aRebootedVoterWaitsForADeadOneUntilAnOperatorVouches() {
        cluster.establish(west, all);
        westSide.forEach(Node::kill);
        pivot.powerOff().start();

        assertThat(cluster.resumes()).isFalse();
        assertThat(pivot.process().recovery.waitingFor()).contains(west.member.name(), "have not answered", "vouch");

        pivot.process().recovery.vouch();
        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void anyMajorityResumesAfterAllWereKilledWithAnEntrySentAndNotSynced() {
        cluster.establish(west, all);
        west.raft().write();
        west.raft().replicate();
        cluster.exchange(APPEND, west, List.of(east));
        all.forEach(Node::kill);

        westMajority.forEach(Node::start);

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aLeaderReportsWhatItHasSentSinceItWillCountTheAcknowledgement() {
        cluster.establish(west, all);
        Disk before = pivot.disk();
        west.raft().write();
        west.raft().replicate();
        cluster.exchange(APPEND, west, List.of(pivot));
        pivot.powerOff().restore(before).start();
        cluster.survey(pivot);
        cluster.replicate(west, westSide);
        assertThat(cluster.ledger.shown()).isEqualTo(west.raft().log().size());

        assertCannotWin(east, eastMajority);
        assertHeals();
    }

    @Test
    void aTruncationIsNotTakenForALoss() {
        cluster.establish(west, all);
        west.raft().write();
        west.raft().write();
        cluster.replicate(west, List.of());
        cluster.campaign(east, eastMajority);
        cluster.replicate(east, all);
        assertThat(west.disk().log().size()).isEqualTo(3);

        west.kill().start();
        cluster.survey(west, without(all, east));

        assertThat(west.gate().isCleared()).isTrue();
    }

    @Test
    void aKillBetweenATruncationAndTheNextAppendDoesNotBlockAMajority() {
        cluster.establish(west, all);
        west.raft().write();
        cluster.replicate(west, List.of());
        cluster.campaign(east, eastMajority);
        west.killAfterTruncating();
        cluster.replicate(east, List.of(west));
        assertThat(west.isUp()).isFalse();
        eastSide.forEach(Node::kill);

        west.start();

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aVoterThatForgotALaterTermThanTheLeadersStillCatchesUp() {
        cluster.establish(west, all);
        cluster.campaign(pivot, List.of());

        pivot.restore(Disk.EMPTY);

        assertHeals();
    }

    @Test
    void anOldDiskAsksTheVotersOfTheBestLog() {
        cluster.establish(west, all);
        spare.start();
        changeVoters(with(all, spare));
        spare.kill();

        forget(pivot);

        assertThat(pivot.gate().isOpen()).isFalse();
        assertThat(pivot.process().recovery.waitingFor()).contains("[" + spare + "] have not answered");
    }

    @Test
    void aDeadVoterIsReplacedThoughItNeverAnswers() {
        cluster.establish(west, all);
        east.kill();
        spare.start();
        assertThat(cluster.resumes()).isTrue();

        changeVoters(with(all, spare));
        changeVoters(with(without(all, east), spare));

        assertThat(cluster.read(spare, cluster.nodes).isServed()).isTrue();
    }

    @Test
    void anEntryThatOnlyAnOutsiderHoldsDoesNotBlockRecovery() {
        cluster.establish(west, all);
        spare.start();
        cluster.survey(spare);
        west.raft().write();
        west.raft().replicate(spare.member, west.raft().log().size());
        cluster.deliver(APPEND, west, List.of(spare));
        assertThat(spare.disk().log().size()).isGreaterThan(west.disk().log().size());

        all.forEach(Node::powerOff);

        assertHeals();
    }

    @Test
    void aVoterIsNotTakenForAnOutsiderOnTheWordOfOldDisks() {
        cluster.establish(west, all);
        spare.start();
        changeVoters(with(all, spare));
        forget(pivot);
        spare.powerOff().restore(Disk.EMPTY).start();

        for (int round = 0; round < Cluster.ROUNDS_TO_OPEN; round++) {
            cluster.round(spare, List.of(pivot));
            cluster.exchange(Wire.Kind.CONFIRM, spare, all);
        }

        assertThat(spare.gate().isOpen()).isFalse();
    }

    @Test
    void aDiskFromWhenItsVoterWasAloneDoesNotLeadAlone() {
        cluster.establish(west, all);
        for (int size = voters - 1; size > 0; size--) {
            changeVoters(all.subList(0, size));
            all.get(size).erase();
        }
        Disk alone = west.disk();
        east.start();
        changeVoters(List.of(west, east));

        west.restore(alone).start();
        cluster.survey(west, List.of());
        assertCannotWin(west, List.of());

        west.powerOff().start();
        cluster.survey(west, List.of());
        assertCannotWin(west, List.of());
    }

    private void changeVoters(List<Node> next) {
        List<Member> members = next.stream().map(node -> node.member).toList();
        assertThat(cluster.resumes()).isTrue();
        west.raft().changeVoters(members);
        assertThat(cluster.resumes()).isTrue();
        assertThat(west.raft().voters().all()).isEqualTo(members);
    }
}
