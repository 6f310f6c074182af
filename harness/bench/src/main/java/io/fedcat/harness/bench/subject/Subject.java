package io.fedcat.harness.bench.subject;

import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.local.Probe;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** A system that can be measured. Each is found by {@link ServiceLoader}. */
public interface Subject {
    String name();

    /** Starts nodes on this machine, and returns once they serve. */
    Cluster start(ClusterPlan plan) throws IOException, InterruptedException;

    /** The means to make clients of these nodes, on this many threads. */
    Target connect(List<URI> nodes, int threads, Tuning tuning);

    /**
     * The version of the system, for the report.
     *
     * @param startedHere whether this run started the node
     */
    String version(URI node, boolean startedHere);

    /** What a node says that it has used, if it says. */
    default Optional<Usage> usage(URI node, Probe probe) {
        return Optional.empty();
    }

    static Subject named(String name) {
        List<Subject> all = ServiceLoader.load(Subject.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        return all.stream()
                .filter(subject -> subject.name().equals(name))
                .findFirst()
                .orElseThrow(() -> ErrorCode.MALFORMED.exception(
                        "expected a system, one of %s; found '%s'",
                        all.stream().map(Subject::name).toList(), name));
    }
}
