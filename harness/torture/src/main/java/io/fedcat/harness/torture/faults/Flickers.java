package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Brief faults, repeated all through an episode. Most end before anyone has given the victim up, so they meet the
 * cluster's waits and time-outs halfway. The history has each blow too, under a kind that begins with "brief".
 */
record Flickers(Operator operator, Recorder recorder) {
    private static final int SHORTEST_MS = 5;
    private static final int BRIEF_MS = 100;

    /** Twice the time in which a leader is replaced. */
    private static final int DEPOSING_MS = 600;

    private static final int LONGEST_LAG_MS = 40;

    List<Fault> all() {
        return List.of(
                repeated("stutter-leader", random -> freeze(cluster().leader(), BRIEF_MS, random)),
                repeated("stutter-any", random -> freeze(any(random), BRIEF_MS, random)),
                repeated("flicker-leader", random -> cutOff(cluster().leader(), BRIEF_MS, random)),
                repeated("flicker-any", random -> cutOff(any(random), BRIEF_MS, random)),
                repeated("uneven-links", random -> {
                    lag(any(random), random);
                    hold("brief-lag", "of one node's links", List.of(), DEPOSING_MS, random);
                }),
                repeated("depose-by-freezing", random -> freeze(lag(cluster().leader(), random), DEPOSING_MS, random)),
                repeated("depose-by-cutting", random -> cutOff(lag(cluster().leader(), random), DEPOSING_MS, random)),
                new Fault("kill-uneven-leader", Fault.Reach.ALONE, this::killLeader));
    }

    private Fault repeated(String kind, Consumer<Random> blow) {
        return new Fault(kind, Fault.Reach.ALONE, episode -> {
            episode.repeat(kind, random -> {
                blow.accept(random);
                cluster().network().heal();
                Pace.sleepUpTo(BRIEF_MS, random);
            });
            return Episode.Blow.of("again and again");
        });
    }

    private Optional<Episode.Blow> killLeader(Episode episode) {
        LocalNode leader = lag(operator.leader(), episode.random());
        leader.kill();
        episode.onHealing(leader::start);
        episode.onHealing(cluster().network()::heal);
        return Episode.Blow.of(leader);
    }

    private void freeze(LocalNode node, int longestMs, Random random) {
        node.freeze();
        hold("brief-freeze", node.name(), List.of(), longestMs, random);
        node.thaw();
    }

    /** Both ways, or so that it only hears, or is only heard. */
    private void cutOff(LocalNode node, int longestMs, Random random) {
        int way = random.nextInt(3);
        for (LocalNode other : others(node)) {
            switch (way) {
                case 0 -> cluster().network().drop(node, other);
                case 1 -> cluster().network().drop(other, node);
                default -> cluster().network().sever(node, other);
            }
        }
        hold("brief-cut", node.name(), List.of(node.name()), longestMs, random);
    }

    /** Slows about half of a node's links, and lets that tell, so that the others have heard different things from it. */
    private LocalNode lag(LocalNode node, Random random) {
        for (LocalNode other : others(node)) {
            if (random.nextBoolean()) {
                cluster().network().delay(node, other, Duration.ofMillis(1 + random.nextInt(LONGEST_LAG_MS)));
            }
        }
        Pace.sleepUpTo(BRIEF_MS, random);
        return node;
    }

    private void hold(String kind, String detail, List<String> stranded, int longestMs, Random random) {
        long from = recorder.now();
        Pace.sleep(Duration.ofMillis(random.nextInt(SHORTEST_MS, longestMs)));
        recorder.record(new FaultDealt(kind, detail, from, recorder.now(), stranded));
    }

    private LocalNode any(Random random) {
        return Dice.any(operator.serving(), random);
    }

    private List<LocalNode> others(LocalNode node) {
        return cluster().nodes().stream().filter(other -> !other.equals(node)).toList();
    }

    private LocalCluster cluster() {
        return operator.cluster();
    }
}
