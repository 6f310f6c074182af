package io.fedcat.harness.torture;

import io.fedcat.client.ClientOptions;
import io.fedcat.harness.torture.report.Report;
import io.fedcat.harness.torture.scenario.Plan;
import io.fedcat.harness.torture.scenario.Scenario;
import io.fedcat.local.Directories;
import io.fedcat.model.FormatLevel;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code fedcat torture}. */
@Command(
        name = "torture",
        description = {
            "Deal faults to a cluster under load, and check what its clients saw against every promise.",
            "It starts a cluster of its own. Given --catalog, it drives that one instead, in a new namespace, and"
                    + " leaves it to you to trouble the nodes. It exits with 1 if a promise was broken."
        })
public final class TortureCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            defaultValue = "faults",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    Scenario scenario;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            defaultValue = "60",
            description =
                    "How long faults are dealt or columns added, or the table idles before it is pinned. An outage lasts half of it. Default: ${DEFAULT-VALUE}.")
    int seconds;

    @Option(names = "--seed", paramLabel = "S", description = "Fixes the schedule of faults. Default: any.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(
            names = "--voters",
            paramLabel = "N",
            defaultValue = "3",
            description = "3, 5 or 7. Default: ${DEFAULT-VALUE}.")
    int voters;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Read replicas, which get faults too. Default: 3 in an outage, or else none.")
    int replicas;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deal the nodes out to zones, which can then fail whole. Default: 2 in a rush, or else none.")
    int zones;

    // It also checks the promises about access; there is no gain to measure. It is off because a local cluster has no
    // security by default. Turn it on after any change to TLS, keys or grants. See
    // journal/decisions/checking-access.md.
    @Option(
            names = "--secured",
            description =
                    "Use TLS and an access key, and change keys and grants all through the run. With --catalog, FEDCAT_CA_FILE"
                            + " and FEDCAT_CREDENTIAL_FILE must be set, the latter to an admin's key.")
    boolean secured;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description =
                    "Deal only these kinds, as reports name them. With all, also those that are dealt only on request.")
    Set<String> faults = new HashSet<>();

    // It also checks new connections, bad input and unique fields; there is no gain to measure. It is off because it
    // changes the load that a seed stands for. Turn it on after a change to the HTTP side or to schemas. See
    // journal/decisions/judging-histories.md.
    @Option(
            names = "--strangers",
            description =
                    "More load: an editor whose columns have unique fields, new clients and connections, and bad input.")
    boolean strangers;

    @Option(
            names = "--idle-tables",
            paramLabel = "N",
            description =
                    "How many further tables to create first, so that snapshots take long to write, send and load. Default: 0.")
    int idleTables;

    @Option(
            names = "--stores",
            paramLabel = "local|real",
            description =
                    "With real, the log is in Kafka and the rows in PostgreSQL, which are crashed too. Default: local.")
    String stores = "local";

    @Option(
            names = "--beside",
            paramLabel = "DIR",
            description =
                    "The jars of an earlier release. One worker runs them, and each node at random starts. After two thirds of the"
                            + " time, all nodes are upgraded and the format level is raised.")
    @Nullable
    Path earlierJars;

    @Option(names = "--beside-level", paramLabel = "N", description = "That release's format level.")
    int earlierLevel = FormatLevel.NEWEST.number() - 1;

    @Option(
            names = "--retention-seconds",
            paramLabel = "N",
            description = "How long a cut is pinned. Default: 6 under faults, and otherwise the real 600.")
    int retentionSeconds;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A new directory for the history. Logs, disks and stores stay there too if the run fails."
                    + " Default: one under ./fedcat-data.")
    @Nullable
    Path dir;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the verdict there, as JSON.")
    @Nullable
    Path reportFile;

    @Option(names = "--recheck", paramLabel = "HISTORY", description = "Run nothing, but check a saved history again.")
    @Nullable
    Path recheck;

    @Override
    public Integer call() throws IOException {
        Report report = recheck == null ? run(plan()) : Report.of(recheck);
        report.print(spec.commandLine().getOut());
        if (reportFile != null) {
            report.write(reportFile);
        }
        return report.violations() == 0 ? 0 : 1;
    }

    private Report run(Plan plan) throws IOException {
        PrintWriter log = spec.commandLine().getErr();
        log.printf("Playing %s with seed %d, in %s%n", scenario, seed, plan.dir());
        scenario.play(plan, log);
        Report report = Report.of(plan.history());
        if (report.violations() == 0) {
            Directories.delete(plan.scratch());
        }
        return report;
    }

    private Plan plan() {
        if (!Set.of(3, 5, 7).contains(voters)) {
            throw new ParameterException(spec.commandLine(), "expected 3, 5 or 7 voters; found " + voters);
        }
        if (!Set.of("local", "real").contains(stores)) {
            throw new ParameterException(spec.commandLine(), "expected local or real stores; found " + stores);
        }
        if (earlierJars != null
                && (scenario != Scenario.FAULTS || !namedCatalog().isEmpty())) {
            throw new ParameterException(
                    spec.commandLine(), "expected --beside only with the scenario faults, and without --catalog");
        }
        Path home = dir != null ? dir : Path.of("fedcat-data", "torture-" + seed + "-" + System.currentTimeMillis());
        Plan plan = new Plan(
                scenario,
                seed,
                Duration.ofSeconds(seconds),
                voters,
                replicas,
                zones,
                Duration.ofSeconds(retentionSeconds),
                faults,
                namedCatalog(),
                secured,
                strangers,
                idleTables,
                stores.equals("real"),
                Optional.ofNullable(earlierJars),
                FormatLevel.of(earlierLevel),
                home.toAbsolutePath());
        if (Files.exists(plan.history())) {
            throw new ParameterException(spec.commandLine(), home + " holds a run already; choose another --dir");
        }
        return plan;
    }

    /** FEDCAT_URL does not count: a cluster that somebody is using must not get this load by accident. */
    private List<URI> namedCatalog() {
        return Stream.of(spec, spec.root())
                .map(command -> command.commandLine().getParseResult().matchedOption("--catalog"))
                .filter(Objects::nonNull)
                .findFirst()
                .map(option -> ClientOptions.parse(option.stringValues().get(0)).nodes())
                .orElse(List.of());
    }
}
