package io.fedcat.harness.bench.fedcat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.subject.Build;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.local.Probe;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** fedcat. */
public final class FedcatSubject implements Subject {
    private static final int SCRAPE_TIMEOUT_MS = 500;

    @Override
    public String name() {
        return "fedcat";
    }

    @Override
    public Cluster start(ClusterPlan plan) {
        return FedcatCluster.start(plan);
    }

    @Override
    public Target connect(List<URI> nodes, int threads, Tuning tuning) {
        return new FedcatTarget(nodes, threads);
    }

    /** A node does not report its version, so only that of the nodes which this build starts is known. */
    @Override
    public String version(URI node, boolean startedHere) {
        return startedHere ? Build.version() : "(client " + Build.version() + ")";
    }

    @Override
    public Optional<Usage> usage(URI node, Probe probe) {
        return probe.get(node.resolve("/metrics"), SCRAPE_TIMEOUT_MS)
                .map(body -> new String(body, UTF_8))
                .map(metrics -> new Usage(
                        sum(metrics, "fedcat_process_cpu_seconds_total"),
                        (long) sum(metrics, "fedcat_process_resident_bytes"),
                        (long) sum(metrics, "fedcat_disk_bytes"),
                        (long) sum(metrics, "fedcat_sent_bytes_total"),
                        (long) sum(metrics, "fedcat_turned_away_total"),
                        (long) sum(metrics, "fedcat_term")));
    }

    private static double sum(String metrics, String name) {
        return metrics.lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
