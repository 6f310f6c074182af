package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Faults of nodes' processes, clocks and membership. */
record ProcessFaults(Operator operator, Victims victims, Progress progress) {
    private static final Duration CLOCK_ERROR = Duration.ofMinutes(15);

    /** Long enough for many elections to fail, and for requests to pile up. */
    private static final Duration FAMINE = Duration.ofSeconds(15);

    private static final int LONGEST_TURN_MS = 60;

    /** Longer than a follower waits for its leader. */
    private static final int LONGEST_WAIT_MS = 500;

    List<Fault> all() {
        return List.of(
                new Fault("kill", Fault.Reach.MINORITY, episode -> kill(episode, 1)),
                new Fault("kill-minority", Fault.Reach.MINORITY, episode -> kill(episode, victims.minority())),
                new Fault("kill-majority", Fault.Reach.ANY, episode -> kill(episode, majority())),
                new Fault("kill-all-restart-majority", Fault.Reach.ALONE, this::killAll),
                new Fault("restart", Fault.Reach.MINORITY, this::restart),
                new Fault("reboot", Fault.Reach.MINORITY, episode -> reboot(episode, 1)),
                new Fault(
                        "reboot-all",
                        Fault.Reach.ANY,
                        episode -> reboot(episode, operator.voters().size())),
                new Fault("freeze", Fault.Reach.MINORITY, episode -> freeze(episode, victims.minority())),
                new Fault("freeze-majority", Fault.Reach.ANY, episode -> freeze(episode, majority())),
                new Fault("add-voter", Fault.Reach.MINORITY, this::addVoter),
                new Fault("remove-voter", Fault.Reach.MINORITY, this::removeVoter));
    }

    List<Fault> ofClocks() {
        return List.of(
                new Fault("clock-ahead", Fault.Reach.MINORITY, episode -> shiftClock(episode, CLOCK_ERROR)),
                new Fault("clock-behind", Fault.Reach.MINORITY, episode -> shiftClock(episode, CLOCK_ERROR.negated())));
    }

    Fault starvedReboot() {
        return new Fault("reboot-all-starved", Fault.Reach.ALONE, this::rebootStarved);
    }

    /**
     * Cold nodes meet the whole load on a machine that has little time for them. They need not serve meanwhile (5.2), but
     * the backlog must not keep them down afterwards.
     */
    private Optional<Episode.Blow> rebootStarved(Episode episode) {
        List<LocalNode> nodes = operator.voters();
        nodes.forEach(LocalNode::kill);
        nodes.forEach(LocalNode::forgetWitness);
        nodes.forEach(LocalNode::start);
        nodes.forEach(Operator::awaitAnswer);
        for (LocalNode node : nodes) {
            episode.repeat("starving " + node, random -> {
                node.freeze();
                Pace.sleepUpTo(LONGEST_WAIT_MS, random);
                node.thaw();
                Pace.sleepUpTo(LONGEST_TURN_MS, random);
            });
        }
        Pace.sleep(FAMINE);
        return Episode.Blow.of(nodes);
    }

    private Optional<Episode.Blow> kill(Episode episode, int count) {
        return victims.take(episode, count).flatMap(nodes -> {
            episode.kill(nodes);
            return Episode.Blow.stranding(strandedWithout(nodes), nodes);
        });
    }

    private Optional<Episode.Blow> killAll(Episode episode) {
        List<LocalNode> nodes = victims.inOrder(episode);
        nodes.forEach(LocalNode::kill);
        nodes.subList(0, victims.minority()).forEach(node -> episode.onHealing(node::start));
        List<LocalNode> back = nodes.subList(victims.minority(), nodes.size());
        back.forEach(LocalNode::start);
        progress.demandService(Promise.MAJORITY_SERVES, "after all were killed, and " + back + " restarted");
        return Episode.Blow.of(back + " restarted");
    }

    /** With SIGTERM, and at once, so that other faults meet a node that is starting. */
    private Optional<Episode.Blow> restart(Episode episode) {
        return victims.takeOne(episode).flatMap(node -> {
            node.stop();
            node.start();
            return Episode.Blow.of(node);
        });
    }

    private Optional<Episode.Blow> reboot(Episode episode, int count) {
        return victims.take(episode, count).flatMap(nodes -> {
            episode.kill(nodes);
            nodes.forEach(LocalNode::forgetWitness);
            return Episode.Blow.stranding(strandedWithout(nodes), nodes);
        });
    }

    private Optional<Episode.Blow> freeze(Episode episode, int count) {
        return victims.take(episode, count).flatMap(nodes -> {
            episode.freeze(nodes);
            return Episode.Blow.stranding(strandedWithout(nodes), nodes);
        });
    }

    private Optional<Episode.Blow> shiftClock(Episode episode, Duration offset) {
        LocalNode node = victims.inOrder(episode).get(0);
        WallClocks.shift(node, offset);
        episode.onHealing(() -> WallClocks.shift(node, Duration.ZERO));
        return Episode.Blow.of(node);
    }

    /** The outsider joins during the episode, and another voter leaves after it. */
    private Optional<Episode.Blow> addVoter(Episode episode) {
        if (!episode.take(operator)) {
            return Optional.empty();
        }
        LocalNode leaving = victims.inOrder(episode).get(0);
        LocalNode joining = operator.outsider();
        boolean blank = episode.random().nextBoolean();
        if (blank) {
            joining.kill();
            joining.wipe();
            joining.forgetWitness();
            joining.start();
        }
        episode.take(joining);
        operator.toggleVoter(joining);
        operator.afterRecovery(() -> operator.toggleVoter(leaving));
        return Episode.Blow.of(joining + (blank ? ", with a new disk," : "") + " for " + leaving);
    }

    /** A voter leaves during the episode, and runs on. Fewer voters allow fewer bad disks, so it counts as one. */
    private Optional<Episode.Blow> removeVoter(Episode episode) {
        if (!episode.take(operator)) {
            return Optional.empty();
        }
        LocalNode joining = operator.outsider();
        return victims.takeDisk(episode).flatMap(leaving -> {
            operator.toggleVoter(leaving);
            operator.afterRecovery(() -> operator.toggleVoter(joining));
            return Episode.Blow.of(leaving + " for " + joining);
        });
    }

    private int majority() {
        return victims.founders() / 2 + 1;
    }

    /** A majority of the usual number of voters leaves none behind, also with one voter more or less. */
    private List<LocalNode> strandedWithout(List<LocalNode> gone) {
        return gone.size() >= majority() ? operator.cluster().nodes() : List.of();
    }
}
