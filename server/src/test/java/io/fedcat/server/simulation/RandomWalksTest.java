package io.fedcat.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded walks, judged by the {@link Ledger} at every step. For more of them, pass {@code -Dwalks=N}. */
class RandomWalksTest {
    private static final int WALKS = Integer.getInteger("walks", 500);

    @ParameterizedTest(name = "{0} founders")
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void noPromiseBreaksAndServiceResumes(int founders, @TempDir Path witnesses) {
        walk(founders, false, witnesses);
    }

    @ParameterizedTest(name = "{0} founders")
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void noPromiseBreaksWhileVotersChangeHosts(int founders, @TempDir Path witnesses) {
        walk(founders, true, witnesses);
    }

    @ParameterizedTest(name = "{0} founders")
    @ValueSource(ints = {2, 3, 5})
    void noReadReplicaServesAStaleCut(int founders, @TempDir Path witnesses) {
        long served = 0;
        for (long seed = 0; seed < WALKS / 2; seed++) {
            Walk walk = new Walk(seed, founders, seed % 4 > 1, witnesses).withReplicas();
            try {
                walk.run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("With seed " + seed + ": " + e.getMessage() + walk.cluster, e);
            }
            served += walk.replicaReads.stream()
                    .filter(Incarnation.Read::isServed)
                    .count();
            walk.cluster.nodes.forEach(Node::kill);
        }
        assertThat(served).isPositive();
    }

    @ParameterizedTest(name = "{0} founders")
    @ValueSource(ints = {2, 3})
    void nothingSavedIsLostWhileOneOfTwoDisksIsBad(int founders, @TempDir Path witnesses) {
        long badDisks = 0;
        for (long seed = 0; seed < WALKS / 2; seed++) {
            Walk walk = new Walk(seed, founders, seed % 4 > 1, witnesses).withOneOfTwoBad();
            try {
                walk.run();
                walk.cluster.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
                // It may have to wait for an operator. The ledger judges whatever it does.
                walk.cluster.resumes();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("With seed " + seed + ": " + e.getMessage() + walk.cluster, e);
            }
            badDisks += walk.badDisks;
            walk.cluster.nodes.forEach(Node::kill);
        }
        assertThat(badDisks).isPositive();
    }

    @ParameterizedTest(name = "{0} founders")
    @ValueSource(ints = {1, 2, 3, 5})
    void noPromiseBreaksWhileLeadersWaitForMatchingHashes(int founders, @TempDir Path witnesses) {
        long shown = 0;
        for (long seed = 0; seed < WALKS / 5; seed++) {
            Walk walk = new Walk(seed, founders, seed % 4 > 1, witnesses).withReplicas();
            walk.cluster.corroborate();
            try {
                walk.run();
                shown += walk.cluster.ledger.shown();
                assertResumes(walk.cluster, seed % 3 == 0);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("With seed " + seed + ": " + e.getMessage() + walk.cluster, e);
            }
            walk.cluster.nodes.forEach(Node::kill);
        }
        assertThat(shown).isPositive();
    }

    private static void walk(int founders, boolean movesHosts, Path witnesses) {
        long reads = 0;
        long leaderlessReads = 0;
        long badDisks = 0;
        long voterChanges = 0;
        for (long seed = 0; seed < WALKS; seed++) {
            Walk walk = new Walk(seed, founders, movesHosts, witnesses);
            try {
                walk.run();
                assertResumes(walk.cluster, seed % 3 == 0);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("With seed " + seed + ": " + e.getMessage() + walk.cluster, e);
            }
            reads += walk.reads.stream().filter(Incarnation.Read::isServed).count();
            leaderlessReads += walk.reads.stream()
                    .filter(read -> read.isServed() && read.neededNoLeader())
                    .count();
            badDisks += walk.badDisks;
            voterChanges += walk.voterChanges;
            // Left to the collector, their open witnesses could use up the process's files.
            walk.cluster.nodes.forEach(Node::kill);
        }
        // Walks in which nothing happens would prove nothing.
        assertThat(new long[] {reads, leaderlessReads, badDisks, voterChanges}).doesNotContain(0);
    }

    /** An outsider's log sets no floor, however long it is. */
    private static boolean mayBeVoter(Cluster cluster, Node node) {
        Disk committed = Disk.EMPTY.with(cluster.ledger.committed());
        return Stream.concat(Stream.of(committed), cluster.nodes.stream().map(Node::disk))
                .anyMatch(disk -> disk.voters().all().contains(node.member));
    }

    private static void assertResumes(Cluster cluster, boolean afterAPowerLoss) {
        if (afterAPowerLoss) {
            cluster.nodes.forEach(Node::powerOff);
        }
        cluster.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
        if (!cluster.resumes()) {
            // The one stall that is meant: the best log is on a voter that knows that it once had a better one.
            Node best = Collections.max(
                    cluster.nodes.stream()
                            .filter(node -> mayBeVoter(cluster, node))
                            .toList(),
                    Comparator.comparing(node -> node.disk().log().end()));
            assertThat(best.gate().knowsOfLoss())
                    .as("service resumes, or waits for an operator")
                    .isTrue();
            best.process().recovery.vouch();
            assertThat(cluster.resumes())
                    .as("service resumes once the operator has vouched")
                    .isTrue();
        }
    }
}
