package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.local.LocalNode;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The loss of a zone: its voters and its read replicas at once, while its clients live on. */
record ZoneFaults(Operator operator, Progress progress) {
    /** None, unless the nodes have zones. */
    List<Fault> all() {
        if (zoneOf(operator.leader()).isEmpty()) {
            return List.of();
        }
        return List.of(
                fault("reboot-zone", (episode, zone) -> {
                    episode.kill(zone);
                    zone.stream().filter(node -> !node.isReplica()).forEach(LocalNode::forgetWitness);
                }),
                fault("freeze-zone", Episode::freeze),
                fault("isolate-zone", (episode, zone) -> {
                    operator.cluster().network().isolate(zone);
                    episode.onHealing(operator.cluster().network()::heal);
                }));
    }

    private Fault fault(String kind, BiConsumer<Episode, List<LocalNode>> blow) {
        return new Fault(kind, Fault.Reach.ALONE, episode -> lose(episode, blow));
    }

    private Optional<Episode.Blow> lose(Episode episode, BiConsumer<Episode, List<LocalNode>> blow) {
        List<LocalNode> all = operator.serving();
        String zone = zoneOf(episode.random().nextBoolean() ? operator.leader() : Dice.any(all, episode.random()));
        List<LocalNode> lost =
                all.stream().filter(node -> zoneOf(node).equals(zone)).toList();
        List<LocalNode> left = all.stream().filter(node -> !lost.contains(node)).toList();
        String detail = zone + " " + lost;
        try (JavaClient resident = progress.settleIn(zone)) {
            blow.accept(episode, lost);
            if (!hasMajority(left)) {
                return Episode.Blow.stranding(left, detail + ", and the majority with it");
            }
            String when = "without " + detail;
            progress.demandCut(resident, when);
            progress.demandService(Promise.MAJORITY_SERVES, when);
            progress.demandCuts(left.stream().filter(LocalNode::isReplica).toList(), when);
            return Episode.Blow.stranding(lost, detail);
        }
    }

    private boolean hasMajority(List<LocalNode> side) {
        return side.stream().filter(node -> !node.isReplica()).count()
                > operator.voters().size() / 2;
    }

    private static String zoneOf(LocalNode node) {
        return node.config().zoneName();
    }
}
