package io.fedcat.harness.bench.run;

import io.fedcat.harness.bench.subject.Programs;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which cores the nodes and the generators get. With too few cores, or without {@code taskset}, all share them. */
public record Cores(List<List<Integer>> nodes, List<Integer> generators, boolean pinned) {
    private static final int USUAL_PER_NODE = 4;
    private static final Pattern ALLOWED = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");

    /** @param perNode absent for 4, or for fewer if that would leave the generators less than half as many as the nodes */
    public static Cores divide(int nodeCount, @Nullable Integer perNode) {
        Optional<List<Integer>> allowed = allowed();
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
        return pinned ? List.of("taskset", "-c", text(cores)) : List.of();
    }

    /** Keeps this process, with its link proxies, off the nodes' cores. */
    void confineSelf() throws IOException, InterruptedException {
        if (pinned) {
            new ProcessBuilder(
                            "taskset",
                            "-a",
                            "-p",
                            "-c",
                            text(generators),
                            Long.toString(ProcessHandle.current().pid()))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
        }
    }

    private static String text(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    private static Optional<List<Integer>> allowed() {
        try {
            Matcher line = ALLOWED.matcher(Files.readString(Path.of("/proc/self/status")));
            // The kernel writes sets of cores the way that we write sets of lanes.
            return line.find() && Programs.find("taskset").isPresent()
                    ? Optional.of(LaneSet.parse(line.group(1)).stream().boxed().toList())
                    : Optional.empty();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }
}
