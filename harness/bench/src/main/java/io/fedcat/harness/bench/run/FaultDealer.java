package io.fedcat.harness.bench.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.generator.Threads;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.workload.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deals a workload's faults and undoes them. Faults may overlap, so each node counts the ones that hold it. */
final class FaultDealer {
    private static final long LOOK_AGAIN_MS = 20;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Results results;
    private final Consumer<String> progress;
    private final SplittableRandom random;
    private final ScheduledExecutorService thread = Threads.single("faults");
    private final List<Results.Dealt> inForce = new ArrayList<>();

    FaultDealer(Cluster cluster, Timeline timeline, Results results, Consumer<String> progress) {
        this.cluster = cluster;
        this.timeline = timeline;
        this.results = results;
        this.progress = progress;
        this.random = new Draws(results.workload().seed()).of("faults", 0);
    }

    void start() {
        for (Fault fault : results.workload().faults()) {
            at(Timeline.seconds(fault.atS()), () -> deal(fault));
        }
    }

    /** Undoes the faults that outlast the run, and notes the nodes that died by themselves. */
    void stop() {
        CompletableFuture.runAsync(
                        () -> {
                            allNodes()
                                    .filter(node -> !held(node, Fault.Action.KILL, Fault.Action.WIPE)
                                            && cluster.pid(node).isEmpty())
                                    .forEach(node -> results.troubles().add("node " + (node + 1) + " died by itself"));
                            List.copyOf(inForce).forEach(this::undo);
                        },
                        thread)
                .join();
        thread.shutdownNow();
    }

    private void at(long time, Runnable step) {
        Runnable reported = () -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                results.troubles().add("a fault could not be dealt or undone: " + e);
            }
        };
        thread.schedule(reported, time - timeline.now(), NANOSECONDS);
    }

    private void deal(Fault fault) {
        if (timeline.isOver()) {
            return;
        }
        List<Integer> nodes = victims(fault.target());
        if (nodes.isEmpty()) {
            at(timeline.now() + Timeline.millis(LOOK_AGAIN_MS), () -> deal(fault));
            return;
        }
        long start = timeline.now();
        Results.Dealt dealt = new Results.Dealt(fault, nodes, start, start + Timeline.seconds(fault.forS()));
        inForce.add(dealt);
        results.faults().add(dealt);
        switch (fault.action()) {
            case KILL, WIPE -> nodes.parallelStream().forEach(cluster::kill);
            case PAUSE -> nodes.parallelStream().forEach(cluster::pause);
            case ISOLATE -> applyIsolation();
        }
        if (fault.action() == Fault.Action.WIPE) {
            nodes.forEach(cluster::erase);
        }
        progress.accept("%s: node %s"
                .formatted(fault.label(), nodes.stream().map(node -> node + 1).toList()));
        at(dealt.end(), () -> undo(dealt));
    }

    private void undo(Results.Dealt dealt) {
        if (inForce.remove(dealt)) {
            switch (dealt.fault().action()) {
                case KILL, WIPE -> dealt.nodes().forEach(cluster::restart);
                case PAUSE -> dealt.nodes().forEach(cluster::resume);
                case ISOLATE -> applyIsolation();
            }
        }
    }

    private void applyIsolation() {
        cluster.isolate(
                allNodes().filter(node -> held(node, Fault.Action.ISOLATE)).collect(Collectors.toSet()));
    }

    /** Empty if there is nobody to aim at yet. A node that is dead or frozen is not up; one that is isolated is. */
    private List<Integer> victims(Fault.Victim target) {
        Set<Integer> up = allNodes()
                .filter(node -> node < cluster.voters())
                .filter(node -> !held(node, Fault.Action.KILL, Fault.Action.WIPE, Fault.Action.PAUSE))
                .collect(Collectors.toCollection(TreeSet::new));
        Optional<Integer> leader = cluster.leader(
                up.stream().filter(node -> !held(node, Fault.Action.ISOLATE)).collect(Collectors.toSet()));
        List<Integer> others = new ArrayList<>(up);
        leader.ifPresent(others::remove);
        Collections.shuffle(others, new Random(random.nextLong()));
        int majority = cluster.voters() / 2 + 1;
        return switch (target) {
            case LEADER -> leader.stream().toList();
            case FOLLOWER -> others.stream().limit(1).toList();
            case MAJORITY ->
                leader.isEmpty()
                        ? List.of()
                        : Stream.concat(leader.stream(), others.stream())
                                .limit(majority)
                                .toList();
        };
    }

    private Stream<Integer> allNodes() {
        return IntStream.range(0, cluster.urls().size()).boxed();
    }

    private boolean held(int node, Fault.Action... actions) {
        return inForce.stream()
                .anyMatch(dealt -> dealt.nodes().contains(node)
                        && List.of(actions).contains(dealt.fault().action()));
    }
}
