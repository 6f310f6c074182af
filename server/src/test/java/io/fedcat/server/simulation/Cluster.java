package io.fedcat.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.simulation.Wire.Kind;
import io.fedcat.server.simulation.Wire.Message;
import io.fedcat.server.storage.VoterSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.OS;

/** Simulated nodes, and the runs of events that tests are written in. */
final class Cluster {
    /** Enough for each of seven nodes to try several elections. */
    private static final int PATIENCE_STEPS = 200;

    /** Two rounds to choose a generation, two that show it recorded, and one more to learn who the voters are. */
    static final int ROUNDS_TO_OPEN = 5;

    final List<Node> nodes = new ArrayList<>();
    final Ledger ledger = new Ledger();
    final Wire wire = new Wire(member -> node(member).running());

    /** Founds a cluster and clears its voters. The spare nodes are down, with empty disks. */
    Cluster(int voters, int spares, Path witnesses) {
        this(voters, spares, voters + spares, witnesses);
    }

    /** @param listed how many of the nodes stand in each one's file as its peers */
    Cluster(int voters, int spares, int listed, Path witnesses) {
        assumeTrue(OS.LINUX.isCurrentOs(), "A witness needs the kernel's boot id.");
        List<Member> members = IntStream.range(0, voters + spares)
                .mapToObj(i -> Member.parse((char) ('a' + i) + "@host" + i + ":1:2"))
                .toList();
        List<Member> founders = members.subList(0, voters);
        for (Member member : members) {
            NodeConfig config = new NodeConfig(
                    "test",
                    member,
                    "",
                    members.subList(0, listed),
                    witnesses.toString(),
                    null,
                    Map.of(),
                    0,
                    0,
                    0,
                    0,
                    0,
                    0,
                    false,
                    null,
                    null,
                    false,
                    null);
            nodes.add(new Node(config, founders.contains(member) ? Disk.founded(founders) : Disk.EMPTY, wire, ledger));
        }
        nodes.subList(0, voters).forEach(Node::start);
        nodes.subList(0, voters).forEach(this::survey);
    }

    Node node(Member member) {
        return nodes.get(member.name().charAt(0) - 'a');
    }

    /** Until this is called, a leader reveals each entry as it applies it, which keeps the other stories short. */
    void corroborate() {
        nodes.forEach(Node::corroborate);
    }

    List<Node> up() {
        return nodes.stream().filter(Node::isUp).toList();
    }

    Optional<Node> leader() {
        return nodes.stream()
                .filter(Node::leads)
                .max(Comparator.comparing(node -> node.raft().term()));
    }

    /** Delivers the requests of one kind that are under way to these nodes. Their replies stay under way. */
    void deliver(Kind kind, Node from, List<Node> to) {
        wire.deliver(between(kind, List.of(from), to));
    }

    void deliverReplies(Kind kind, Node asker, List<Node> from) {
        wire.deliver(between(kind, from, List.of(asker)));
    }

    /** These nodes get the requests and their replies arrive. The requests to all others are lost. */
    void exchange(Kind kind, Node asker, List<Node> others) {
        deliver(kind, asker, others);
        deliverReplies(kind, asker, others);
        wire.lose(between(kind, List.of(asker), nodes));
    }

    /** All that is under way between the asker and these nodes arrives, and all that it leads to. Nothing is lost. */
    void talk(Node asker, List<Node> others) {
        wire.drain(message -> (message.from().equals(asker.member) && others.contains(node(message.to())))
                || (message.to().equals(asker.member) && others.contains(node(message.from()))));
    }

    /** One round of recovery queries, which only these nodes answer. */
    void round(Node asker, List<Node> answering) {
        asker.process().waitAWhile();
        exchange(Kind.REPORT, asker, answering);
    }

    /** As many rounds as it takes to open, if all the voters are up. */
    void survey(Node asker) {
        survey(asker, nodes);
    }

    /** As many rounds as it takes to open, if the answers of these nodes are enough. */
    void survey(Node asker, List<Node> answering) {
        for (int round = 0; round < ROUNDS_TO_OPEN; round++) {
            round(asker, answering);
        }
    }

    void campaign(Node candidate, List<Node> voters) {
        candidate.raft().campaign();
        exchange(Kind.VOTE, candidate, voters);
    }

    void replicate(Node leader, List<Node> followers) {
        leader.raft().sync();
        leader.raft().replicate();
        exchange(Kind.APPEND, leader, followers);
        leader.raft().apply();
    }

    /** Elects a leader, which then has a command saved, all with the help of these nodes alone. */
    void establish(Node leader, List<Node> followers) {
        campaign(leader, followers);
        replicate(leader, followers);
        save(leader, followers);
    }

    void save(Node leader, List<Node> followers) {
        long before = ledger.shown();
        leader.raft().write();
        replicate(leader, followers);
        assertThat(ledger.shown()).as("the last entry saved").isGreaterThan(before);
    }

    Incarnation.Read read(Node reader, List<Node> answering) {
        Incarnation.Read read = reader.process().read();
        exchange(Kind.CONFIRM, reader, answering);
        serve(reader);
        return read;
    }

    void serve(Node node) {
        node.process().serveReads();
        node.raft().apply();
        node.process().serveReads();
    }

    /**
     * Runs the nodes that are up without further faults. Tells whether a new command is saved, and each voter that is up
     * is cleared and serves it. Nobody campaigns while there is a leader, so a needless election cannot hide a stall.
     */
    boolean resumes() {
        long before = ledger.shown();
        for (int step = 0; step < PATIENCE_STEPS; step++) {
            up().forEach(node -> node.process().waitAWhile());
            drain();
            List<Node> leaders = nodes.stream().filter(Node::leads).toList();
            if (leaders.isEmpty()) {
                up().get(step % up().size()).raft().campaign();
            }
            for (Node leader : leaders) {
                leader.raft().write();
                replicate(leader, nodes);
            }
            drain();
            if (ledger.shown() > before
                    && leader().filter(this::isServingEverywhere).isPresent()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        return nodes.stream().map(Node::describe).collect(Collectors.joining("\n", "\n", "\n"));
    }

    private boolean isServingEverywhere(Node leader) {
        VoterSet voters = leader.raft().voters();
        return !voters.isJoint()
                && ledger.committed().equals(leader.raft().log())
                && voters.all().stream()
                        .map(this::node)
                        .filter(Node::isUp)
                        .allMatch(voter -> read(voter, nodes).isServed());
    }

    private void drain() {
        wire.drain(message -> true);
    }

    private Predicate<Message> between(Kind kind, List<Node> from, List<Node> to) {
        return message ->
                message.kind() == kind && from.contains(node(message.from())) && to.contains(node(message.to()));
    }
}
