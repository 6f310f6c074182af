package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Network;
import io.fedcat.model.cluster.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Faults in two steps, of which the first puts a node in the state in which the second is worst. */
record Ordeals(Operator operator, Victims victims, Progress progress, Recorder recorder) {
    /** More than a node with four cores lets wait, and fewer than its kernel does. */
    private static final int CROWD = 3500;

    private static final Duration TIME_TO_GATHER = Duration.ofSeconds(1);
    private static final int STALLS = 10;

    /** On both sides of the election timeout, and of the time after which a replica asks another voter. */
    private static final int LONGEST_MS = 400;

    List<Fault> all() {
        List<Fault> faults = new ArrayList<>(List.of(
                new Fault("crowd", Fault.Reach.ALONE, this::crowd),
                new Fault("stall-then-kill", Fault.Reach.ALONE, this::stallThenKill),
                new Fault("reboot-without-one", Fault.Reach.ALONE, this::rebootWithoutOne)));
        if (!operator.cluster().replicas().isEmpty()) {
            faults.add(new Fault("far-replica", Fault.Reach.ALONE, this::farReplica));
        }
        return faults;
    }

    /** A node bears with one burst of connections, so there are two. With the second, a voter is killed. */
    private Optional<Episode.Blow> crowd(Episode episode) {
        LocalNode node = Dice.any(operator.serving(), episode.random());
        episode.take(node);
        LocalNode killed = victims.takeOne(episode).orElseThrow();
        gather(node).join();
        CompletableFuture<Void> answered = gather(node);
        episode.kill(List.of(killed));
        progress.demandService(Promise.MAJORITY_SERVES, "with a crowd at " + node + ", and without " + killed);
        answered.join();
        return Episode.Blow.of("at " + node + ", and " + killed + " killed");
    }

    /** A frozen node's kernel takes the connections, so they reach it in one instant. */
    private CompletableFuture<Void> gather(LocalNode node) {
        node.freeze();
        CompletableFuture<Void> answered = progress.crowd(node, CROWD);
        Pace.sleep(TIME_TO_GATHER);
        node.thaw();
        return answered;
    }

    /** Voters that have learnt to bear with a leader that stalls must still replace one that is gone. */
    private Optional<Episode.Blow> stallThenKill(Episode episode) {
        for (int i = 0; i < STALLS; i++) {
            LocalNode leader = operator.cluster().leader();
            leader.freeze();
            Pace.sleepUpTo(LONGEST_MS, episode.random());
            leader.thaw();
            Pace.sleepUpTo(LONGEST_MS, episode.random());
        }
        LocalNode leader = operator.cluster().leader();
        episode.kill(List.of(leader));
        progress.demandService(Promise.MAJORITY_SERVES, "after " + leader + " stalled, and was killed");
        return Episode.Blow.of(leader);
    }

    /** The rebooted voter reaches a majority, but not all, so it must stay closed, and say why (9.3). */
    private Optional<Episode.Blow> rebootWithoutOne(Episode episode) {
        List<LocalNode> voters = victims.inOrder(episode);
        LocalNode rebooted = voters.get(0);
        LocalNode absent = voters.get(1);
        rebooted.kill();
        episode.kill(List.of(absent));
        rebooted.forgetWitness();
        rebooted.start();
        recorder.demand(
                Promise.WAITS_FOR_ALL,
                () -> rebooted + " to wait for " + absent + "; found " + rebooted.status(),
                Progress.PATIENCE,
                () -> rebooted.status()
                        .map(NodeStatus::waitingFor)
                        .filter(whom -> whom.contains(absent.name()))
                        .isPresent());
        return Episode.Blow.stranding(List.of(rebooted), rebooted + " rebooted, without " + absent);
    }

    /** Each voter is at another distance, so their replies overtake each other. Then one of them is killed. */
    private Optional<Episode.Blow> farReplica(Episode episode) {
        LocalNode replica = Dice.any(operator.cluster().replicas(), episode.random());
        Network network = operator.cluster().network();
        episode.onHealing(network::heal);
        operator.voters()
                .forEach(voter -> network.delay(
                        voter, replica, Duration.ofMillis(episode.random().nextInt(LONGEST_MS))));
        Pace.sleep(TIME_TO_GATHER);
        LocalNode killed = victims.takeOne(episode).orElseThrow();
        episode.kill(List.of(killed));
        progress.demandCuts(operator.cluster().replicas(), "while " + replica + " is far away");
        return Episode.Blow.of(replica + ", and then " + killed + " killed");
    }
}
