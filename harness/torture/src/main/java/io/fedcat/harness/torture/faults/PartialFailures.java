package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Network;
import io.fedcat.model.cluster.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Faults that leave a voter running and answering, with a disk that hangs or crawls, or with one of its links cut. */
record PartialFailures(Operator operator, Victims victims, Progress progress, Recorder recorder) {
    /** The promise is of 3 seconds of running, and the machine may be busy. */
    private static final Duration TIME_TO_REPLACE = Duration.ofSeconds(10);

    private static final int MIN_SYNC_MS = 300;
    private static final int MAX_SYNC_MS = 2000;

    List<Fault> all() {
        return List.of(
                new Fault("hung-disk", Fault.Reach.MINORITY, this::hungDisk),
                new Fault("slow-disk", Fault.Reach.MINORITY, this::slowDisk),
                new Fault("hung-leader", Fault.Reach.ALONE, this::hungLeader),
                new Fault("slow-disks", Fault.Reach.ALONE, this::slowDisks),
                new Fault("cut-off-from-leader", Fault.Reach.MINORITY, this::cutOffFromLeader));
    }

    private Optional<Episode.Blow> hungDisk(Episode episode) {
        return victims.takeOne(episode).flatMap(node -> {
            node.hangDisk();
            episode.onHealing(node::healDisk);
            return Episode.Blow.of(node);
        });
    }

    private Optional<Episode.Blow> slowDisk(Episode episode) {
        Duration perSync = drawSync(episode);
        return victims.takeOne(episode).flatMap(node -> {
            node.slowDisk(perSync);
            episode.onHealing(node::healDisk);
            return Episode.Blow.of(node + ", by " + perSync.toMillis() + " ms");
        });
    }

    private Optional<Episode.Blow> hungLeader(Episode episode) {
        LocalNode hung = operator.cluster().leader();
        List<LocalNode> others =
                operator.voters().stream().filter(voter -> !voter.equals(hung)).toList();
        if (victims.minority() == 0) {
            return Optional.empty();
        }
        hung.hangDisk();
        episode.onHealing(hung::healDisk);
        recorder.demand(
                Promise.STALLED_DISK,
                () -> "%s, whose disk hangs, to be replaced, not to be ready, and to say why; found %s"
                        .formatted(hung, hung.status()),
                TIME_TO_REPLACE,
                () -> others.stream().anyMatch(PartialFailures::leads) && !hung.isServing() && waitsForDisk(hung));
        progress.demandServiceOfEach(others, "while the disk of " + hung + " hangs");
        return Episode.Blow.of(hung);
    }

    /** Every voter must go on serving. In half of these episodes the leader is killed, so slow disks must also elect one. */
    private Optional<Episode.Blow> slowDisks(Episode episode) {
        Duration perSync = drawSync(episode);
        LocalNode leader = operator.cluster().leader();
        for (LocalNode voter : operator.voters()) {
            voter.slowDisk(perSync);
            episode.onHealing(voter::healDisk);
        }
        String when = "while every disk takes " + perSync.toMillis() + " ms to sync";
        episode.beforeHealing(() -> progress.onSlowDisks().demandServiceOfEach(operator.voters(), when));
        boolean kill = victims.minority() > 0 && episode.random().nextBoolean();
        if (kill) {
            episode.beforeHealing(() -> {
                episode.kill(List.of(leader));
                progress.onSlowDisks().demandService(Promise.MAJORITY_SERVES, when + ", and without " + leader);
            });
        }
        return Episode.Blow.of(
                "all, by " + perSync.toMillis() + " ms" + (kill ? ", and then " + leader + " killed" : ""));
    }

    private Optional<Episode.Blow> cutOffFromLeader(Episode episode) {
        LocalNode leader = operator.leader();
        Network network = operator.cluster().network();
        int way = episode.random().nextInt(3);
        return victims.inOrder(episode).stream()
                .filter(voter -> !voter.equals(leader) && victims.minority() > 0)
                .findFirst()
                .flatMap(follower -> {
                    episode.onHealing(network::heal);
                    switch (way) {
                        case 0 -> network.drop(leader, follower);
                        case 1 -> network.drop(follower, leader);
                        default -> network.sever(leader, follower);
                    }
                    return Episode.Blow.of(follower + " from " + leader + (way < 2 ? ", one way" : ""));
                });
    }

    private static Duration drawSync(Episode episode) {
        return Duration.ofMillis(episode.random().nextInt(MIN_SYNC_MS, MAX_SYNC_MS + 1));
    }

    /** An election for some other reason could also replace it, and leave it behind. */
    private static boolean waitsForDisk(LocalNode voter) {
        return voter.status()
                .map(NodeStatus::waitingFor)
                .filter(what -> what.startsWith("its disk"))
                .isPresent();
    }

    private static boolean leads(LocalNode voter) {
        return voter.status()
                .filter(status -> status.role() == NodeStatus.Role.LEADER)
                .isPresent();
    }
}
