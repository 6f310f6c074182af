package io.fedcat.harness.torture.faults;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Faults of the links between nodes. Clients still reach every node, and so hear whatever a cut-off one says. */
record LinkFaults(LocalCluster cluster, Victims victims) {
    private static final int LONGEST_DELAY_MS = 400;

    List<Fault> all() {
        return List.of(
                fault("partition", Fault.Reach.MINORITY, episode -> isolate(episode, victims.minority())),
                fault("isolate", Fault.Reach.MINORITY, episode -> isolate(episode, 1)),
                fault("partition-all", Fault.Reach.ANY, this::shatter),
                fault(
                        "one-way-partition",
                        Fault.Reach.MINORITY,
                        episode -> oneWay(episode, victims.inOrder(episode).get(0))),
                fault("bridged-partition", Fault.Reach.MINORITY, this::bridge),
                fault("slow-links", Fault.Reach.ANY, this::slow));
    }

    private Fault fault(String kind, Fault.Reach reach, Function<Episode, Optional<Episode.Blow>> deal) {
        return new Fault(kind, reach, episode -> {
            episode.onHealing(cluster.network()::heal);
            return deal.apply(episode);
        });
    }

    private Optional<Episode.Blow> isolate(Episode episode, int count) {
        List<LocalNode> side = victims.inOrder(episode).subList(0, count);
        cluster.network().isolate(side);
        return Episode.Blow.stranding(side, side);
    }

    private Optional<Episode.Blow> shatter(Episode episode) {
        cluster.nodes().forEach(cluster.network()::isolate);
        return Episode.Blow.stranding(cluster.nodes(), "each from every other");
    }

    Optional<Episode.Blow> oneWay(Episode episode, LocalNode node) {
        boolean deaf = episode.random().nextBoolean();
        others(node).forEach(other -> cluster.network().drop(deaf ? other : node, deaf ? node : other));
        return Episode.Blow.stranding(List.of(node), node + (deaf ? " hears nobody" : " is heard by nobody"));
    }

    private Optional<Episode.Blow> bridge(Episode episode) {
        List<LocalNode> voters = victims.inOrder(episode);
        int middle = voters.size() / 2;
        List<LocalNode> left = voters.subList(0, middle);
        List<LocalNode> right = voters.subList(middle + 1, voters.size());
        left.forEach(one -> right.forEach(other -> cluster.network().sever(one, other)));
        return Episode.Blow.of(left + " and " + right + " share only " + voters.get(middle));
    }

    private Optional<Episode.Blow> slow(Episode episode) {
        LocalNode node = victims.inOrder(episode).get(0);
        others(node).forEach(other -> {
            cluster.network()
                    .delay(node, other, Duration.ofMillis(episode.random().nextInt(LONGEST_DELAY_MS)));
            cluster.network()
                    .delay(other, node, Duration.ofMillis(episode.random().nextInt(LONGEST_DELAY_MS)));
        });
        return Episode.Blow.of(node);
    }

    private Stream<LocalNode> others(LocalNode node) {
        return cluster.nodes().stream().filter(other -> !other.equals(node));
    }
}
