package io.fedcat.server.simulation;

import static io.fedcat.server.simulation.Wire.Kind.REPORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Voters that are rescheduled, and come back to a host on which they left a witness. */
class ChangingHostsTest extends Scene {
    @Test
    void aWitnessLeftOnAFormerHostDoesNotClearAnOldDisk() {
        cluster.establish(west, all);
        move(pivot, 1);
        cluster.save(west, westMajority);

        returnWithOldDisk(pivot);
        cluster.survey(pivot, eastSide);

        assertCannotWin(east, eastMajority);
        assertThat(pivot.process().recovery.waitingFor()).contains("another host");
        assertHeals();
    }

    @Test
    void aRemovedVoterOfTheSameNameDoesNotOutdateAWitness() {
        cluster.establish(west, all);
        Member namesake = new Member(pivot.member.name(), "elsewhere", 1, 2);
        byte[] announcement = new ByteWriter().number(1000).toArray();
        all.forEach(node -> node.process().recovery.answer(namesake, announcement));

        pivot.kill().start();
        cluster.survey(pivot, eastSide);

        assertThat(pivot.gate().isCleared()).isTrue();
    }

    /** All the witnesses agree with each other here, so the evidence has to be on the disks. */
    @Test
    void norDoesItWhenTheWholeClusterHasMovedAndReturned() {
        cluster.establish(west, all);
        all.forEach(node -> node.moveTo(1));
        assertHeals();
        cluster.save(cluster.leader().orElseThrow(), all);

        returnWithOldDisk(pivot);
        eastSide.forEach(node -> node.moveTo(0).start());
        eastMajority.forEach(node -> cluster.survey(node, eastMajority));

        assertThat(eastMajority).noneMatch(node -> node.gate().isOpen());
        assertHeals();
    }

    @Test
    void aDiskThatWentBackLearnsOfTheMoveAgainBeforeItCounts() {
        cluster.establish(west, all);
        List<Disk> beforeTheMove = eastSide.stream().map(Node::disk).toList();
        move(pivot, 1);
        for (int i = 0; i < eastSide.size(); i++) {
            eastSide.get(i).restore(beforeTheMove.get(i)).start();
            cluster.survey(eastSide.get(i), westSide);
            assertThat(eastSide.get(i).gate().isCleared()).isTrue();
        }

        returnWithOldDisk(pivot);
        cluster.survey(pivot, eastSide);

        assertThat(pivot.gate().isOpen()).isFalse();
    }

    @Test
    void aVoterDoesNotOpenOnAGenerationThatAnotherHasForgotten() {
        cluster.establish(west, all);
        Disk beforeTheMove = east.disk();
        pivot.moveTo(1).start();
        cluster.round(pivot, all);
        cluster.round(pivot, all);

        // East records the generation and forgets it, and learns from the west side before that has recorded it.
        pivot.process().waitAWhile();
        cluster.deliver(REPORT, pivot, List.of(east));
        cluster.deliverReplies(REPORT, pivot, List.of(east));
        east.restore(beforeTheMove).start();
        cluster.survey(east, without(all, pivot));
        cluster.exchange(REPORT, pivot, all);

        assertThat(pivot.gate().isOpen()).isFalse();
    }

    @Test
    void disksThatAreBadOneAfterAnotherDoNotConfirmAWitness() {
        assumeTrue(voters == 5, "Two disks are bad at once, which must be a minority.");
        cluster.establish(west, all);
        List<Disk> beforeTheMove = eastSide.stream().map(Node::disk).toList();
        move(pivot, 1);
        returnWithOldDisk(pivot);

        pivot.process().waitAWhile();
        for (int i = 0; i < eastSide.size(); i++) {
            Node bad = eastSide.get(i);
            bad.restore(beforeTheMove.get(i)).start();
            cluster.deliver(REPORT, pivot, List.of(bad));
            cluster.deliverReplies(REPORT, pivot, List.of(bad));
            cluster.survey(bad, westSide);
        }
        cluster.exchange(REPORT, pivot, List.of());

        assertThat(pivot.gate().isOpen()).isFalse();
    }

    @Test
    void aVoterThatReturnsWithItsCurrentDiskTakesANewWitness() {
        cluster.establish(west, all);
        move(pivot, 1);
        cluster.save(west, all);
        move(pivot, 0);

        all.forEach(Node::kill);
        eastMajority.forEach(Node::start);

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aMoveThatCouldNotOpenLeavesTheFormerWitnessGood() {
        cluster.establish(west, all);
        westSide.forEach(Node::kill);
        pivot.moveTo(1).start();
        assertThat(cluster.resumes()).isFalse();

        pivot.moveTo(0).start();

        assertThat(cluster.resumes()).isTrue();
    }

    @Test
    void aVoterThatWasVouchedForOnAnotherHostOutdatesItsWitnessToo() {
        cluster.establish(west, all);
        eastSide.forEach(Node::kill);
        pivot.moveTo(1).start();
        cluster.survey(pivot);
        pivot.process().recovery.vouch();
        assertThat(cluster.resumes()).isTrue();
        pivot.kill();
        assertHealsWithout(pivot);

        returnWithOldDisk(pivot);
        cluster.survey(pivot, eastSide);

        assertThat(pivot.gate().isOpen()).isFalse();
    }

    @Test
    void aRestartDoesNotWaitOutTheTimeoutOfAFrozenVoter() {
        cluster.establish(west, all);
        pivot.kill().start();

        for (int step = 0; step < 4; step++) {
            pivot.process().waitAWhile();
            cluster.talk(pivot, eastSide);
        }
        pivot.process().waitAWhile();

        assertThat(pivot.gate().isCleared()).isTrue();
    }

    private void move(Node node, int host) {
        node.moveTo(host).start();
        cluster.survey(node);
        assertThat(node.gate().isCleared()).isTrue();
    }

    private void returnWithOldDisk(Node node) {
        node.restore(node.moveTo(0).diskWhenItLeft()).start();
    }

    private void assertHealsWithout(Node absent) {
        without(all, absent).stream().filter(node -> !node.isUp()).forEach(Node::start);
        assertThat(cluster.resumes()).isTrue();
    }
}
