package io.fedcat.harness.torture.scenario;

import io.fedcat.model.FormatLevel;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What the user has asked of a run.
 *
 * @param catalog the URLs of a running cluster; none to start one
 * @param zones how many the nodes are dealt out to; zero for the scenario's own
 * @param secured whether the cluster has TLS and credentials, and the run is its admin
 * @param strangers whether they join the usual load
 * @param idleTables how many tables only make the catalog large
 * @param retention of the cluster that is started; zero for the scenario's own
 * @param faults the kinds to deal; none for the usual ones
 * @param realStores whether to start Kafka and PostgreSQL for the real table
 * @param earlierJars of an earlier release, which some nodes and a worker then run
 * @param earlierLevel the newest that this earlier release supports
 */
public record Plan(
        Scenario scenario,
        long seed,
        Duration length,
        int voters,
        int replicas,
        int zones,
        Duration retention,
        Set<String> faults,
        List<URI> catalog,
        boolean secured,
        boolean strangers,
        int idleTables,
        boolean realStores,
        Optional<Path> earlierJars,
        FormatLevel earlierLevel,
        Path dir) {
    public Path history() {
        return dir.resolve("history.jsonl.gz");
    }

    /** Where nodes, stores and workers keep their files and logs. */
    public Path scratch() {
        return dir.resolve("scratch");
    }
}
