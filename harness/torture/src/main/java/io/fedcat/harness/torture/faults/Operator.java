package io.fedcat.harness.torture.faults;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows who the voters are, and after each episode does what an operator may: restart a node, or give it a new disk. */
final class Operator {
    /** The promise is of a few seconds. */
    private static final Duration TIME_TO_LIST = Duration.ofSeconds(15);

    private static final Duration TIME_TO_START = Duration.ofSeconds(20);

    private final LocalCluster cluster;
    private final Progress progress;
    private final Recorder recorder;
    private final List<LocalNode> voters;
    private final Map<LocalNode, Runnable> repairs = new LinkedHashMap<>();
    private CompletableFuture<Boolean> voterChange = CompletableFuture.completedFuture(true);
    private @Nullable Runnable nextVoterChange;
    private LocalNode leader;

    Operator(LocalCluster cluster, List<LocalNode> voters, Progress progress, Recorder recorder) {
        this.cluster = cluster;
        this.voters = new ArrayList<>(voters);
        this.progress = progress;
        this.recorder = recorder;
        this.leader = cluster.leader();
    }

    LocalCluster cluster() {
        return cluster;
    }

    /** As they will be once the change under way, if any, is done. */
    List<LocalNode> voters() {
        return List.copyOf(voters);
    }

    /** The voters, and then the read replicas. */
    List<LocalNode> serving() {
        return Stream.concat(voters.stream(), cluster.replicas().stream()).toList();
    }

    LocalNode outsider() {
        return cluster.nodes().stream()
                .filter(node -> !voters.contains(node) && !node.isReplica())
                .findFirst()
                .orElseThrow();
    }

    /** As of the last recovery. */
    LocalNode leader() {
        return leader;
    }

    /** Allows a node to stop. The repair is done when it has stopped, or else once it has served again. */
    void suspect(LocalNode node, Runnable repair) {
        repairs.put(node, repair);
    }

    /** Starts to add or remove a voter, and keeps at it through whatever faults there are. */
    void toggleVoter(LocalNode node) {
        boolean removing = voters.remove(node);
        if (!removing) {
            voters.add(node);
        }
        voterChange = CompletableFuture.supplyAsync(
                () -> {
                    try (FedcatClient client = cluster.connect()) {
                        return Pace.until(
                                Progress.PATIENCE,
                                () -> (removing
                                                ? client.cluster().removeVoter(node.name())
                                                : client.cluster().addVoter(node.member()))
                                        .handle((now, failure) -> failure == null)
                                        .join());
                    }
                },
                task -> new Thread(task, "operator").start());
    }

    void afterRecovery(Runnable changeVoters) {
        nextVoterChange = changeVoters;
    }

    /** Demands that every voter serves again, with a sound disk, and every read replica. Says whether they do. */
    boolean recover() {
        if (!awaitVoters()) {
            return false;
        }
        if (!repairs.isEmpty()) {
            List.copyOf(repairs.keySet()).forEach(this::repair);
            return recover();
        }
        if (nextVoterChange != null) {
            nextVoterChange.run();
            nextVoterChange = null;
            return recover();
        }
        leader = cluster.leader();
        return cluster.replicas().isEmpty() || (awaitReplicas() && demandReplicasListed());
    }

    /** Demands that every voter lists the read replicas that run, and no others. */
    boolean demandReplicasListed() {
        Set<Member> running = cluster.replicas().stream()
                .filter(LocalNode::isRunning)
                .map(LocalNode::member)
                .collect(Collectors.toSet());
        return recorder.demand(
                Promise.REPLICAS_LISTED,
                () -> "each voter to list " + running + "; found " + states(),
                TIME_TO_LIST,
                () -> voters.stream()
                        .allMatch(voter -> voter.status()
                                .filter(status -> Set.copyOf(status.replicas()).equals(running))
                                .isPresent()));
    }

    /** Waits for a node that was started to say anything at all, or to stop. */
    static void awaitAnswer(LocalNode node) {
        Pace.until(TIME_TO_START, () -> !node.isRunning() || node.status().isPresent());
    }

    private boolean awaitReplicas() {
        Set<String> names = cluster.replicas().stream().map(LocalNode::name).collect(Collectors.toSet());
        return recorder.demand(
                Promise.REPLICA_SERVES, () -> names + " to serve; found " + states(), Progress.PATIENCE, () -> {
                    cluster.replicas().stream()
                            .filter(node -> !node.isRunning())
                            .forEach(this::repair);
                    return progress.allServe(names);
                });
    }

    private boolean awaitVoters() {
        Set<String> names = voters.stream().map(LocalNode::name).collect(Collectors.toSet());
        boolean serving = recorder.demand(
                Promise.PROGRESS, () -> voters + " to serve; found " + states(), Progress.PATIENCE, () -> {
                    cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(this::repair);
                    return voterChange.isDone() && progress.allServe(names);
                });
        return serving
                && recorder.demand(
                        Promise.VOTERS_CHANGE,
                        () -> "the voters to be " + voters + "; found " + states(),
                        Progress.PATIENCE,
                        () -> voterChange.join() && hasVoters(names));
    }

    private boolean hasVoters(Set<String> names) {
        try (FedcatClient client = cluster.connect()) {
            return client.cluster()
                    .voters()
                    .thenApply(now -> now.voters().stream()
                            .map(Member::name)
                            .collect(Collectors.toSet())
                            .equals(names))
                    .exceptionally(unavailable -> false)
                    .join();
        }
    }

    private void repair(LocalNode node) {
        Runnable repair = repairs.remove(node);
        if (repair == null) {
            recorder.recordUnmet(Promise.NODES_STAY_UP, node + " to run; found that it ended with " + node.exitCode());
            throw new IllegalStateException(node + " stopped by itself; see " + node.logFile());
        }
        node.kill();
        repair.run();
        node.start();
    }

    private String states() {
        return cluster.nodes().stream()
                .map(node -> node.status().map(NodeStatus::toString).orElse(node + " silent"))
                .toList()
                .toString();
    }
}
