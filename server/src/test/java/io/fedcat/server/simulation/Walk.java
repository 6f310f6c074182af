package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.simulation.Wire.Message;
import io.fedcat.server.storage.VoterSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One run of random events. The seed also draws how likely each kind is, so that runs differ in character. */
final class Walk {
    private static final int STEPS = 1500;
    private static final int HOSTS = 3;

    final Cluster cluster;
    final List<Incarnation.Read> reads = new ArrayList<>();
    final List<Incarnation.Read> replicaReads = new ArrayList<>();
    int badDisks;
    int voterChanges;

    private final SplittableRandom random;
    private final boolean movesHosts;
    private boolean oneOfTwoMayBeBad;
    private final List<Consumer<Node>> events = new ArrayList<>();

    /** Nodes whose messages are held up for now. */
    private final Set<Member> slow = new HashSet<>();

    /** The voters as of the last change to have finished everywhere. */
    private List<Member> settled;

    /** The voters once the change under way has finished; the same if there is none. */
    private List<Member> coming;

    /** @param movesHosts whether nodes also change hosts, and are killed between a truncation and the next append */
    Walk(long seed, int voters, boolean movesHosts, Path witnesses) {
        this.movesHosts = movesHosts;
        random = new SplittableRandom(seed);
        cluster = new Cluster(voters, Math.max(1, 3 - voters), witnesses);
        settled = cluster.nodes.get(0).disk().founders();
        coming = settled;
        allow(100, 300, node -> cluster.wire.deliver(this::isChosen));
        allow(0, 15, node -> cluster.wire.lose(this::isChosen));
        allow(0, 10, this::slowDown);
        allow(20, 60, this::start);
        allow(0, 8, this::crash);
        allow(0, 8, this::goBack);
        allowIfUp(60, 120, node -> node.process().waitAWhile());
        allowIfUp(60, 150, cluster::serve);
        allowIfUp(20, 60, node -> reads.add(node.process().read()));
        allowIfUp(10, 40, this::campaign);
        allowLeaders(10, 30, node -> node.raft().write());
        allowLeaders(10, 50, node -> node.raft().sync());
        allowLeaders(10, 50, node -> node.raft().apply());
        allowLeaders(30, 80, this::replicate);
        allowLeaders(0, seed % 2 == 0 ? 0 : 20, this::changeVoters);
        if (movesHosts) {
            allow(1, 6, node -> node.moveTo(random.nextInt(HOSTS)));
            allow(1, 8, this::returnWithOldDisk);
            allowIfUp(0, 8, Node::killAfterTruncating);
        }
    }

    /** Adds the rounds of read replicas, which ask any node that thinks it leads, and any others. */
    Walk withReplicas() {
        allowIfUp(
                40,
                120,
                host -> cluster.nodes.stream().filter(Node::leads).forEach(leader -> {
                    List<Member> followers = cluster.nodes.stream()
                            .filter(other -> !other.equals(leader) && random.nextBoolean())
                            .map(other -> other.member)
                            .toList();
                    replicaReads.add(host.process().readAsReplica(leader.member, followers));
                }));
        return this;
    }

    /** Goes beyond what is promised: one of two voters may have a bad disk. */
    Walk withOneOfTwoBad() {
        oneOfTwoMayBeBad = true;
        return this;
    }

    void run() {
        for (int step = 0; step < STEPS; step++) {
            pick(events).accept(pick(cluster.nodes));
            settle();
        }
        cluster.up().forEach(Node::cancelKillAfterTruncating);
    }

    private void allow(int least, int most, Consumer<Node> event) {
        events.addAll(Collections.nCopies(random.nextInt(least, most + 1), event));
    }

    private void allowIfUp(int least, int most, Consumer<Node> event) {
        allow(least, most, node -> {
            if (node.isUp()) {
                event.accept(node);
            }
        });
    }

    private void allowLeaders(int least, int most, Consumer<Node> event) {
        allow(least, most, any -> cluster.nodes.stream().filter(Node::leads).forEach(event));
    }

    private boolean isChosen(Message message) {
        return !slow.contains(message.from()) && !slow.contains(message.to()) && random.nextBoolean();
    }

    private void slowDown(Node node) {
        slow.clear();
        if (random.nextBoolean()) {
            slow.add(node.member);
            slow.add(pick(List.of(node, pick(cluster.nodes))).member);
        }
    }

    private void start(Node node) {
        if (!node.isUp()) {
            node.start();
        }
    }

    private Node crash(Node node) {
        return random.nextBoolean() ? node.kill() : node.powerOff();
    }

    /** Within what is promised: a minority of the voters at most, both before and after a change. */
    private boolean mayGoBack(Node node) {
        List<Node> bad = Scene.with(bad(), node);
        boolean votes = settled.contains(node.member) || coming.contains(node.member);
        return votes && isMinority(bad, settled) && isMinority(bad, coming);
    }

    private void returnWithOldDisk(Node node) {
        if (mayGoBack(node)) {
            restore(node, node.moveTo(random.nextInt(HOSTS)).diskWhenItLeft());
        }
    }

    private void goBack(Node node) {
        if (!mayGoBack(node)) {
            return;
        }
        List<Disk> backups = node.backups();
        int age = Math.min(random.nextInt(1 << random.nextInt(1, 6)), backups.size() - 1);
        restore(crash(node), random.nextInt(5) == 0 ? Disk.EMPTY : backups.get(backups.size() - 1 - age));
    }

    private void restore(Node node, Disk backup) {
        if (!movesHosts || !isUndetectable(node, backup)) {
            node.restore(backup);
            badDisks++;
        }
    }

    /**
     * The limits of promise 9.9. With a former host's witness, a disk must not go back to when its voter was alone, nor
     * meet a removed voter that has not been erased yet.
     */
    private boolean isUndetectable(Node node, Disk backup) {
        return backup.voters().all().equals(List.of(node.member)) || !coming.containsAll(settled);
    }

    /** Mostly when no leader is heard from, or hardly anything would ever be committed. */
    private void campaign(Node node) {
        boolean led =
                cluster.leader().filter(leader -> !slow.contains(leader.member)).isPresent();
        if (random.nextInt(led ? 30 : 2) == 0) {
            node.raft().campaign();
        }
    }

    private void replicate(Node node) {
        if (random.nextInt(3) > 0) {
            node.raft().replicate();
        } else {
            node.raft()
                    .replicate(
                            pick(cluster.nodes).member,
                            Math.max(0, node.raft().log().size() - random.nextInt(3)));
        }
    }

    private void changeVoters(Node leader) {
        Node other = pick(cluster.nodes);
        List<Member> next = settled.contains(other.member)
                ? settled.stream().filter(voter -> !voter.equals(other.member)).toList()
                : Stream.concat(settled.stream(), Stream.of(other.member))
                        .sorted(Comparator.comparing(Member::name))
                        .toList();
        // A new voter must first have caught up.
        boolean ready = settled.contains(other.member)
                || (other.isUp()
                        && other.gate().isCleared()
                        && other.disk().log().size() > 0);
        // A leader hands over rather than remove itself, but the voter that is leaving may win an election midway.
        if (coming.equals(settled)
                && ready
                && !other.equals(leader)
                && !next.isEmpty()
                && isMinority(bad(), next)
                && leader.raft().voters().equals(VoterSet.of(settled))) {
            leader.raft().changeVoters(next);
            coming = leader.raft().voters().current();
        }
    }

    /** A change is over once it is committed and its leader has moved on. Then the operator erases a removed voter. */
    private void settle() {
        Log committed = cluster.ledger.committed();
        if (coming.equals(settled) || committed.size() == 0) {
            return;
        }
        VoterSet voters = committed.at(committed.size()).voters();
        if (!voters.isJoint() && !voters.current().equals(settled)) {
            settled.stream()
                    .filter(voter -> !voters.current().contains(voter))
                    .map(cluster::node)
                    .forEach(Node::erase);
            settled = voters.current();
            coming = settled;
            voterChanges++;
        }
    }

    private List<Node> bad() {
        return cluster.nodes.stream().filter(Node::hasBadDisk).toList();
    }

    private boolean isMinority(List<Node> nodes, List<Member> voters) {
        long count = nodes.stream().distinct().count();
        return 2 * count < voters.size() || (oneOfTwoMayBeBad && count == 1 && voters.size() == 2);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
