package io.fedcat.harness.torture.faults;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Faults of nodes' disks and snapshots. */
final class DiskFaults {
    /** Enough for commits that the copy, or the voters that are cut off, will lack. */
    private static final Duration FALLING_BEHIND = Duration.ofMillis(1500);

    private static final Duration TIME_TO_ELECT = Duration.ofSeconds(2);

    private static final int HOSTS = 3;

    private final Operator operator;
    private final Victims victims;
    private final Progress progress;
    private final Map<LocalNode, Path> copies = new HashMap<>();

    DiskFaults(Operator operator, Victims victims, Progress progress) {
        this.operator = operator;
        this.victims = victims;
        this.progress = progress;
    }

    List<Fault> all() {
        return List.of(
                new Fault("empty-disk", Fault.Reach.MINORITY, this::empty),
                new Fault("old-disk", Fault.Reach.MINORITY, this::old),
                new Fault("corrupt-disk", Fault.Reach.MINORITY, this::corrupt),
                new Fault("old-disk-decides", Fault.Reach.ALONE, episode -> forgetfulMajority(episode, false)),
                new Fault("empty-disk-decides", Fault.Reach.ALONE, episode -> forgetfulMajority(episode, true)),
                new Fault("crash-in-snapshot", Fault.Reach.MINORITY, this::crashInSnapshot),
                new Fault("crash-in-snapshot-install", Fault.Reach.ALONE, this::crashInInstall));
    }

    List<Fault> whileVotersChange() {
        return List.of(
                new Fault("old-disk-while-adding", Fault.Reach.ALONE, episode -> forgetChange(episode, true)),
                new Fault("old-disk-while-removing", Fault.Reach.ALONE, episode -> forgetChange(episode, false)));
    }

    List<Fault> ofHosts() {
        return List.of(
                new Fault("change-host", Fault.Reach.MINORITY, this::changeHost),
                new Fault("former-host-decides", Fault.Reach.ALONE, this::formerHostDecides));
    }

    Fault fullDisk() {
        return new Fault(
                "full-disk",
                Fault.Reach.MINORITY,
                episode -> victims.takeDisk(episode).flatMap(node -> {
                    operator.suspect(node, () -> {});
                    Disks.setFull(node, true);
                    episode.onHealing(() -> Disks.setFull(node, false));
                    return Episode.Blow.of(node);
                }));
    }

    private Optional<Episode.Blow> empty(Episode episode) {
        return victims.takeDisk(episode).flatMap(node -> {
            node.kill();
            node.wipe();
            return Episode.Blow.of(restart(node, episode));
        });
    }

    /** Half the copies are from an earlier episode, and so from before elections, snapshots and changes of voters. */
    private Optional<Episode.Blow> old(Episode episode) {
        return victims.takeDisk(episode).flatMap(node -> {
            if (episode.random().nextBoolean() || !copies.containsKey(node)) {
                copyDisk(node);
                Pace.sleep(FALLING_BEHIND);
            }
            node.kill();
            node.restoreDisk(requireNonNull(copies.get(node)));
            return Episode.Blow.of(restart(node, episode));
        });
    }

    /** Damage may lie unnoticed, so the disk is replaced even if the node has served again. */
    private Optional<Episode.Blow> corrupt(Episode episode) {
        return victims.takeDisk(episode).flatMap(node -> {
            node.kill();
            String damage = Disks.damage(node, episode.random());
            operator.suspect(node, node::wipe);
            return Episode.Blow.of(restart(node, episode) + ": " + damage);
        });
    }

    /**
     * The case in which plain Raft loses saved commits. A bare majority saves them. Then one of it forgets them, the
     * rest of it dies, and the forgetful one can make a majority with the voters that never had them.
     */
    private Optional<Episode.Blow> forgetfulMajority(Episode episode, boolean empty) {
        List<LocalNode> voters = victims.inOrder(episode);
        List<LocalNode> behind = voters.subList(0, victims.minority());
        List<LocalNode> savers = voters.subList(victims.minority(), voters.size());
        LocalNode forgetful = savers.get(0);
        Path copy = copyDisk(forgetful);
        saveWithoutAndKill(behind, savers, episode);
        if (empty) {
            forgetful.wipe();
        } else {
            forgetful.restoreDisk(copy);
        }
        operator.cluster().network().heal();
        String detail = restart(forgetful, episode) + " joins " + behind;
        Operator.awaitAnswer(forgetful);
        Pace.sleep(TIME_TO_ELECT);
        return Episode.Blow.stranding(operator.cluster().nodes(), detail);
    }

    /** A voter is rescheduled. Half the time it soon returns to the witness that it left, with the disk of then or of now. */
    private Optional<Episode.Blow> changeHost(Episode episode) {
        return victims.takeDisk(episode).flatMap(node -> {
            int former = node.host();
            Path copy = leaveHost(node, episode);
            if (episode.random().nextBoolean()) {
                return Episode.Blow.of(node + " moves to host " + node.host());
            }
            Operator.awaitAnswer(node);
            Pace.sleep(FALLING_BEHIND);
            node.kill();
            node.moveToHost(former);
            boolean old = episode.random().nextBoolean();
            if (old) {
                node.restoreDisk(copy);
            }
            node.start();
            return Episode.Blow.of(node + " returns to host " + former + (old ? " with its old disk" : ""));
        });
    }

    /** As {@link #forgetfulMajority}, but the old disk meets a witness of its own age, on the host that the voter left. */
    private Optional<Episode.Blow> formerHostDecides(Episode episode) {
        List<LocalNode> voters = victims.inOrder(episode);
        List<LocalNode> behind = voters.subList(0, victims.minority());
        List<LocalNode> savers = voters.subList(victims.minority(), voters.size());
        LocalNode returning = savers.get(0);
        int former = returning.host();
        Path copy = leaveHost(returning, episode);
        if (!operator.recover()) {
            return Optional.empty();
        }
        saveWithoutAndKill(behind, savers, episode);
        returning.moveToHost(former);
        returning.restoreDisk(copy);
        operator.cluster().network().heal();
        returning.start();
        Operator.awaitAnswer(returning);
        Pace.sleep(TIME_TO_ELECT);
        return Episode.Blow.stranding(
                operator.cluster().nodes(), returning + " returns to host " + former + " and joins " + behind);
    }

    /** Restarts a voter on another host, and returns a copy of the disk with which it left. */
    private Path leaveHost(LocalNode node, Episode episode) {
        node.kill();
        Path copy = keep(node, node.copyDisk());
        node.moveToHost((node.host() + episode.random().nextInt(1, HOSTS)) % HOSTS);
        node.start();
        return copy;
    }

    /** Has a bare majority save commits, and kills it. The caller restarts the first of the savers. */
    private void saveWithoutAndKill(List<LocalNode> behind, List<LocalNode> savers, Episode episode) {
        operator.cluster().network().isolate(behind);
        progress.demandService(Promise.MAJORITY_SERVES, "without " + behind);
        Pace.sleep(FALLING_BEHIND);

        savers.forEach(LocalNode::kill);
        savers.subList(1, savers.size()).forEach(node -> episode.onHealing(node::start));
    }

    /**
     * As {@link #forgetfulMajority}, but what is forgotten includes a change of the voters, which may be half done. The
     * outsider is added before a voter is removed, so that one bad disk is a minority of the old voters and the new.
     */
    private Optional<Episode.Blow> forgetChange(Episode episode, boolean adding) {
        List<LocalNode> voters = victims.inOrder(episode);
        LocalNode joining = operator.outsider();
        // Any of them may be the leader.
        List<LocalNode> roles = new ArrayList<>(voters.subList(0, 3));
        Collections.shuffle(roles, episode.random());
        LocalNode behind = roles.get(0);
        LocalNode forgetful = roles.get(1);
        LocalNode leaving = roles.get(2);
        Path copy = copyDisk(forgetful);
        if (adding) {
            operator.afterRecovery(() -> operator.toggleVoter(leaving));
        } else {
            operator.toggleVoter(joining);
            if (!operator.recover()) {
                return Optional.empty();
            }
            copy = episode.random().nextBoolean() ? copy : copyDisk(forgetful);
        }
        Network network = operator.cluster().network();
        network.isolate(behind);
        progress.demandService(Promise.MAJORITY_SERVES, "without " + behind);
        // Slow links stretch the change, so that the crash meets each of its steps.
        operator.voters().stream()
                .filter(other -> !other.equals(forgetful) && !other.equals(behind))
                .forEach(other -> network.delay(other, forgetful, Duration.ofMillis(50)));
        operator.toggleVoter(adding ? joining : leaving);
        Pace.sleepUpTo(adding ? 1500 : 700, episode.random());

        // Not one that is being removed: it may not be started again with its disk (A4).
        List<LocalNode> dead = operator.voters().stream()
                .filter(other -> !other.equals(forgetful) && !other.equals(behind))
                .filter(other -> episode.random().nextInt(4) > 0)
                .toList();
        forgetful.kill();
        dead.forEach(LocalNode::kill);
        dead.forEach(node -> episode.onHealing(node::start));
        forgetful.restoreDisk(copy);
        network.heal();
        String detail = "%s joins %s, as %s replaces %s; %s killed"
                .formatted(restart(forgetful, episode), behind, joining, leaving, dead);
        Operator.awaitAnswer(forgetful);
        Pace.sleep(TIME_TO_ELECT);
        return Episode.Blow.of(detail);
    }

    private Optional<Episode.Blow> crashInSnapshot(Episode episode) {
        return victims.takeOne(episode).flatMap(node -> {
            try (FedcatClient client = FedcatClient.connect(node.clientOptions())) {
                // The first call opens the connection, so that the second arrives at once.
                client.cluster()
                        .status(node.url())
                        .exceptionally(failure -> null)
                        .join();
                client.cluster().snapshot(node.url());
                Pace.sleepUpTo(40, episode.random());
                node.kill();
            }
            node.start();
            return Episode.Blow.of(node);
        });
    }

    /** The others truncate their logs while it is down. Slow links stretch the install that it then needs. */
    private Optional<Episode.Blow> crashInInstall(Episode episode) {
        List<LocalNode> voters = victims.inOrder(episode);
        LocalNode node = voters.get(0);
        node.kill();
        progress.demandService(Promise.MAJORITY_SERVES, "without " + node);
        try (FedcatClient client = operator.cluster().connect()) {
            for (LocalNode other : voters.subList(1, voters.size())) {
                for (int snapshots = 0; snapshots < 2; snapshots++) {
                    Pace.sleep(Duration.ofMillis(100));
                    client.cluster()
                            .snapshot(other.url())
                            .exceptionally(busy -> null)
                            .join();
                }
                operator.cluster().network().delay(other, node, Duration.ofMillis(40));
            }
        }
        episode.onHealing(operator.cluster().network()::heal);
        node.start();
        Operator.awaitAnswer(node);
        Pace.sleepUpTo(800, episode.random());
        node.kill();
        node.start();
        return Episode.Blow.of(node);
    }

    private Path copyDisk(LocalNode node) {
        node.freeze();
        Path copy = node.copyDisk();
        node.thaw();
        return keep(node, copy);
    }

    private Path keep(LocalNode node, Path copy) {
        Optional.ofNullable(copies.put(node, copy)).ifPresent(Directories::delete);
        return copy;
    }

    private static String restart(LocalNode node, Episode episode) {
        boolean rebooted = episode.random().nextBoolean();
        if (rebooted) {
            node.forgetWitness();
        }
        node.start();
        return node + (rebooted ? " without its witness" : " with its witness");
    }
}
