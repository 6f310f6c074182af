package io.fedcat.harness.bench.run;

import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Tuning;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a run takes place.
 *
 * @param version of the subject
 * @param cluster the nodes, if the run started them itself
 * @param listen where to wait for generators on other machines, if they are not to be launched here
 */
public record Stage(
        Subject subject,
        String version,
        Tuning tuning,
        List<URI> urls,
        @Nullable Cluster cluster,
        Cores cores,
        int generators,
        @Nullable InetSocketAddress listen) {
    /** Of the processes that the run launches. */
    Map<String, String> environment() {
        return cluster == null || cluster.clientEnvironment().isEmpty() ? System.getenv() : cluster.clientEnvironment();
    }
}
