package io.fedcat.harness.torture.faults;

import static java.util.stream.Collectors.toSet;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Kills aimed at each step of a snapshot's copy and load, and of a change of voters. A run's catalog is so small that these
 * steps would be over at once, so slow links and syncs stretch them. A step shows as a file that comes, goes or is renamed.
 */
record StepFaults(Operator operator, Victims victims, Progress progress) {
    private static final Duration EACH_SYNC = Duration.ofMillis(80);
    private static final Duration EACH_MESSAGE = Duration.ofMillis(40);
    private static final Duration LONGEST_STEP = Duration.ofSeconds(3);
    private static final Duration LOOK_EVERY = Duration.ofMillis(2);
    private static final int MOST_STEPS = 7;

    List<Fault> all() {
        return List.of(
                new Fault("kill-in-copy", Fault.Reach.ALONE, this::killInCopy),
                new Fault("kill-in-change-of-voters", Fault.Reach.ALONE, this::killInChange));
    }

    private Optional<Episode.Blow> killInCopy(Episode episode) {
        LocalNode behind = victims.inOrder(episode).get(0);
        behind.kill();
        progress.demandService(Promise.MAJORITY_SERVES, "without " + behind);
        LocalNode leader = truncateLogs();
        behind.start();
        slowDown(behind, episode);
        Operator.awaitAnswer(behind);
        return killAtAStep(behind, leader, episode);
    }

    private Optional<Episode.Blow> killInChange(Episode episode) {
        LocalNode leaving = victims.inOrder(episode).get(0);
        LocalNode joining = operator.outsider();
        joining.kill();
        joining.wipe();
        joining.forgetWitness();
        joining.start();
        Operator.awaitAnswer(joining);
        LocalNode leader = truncateLogs();
        slowDown(joining, episode);
        operator.toggleVoter(joining);
        operator.afterRecovery(() -> operator.toggleVoter(leaving));
        return killAtAStep(joining, leader, episode);
    }

    /** A voter keeps its log back to the snapshot before the last. Gives the leader. */
    private LocalNode truncateLogs() {
        try (FedcatClient client = operator.cluster().connect()) {
            for (int snapshots = 0; snapshots < 2; snapshots++) {
                Pace.sleep(Duration.ofMillis(100));
                operator.voters().stream()
                        .filter(LocalNode::isRunning)
                        .forEach(voter -> client.cluster()
                                .snapshot(voter.url())
                                .exceptionally(busy -> null)
                                .join());
            }
        }
        return operator.cluster().leader();
    }

    private void slowDown(LocalNode receiver, Episode episode) {
        receiver.slowDisk(EACH_SYNC);
        operator.voters().stream()
                .filter(voter -> !voter.equals(receiver))
                .forEach(voter -> operator.cluster().network().delay(voter, receiver, EACH_MESSAGE));
        episode.onHealing(receiver::healDisk);
        episode.onHealing(operator.cluster().network()::heal);
    }

    private Optional<Episode.Blow> killAtAStep(LocalNode receiver, LocalNode leader, Episode episode) {
        int wanted = 1 + episode.random().nextInt(MOST_STEPS);
        List<LocalNode> killed = Dice.any(
                List.of(List.of(receiver), List.of(leader), List.of(receiver, leader), operator.voters()),
                episode.random());
        int steps = 0;
        Set<Path> files = filesOf(receiver);
        List<Path> newest = new ArrayList<>();
        long stepBegan = System.nanoTime();
        while (steps < wanted && System.nanoTime() - stepBegan < LONGEST_STEP.toNanos()) {
            Pace.sleep(LOOK_EVERY);
            Set<Path> now = filesOf(receiver);
            if (!now.isEmpty() && !now.equals(files)) {
                newest = new ArrayList<>(now);
                newest.removeAll(files);
                files = now;
                steps++;
                stepBegan = System.nanoTime();
            }
        }
        Pace.sleepUpTo(Math.toIntExact(EACH_SYNC.toMillis()), episode.random());
        episode.kill(killed);
        return Episode.Blow.of("%s at step %d of %s, which made %s".formatted(killed, steps, receiver, newest));
    }

    /** Empty if a file went while they were listed. */
    private static Set<Path> filesOf(LocalNode node) {
        try (Stream<Path> tree = Files.walk(node.dataDir())) {
            return tree.map(node.dataDir()::relativize).collect(toSet());
        } catch (IOException | UncheckedIOException changing) {
            return Set.of();
        }
    }
}
