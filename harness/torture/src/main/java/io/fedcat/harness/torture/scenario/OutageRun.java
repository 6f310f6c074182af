package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.checks.OutageCheck;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Elections;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.peak.PeakLoad;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Sustained commits, and then the loss of a majority while the load goes on. The usual workload runs too, with all its
 * checks. {@link OutageCheck} judges how the service held up and came back.
 */
final class OutageRun {
    /** Enough for a node's tables and caches, but not for the history of {@link #COMMITS_BEFORE} commits as well. */
    static final String HEAP = "384m";

    static final int DEFAULT_REPLICAS = 3;

    /** A count and not a time, so that a slow machine builds up the same history. */
    private static final int COMMITS_BEFORE = 200_000;

    /** Within the retention, so that none of that history has been freed yet. */
    private static final Duration MAX_BUILD_UP = Duration.ofMinutes(8);

    /** Commits that have stalled for this long will not reach their count, and the run has failed already. */
    private static final Duration HOPELESS_LAG = Duration.ofSeconds(20);

    /** Past the time that writers get to catch up, so that the check sees whether they stay caught up. */
    private static final Duration AFTERMATH = OutageCheck.WRITERS_CATCH_UP.plusSeconds(15);

    private final Stage stage;
    private final Recorder recorder;
    private final LocalCluster cluster;
    private final PrintWriter log;

    OutageRun(Stage stage, PrintWriter log) {
        this.stage = stage;
        this.recorder = stage.recorder();
        this.cluster = stage.cluster()
                .orElseThrow(
                        () -> new IllegalArgumentException("This scenario kills its own nodes; leave out --catalog"));
        this.log = log;
    }

    void play() {
        FaultRun.underLoad(stage, log, workers -> {
            try (PeakLoad peak = new PeakLoad(stage.wire(), stage.plan().seed())) {
                peak.start(stage.tables());
                buildUpHistory(peak);
                loseMajority();
            }
            List<LocalNode> dead =
                    cluster.nodes().stream().filter(node -> !node.isRunning()).toList();
            dead.forEach(node -> recorder.recordUnmet(Promise.NODES_STAY_UP, node + " to run; see its log"));
            return dead.isEmpty();
        });
    }

    private void buildUpHistory(PeakLoad peak) {
        log.printf("%14s  the peak load is running%n", Call.at(recorder.now()));
        recorder.demand(
                Promise.SCENARIO,
                () -> "%d commits before the outage; found %d".formatted(COMMITS_BEFORE, peak.commitsSaved()),
                MAX_BUILD_UP,
                () -> peak.commitsSaved() >= COMMITS_BEFORE || peak.writersLag().compareTo(HOPELESS_LAG) > 0);
        log.printf(
                "%14s  %d commits are saved, and the writers are %d ms behind%n",
                Call.at(recorder.now()), peak.commitsSaved(), peak.writersLag().toMillis());
    }

    private void loseMajority() {
        List<LocalNode> voters = new ArrayList<>(cluster.nodes());
        voters.removeIf(LocalNode::isReplica);
        Random random = new Random(new SplittableRandom(stage.plan().seed()).nextLong());
        Collections.shuffle(voters, random);
        List<LocalNode> victims = List.copyOf(voters.subList(0, voters.size() / 2 + 1));
        long termBefore = highestTerm(voters);

        victims.forEach(LocalNode::kill);
        long killedAt = recorder.now();
        log.printf("%14s  killed %s%n", Call.at(killedAt), victims);
        Pace.sleep(stage.plan().length().dividedBy(2));

        List<String> stranded = cluster.nodes().stream().map(LocalNode::name).toList();
        recorder.record(new FaultDealt(OutageCheck.FAULT, victims.toString(), killedAt, recorder.now(), stranded));
        victims.forEach(LocalNode::start);
        log.printf("%14s  restarted them%n", Call.at(recorder.now()));
        Pace.sleep(AFTERMATH);
        recorder.record(new Elections(highestTerm(voters) - termBefore));
    }

    private long highestTerm(List<LocalNode> voters) {
        return stage.await(
                "a voter to tell its term",
                () -> voters.stream()
                        .flatMap(voter -> voter.status().stream())
                        .map(NodeStatus::term)
                        .max(Comparator.naturalOrder()));
    }
}
