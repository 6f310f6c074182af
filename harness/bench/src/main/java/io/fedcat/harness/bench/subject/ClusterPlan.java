package io.fedcat.harness.bench.subject;

import java.nio.file.Path;
import java.util.List;

/**
 * How to start a system's nodes.
 *
 * @param prefixes for each node, the words to put before its command, which keep it to its cores
 * @param jvmOptions for the nodes that are JVMs
 * @param cuttableLinks whether nodes will be isolated. That takes proxies between them, which cost time.
 */
public record ClusterPlan(Path dir, List<List<String>> prefixes, List<String> jvmOptions, boolean cuttableLinks) {
    public int nodes() {
        return prefixes.size();
    }
}
