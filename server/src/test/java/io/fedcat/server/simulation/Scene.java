package io.fedcat.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster cast for a story that reads the same with three voters and with five. There are two sides of equal size,
 * west and east, and either makes a majority with the pivot. One spare node is down.
 */
@SuppressWarnings("NullAway.Init") // Cast anew before each test.
@ParameterizedClass(name = "{0} voters")
@ValueSource(ints = {3, 5})
abstract class Scene {
    @Parameter
    int voters;

    Cluster cluster;
    Node pivot;
    Node spare;
    List<Node> westSide;
    List<Node> eastSide;
    List<Node> westMajority;
    List<Node> eastMajority;
    List<Node> all;

    /** The first of each side. */
    Node west;

    Node east;

    @BeforeEach
    void found(@TempDir Path witnesses) {
        cluster = new Cluster(voters, 1, witnesses);
        int side = voters / 2;
        all = cluster.nodes.subList(0, voters);
        westSide = all.subList(0, side);
        pivot = all.get(side);
        eastSide = all.subList(side + 1, voters);
        westMajority = all.subList(0, side + 1);
        eastMajority = all.subList(side, voters);
        west = westSide.get(0);
        east = eastSide.get(0);
        spare = cluster.nodes.get(voters);
    }

    /** Reboots a node with the disk that it was founded with, and lets it hear from all the others. */
    void forget(Node node) {
        node.powerOff().restoreOldest().start();
        cluster.survey(node);
    }

    /** Starts the pivot, which must open on its witness, since only the east side answers it. */
    void resumePivot() {
        pivot.start();
        cluster.survey(pivot, eastSide);
        assertThat(pivot.gate().isOpen()).as("the pivot opens on its witness").isTrue();
    }

    /** It tries in one term after another, since the earlier ones may be refused for their term alone. */
    void assertCannotWin(Node candidate, List<Node> helpers) {
        for (int attempt = 0; attempt < 4; attempt++) {
            cluster.campaign(candidate, helpers);
            assertThat(candidate.leads()).as("%s leads", candidate).isFalse();
        }
    }

    /** Starts the voters that are down, and demands service. */
    void assertHeals() {
        all.stream().filter(node -> !node.isUp()).forEach(Node::start);
        assertThat(cluster.resumes()).as("service resumes").isTrue();
    }

    static List<Node> without(List<Node> nodes, Node left) {
        return nodes.stream().filter(node -> !node.equals(left)).toList();
    }

    static List<Node> with(List<Node> nodes, Node added) {
        return Stream.concat(nodes.stream(), Stream.of(added)).toList();
    }
}
