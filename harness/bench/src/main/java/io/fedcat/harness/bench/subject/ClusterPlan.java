package io.fedcat.harness.bench.subject;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start a system's nodes.
 *
 * @param prefixes for each node, the words to put before its command, which keep it to its cores
 * @param replicas how many of the nodes, counted from the last, are read replicas
 * @param javaHome the JDK of fedcat's nodes, if it is not this process's
 * @param jvmOptions for the nodes that are JVMs
 * @param cuttableLinks whether nodes will be isolated. That takes proxies between them, which cost time.
 * @param secured whether clients and nodes use TLS and credentials
 * @param backups whether the nodes back themselves up
 */
public record ClusterPlan(
        Path dir,
        List<List<String>> prefixes,
        int replicas,
        @Nullable Path javaHome,
        List<String> jvmOptions,
        boolean cuttableLinks,
        boolean secured,
        boolean backups,
        Tuning tuning) {
    public int nodes() {
        return prefixes.size();
    }
}
