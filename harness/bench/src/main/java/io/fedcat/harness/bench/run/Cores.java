package io.fedcat.harness.bench.run;

import io.fedcat.harness.bench.generator.Affinity;
import io.fedcat.harness.bench.generator.Seats;
import io.fedcat.model.error.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which cores the nodes and the generators get. With too few cores, or without {@code taskset}, all share them. */
public record Cores(List<List<Integer>> nodes, List<Integer> generators, boolean pinned) {
    private static final int USUAL_PER_NODE = 4;

    /** @param perNode absent for 4, or for fewer if that would leave the generators less than half as many as the nodes */
    public static Cores divide(int nodeCount, @Nullable Integer perNode) {
        Optional<List<Integer>> allowed = Affinity.allowed();
        List<Integer> all =
                allowed.orElse(IntStream.range(0, Runtime.getRuntime().availableProcessors())
                        .boxed()
                        .toList());
        int each = perNode != null ? perNode : Math.min(USUAL_PER_NODE, 2 * all.size() / Math.max(1, 3 * nodeCount));
        boolean pinned = allowed.isPresent() && each > 0 && each * nodeCount < all.size();
        if (!pinned && perNode != null && perNode > 0) {
            throw ErrorCode.MALFORMED.exception(
                    "expected taskset, and more than %d cores, to give each node %d; found %d cores",
                    each * nodeCount, each, all.size());
        }
        return pinned
                ? new Cores(
                        IntStream.range(0, nodeCount)
                                .mapToObj(node -> all.subList(node * each, (node + 1) * each))
                                .toList(),
                        all.subList(nodeCount * each, all.size()),
                        true)
                : new Cores(Collections.nCopies(nodeCount, all), all, false);
    }

    /** The words before a command that keep it to these cores. */
    public List<String> prefix(List<Integer> cores) {
        return pinned ? Affinity.prefix(cores) : List.of();
    }

    /** Keeps this process, with its link proxies, off the cores of nodes and readers. */
    void confineSelf(Seats seats) {
        if (seats.pinned()) {
            Affinity.moveThisProcess(seats.others());
        }
    }
}
