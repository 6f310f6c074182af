package io.fedcat.harness.torture.faults;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Network;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Faults of read replicas, and of their links to the voters. */
record ReplicaFaults(Operator operator, Victims victims, Progress progress) {
    /** A quarter of a megabyte that takes room in the log but no version, since there is no such table. */
    private static final Commit BALLAST = new Commit(
            "ballast",
            Collections.<Change>nCopies(1000, new DropTable(new TableName("x".repeat(128), "x".repeat(128)), 1)));

    /** Together they are more than a voter keeps for its replicas, which is a thirty-second of its gigabyte. */
    private static final int BALLASTS = 140;

    List<Fault> all() {
        return List.of(
                new Fault("kill-replicas", Fault.Reach.MINORITY, this::kill),
                new Fault("freeze-replicas", Fault.Reach.MINORITY, this::freeze),
                new Fault("isolate-replicas", Fault.Reach.MINORITY, episode -> isolate(episode, some(episode))),
                new Fault("replicas-with-minority", Fault.Reach.MINORITY, this::sideWithMinority),
                new Fault("one-way-replica", Fault.Reach.MINORITY, this::oneWay),
                new Fault("replica-leaves", Fault.Reach.ALONE, this::leave),
                new Fault("replica-on-one-voter", Fault.Reach.ALONE, this::leaveOneVoter),
                new Fault("replica-left-behind", Fault.Reach.ALONE, this::leaveBehind));
    }

    private Optional<Episode.Blow> kill(Episode episode) {
        List<LocalNode> nodes = some(episode).stream().filter(episode::take).toList();
        episode.kill(nodes);
        return nodes.isEmpty() ? Optional.empty() : Episode.Blow.of(nodes);
    }

    private Optional<Episode.Blow> freeze(Episode episode) {
        List<LocalNode> nodes = some(episode).stream().filter(episode::take).toList();
        episode.freeze(nodes);
        return nodes.isEmpty() ? Optional.empty() : Episode.Blow.of(nodes);
    }

    private Optional<Episode.Blow> isolate(Episode episode, List<LocalNode> side) {
        network(episode).isolate(side);
        return Episode.Blow.stranding(side, side);
    }

    /** That side may well have more nodes than the other, and the old leader. */
    private Optional<Episode.Blow> sideWithMinority(Episode episode) {
        List<LocalNode> side = new ArrayList<>(victims.inOrder(episode).subList(0, victims.minority()));
        side.addAll(operator.cluster().replicas());
        return isolate(episode, side);
    }

    private Optional<Episode.Blow> oneWay(Episode episode) {
        LocalNode node = any(episode);
        episode.onHealing(operator.cluster().network()::heal);
        return new LinkFaults(operator.cluster(), victims).oneWay(episode, node);
    }

    /** Once the voters have forgotten it, it comes back as a new one would, for it keeps nothing. */
    private Optional<Episode.Blow> leave(Episode episode) {
        LocalNode node = any(episode);
        node.stop();
        episode.onHealing(node::start);
        operator.demandReplicasListed();
        return Episode.Blow.of(node);
    }

    private Optional<Episode.Blow> leaveOneVoter(Episode episode) {
        LocalNode node = any(episode);
        List<LocalNode> voters = victims.inOrder(episode);
        Network network = network(episode);
        voters.subList(1, voters.size()).forEach(voter -> network.sever(node, voter));
        progress.demandCuts(List.of(node), "through " + voters.get(0) + " alone");
        return Episode.Blow.of(node + " reaches only " + voters.get(0));
    }

    /** It then needs a new copy, which slow links stretch, and a voter that may be sending that is killed. */
    private Optional<Episode.Blow> leaveBehind(Episode episode) {
        LocalNode node = any(episode);
        Network network = network(episode);
        network.isolate(node);
        try (FedcatClient client = operator.cluster().connect()) {
            IntStream.range(0, BALLASTS).forEach(each -> client.submit(BALLAST).join());
        }
        progress.demandService(Promise.MAJORITY_SERVES, "without " + node);
        network.heal();
        operator.voters().forEach(voter -> network.delay(voter, node, Duration.ofMillis(30)));
        Pace.sleepUpTo(600, episode.random());
        LocalNode voter = victims.inOrder(episode).get(0);
        voter.kill();
        episode.onHealing(voter::start);
        progress.demandCuts(List.of(node), "after it was left behind");
        return Episode.Blow.of(node + ", and then " + voter + " killed");
    }

    private Network network(Episode episode) {
        episode.onHealing(operator.cluster().network()::heal);
        return operator.cluster().network();
    }

    private LocalNode any(Episode episode) {
        return Dice.any(operator.cluster().replicas(), episode.random());
    }

    /** From one to all. */
    private List<LocalNode> some(Episode episode) {
        List<LocalNode> replicas = new ArrayList<>(operator.cluster().replicas());
        Collections.shuffle(replicas, episode.random());
        return replicas.subList(0, 1 + episode.random().nextInt(replicas.size()));
    }
}
