package io.fedcat.harness.bench;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.report.Capacity;
import io.fedcat.harness.bench.report.Report;
import io.fedcat.harness.bench.report.ReportFiles;
import io.fedcat.harness.bench.report.Summary;
import io.fedcat.harness.bench.run.Coordinator;
import io.fedcat.harness.bench.run.Cores;
import io.fedcat.harness.bench.run.FileBudget;
import io.fedcat.harness.bench.run.Mode;
import io.fedcat.harness.bench.run.Stage;
import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Subject;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.harness.bench.workload.WorkloadFile;
import io.fedcat.local.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code fedcat bench}. */
@Command(
        name = "bench",
        description = "Runs a workload, checks every answer, and reports the waits. See workloads/FORMAT.md.",
        sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
    private static final double SHORT_TRY_S = 10;

    @Spec
    @Nullable
    CommandSpec spec;

    @Parameters(paramLabel = "WORKLOAD.json", description = "The workload.")
    Path file = Path.of("");

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Write the JSON report here, and a page of plots beside it. Default: ${DEFAULT-VALUE}.")
    Path reportFile = Path.of("bench-report.json");

    @Option(
            names = "--mode",
            description = {
                "load: the workload as written. The default.",
                "capacity: the highest cut rate that holds a p99 of at most 10 ms for 60 s and fails no try. Short tries bracket it first.",
                "commits: the highest rate of hand-offs; its log movers commit without pause."
            })
    Mode mode = Mode.LOAD;

    @Option(
            names = "--most-p99-ms",
            paramLabel = "MS",
            description = "In place of the 10 ms of a search for capacity, for a network that is too slow for that.")
    double mostP99Ms = Capacity.MAX_P99_MS;

    @Option(
            names = "--hold",
            paramLabel = "SECONDS",
            description = "How long a search for capacity holds a rate before reporting it. Default: ${DEFAULT-VALUE}.")
    int holdSeconds = Capacity.HOLD_S;

    @Option(
            names = "--system",
            description = "fedcat, the default; ceiling, which has no consensus; etcd; or zookeeper.")
    String system = "fedcat";

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "In place of the workload's warmup_s.")
    @Nullable
    Double warmupS;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description =
                    "In place of the workload's duration_s. In a search for capacity, the length of a short try; default 10 at most.")
    @Nullable
    Double durationS;

    // With 20 added columns a second, cut p99 was 2.2 ms in place of 1,319, measured before marks were chained. It is
    // off so that the benchmark adds columns as users do by default. Turn it on to measure a deployment that uses
    // unique fields. See journal/decisions/added-columns.md.
    @Option(names = "--unique-fields", description = "Add columns with unique fields, which put no marks into cuts.")
    boolean uniqueFields;

    @Mixin
    NodeOptions nodes = new NodeOptions();

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "How many processes make the load. Default: as few as the limit on open files allows.")
    @Nullable
    Integer generators;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description =
                    "Launch no generator, but wait here for those of 'fedcat bench-generator'. Use a trusted network.")
    @Nullable
    String listen;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload written = WorkloadFile.parse(Files.readAllBytes(file));
        Workload workload = (uniqueFields ? written.withUniqueFields() : written)
                .withWindow(
                        Objects.requireNonNullElse(warmupS, written.warmupS()),
                        Objects.requireNonNullElse(
                                durationS,
                                mode == Mode.CAPACITY
                                        ? Math.min(SHORT_TRY_S, written.durationS())
                                        : written.durationS()));
        List<URI> running = runningNodes();
        require(
                workload.faults().isEmpty() || running.isEmpty(),
                "faults can be dealt only to nodes that the run starts: leave out --catalog");
        require(
                workload.faults().isEmpty() || mode != Mode.CAPACITY,
                "a search for capacity needs a workload without faults");
        require(
                listen == null || (generators != null && !running.isEmpty()),
                "--listen needs --generators and --catalog");
        require(
                nodes.replicas == null || nodes.replicas == 0 || (nodes.replicas > 0 && system.equals("fedcat")),
                "only fedcat has read replicas");
        require(
                !nodes.secured || (system.equals("fedcat") && running.isEmpty()),
                "--secured is for nodes of fedcat that the run starts");
        require(
                nodes.voters > 0 && (generators == null || generators > 0),
                "expected at least one node and one generator");
        require(
                !nodes.noThreadPinning || running.isEmpty(),
                "--no-thread-pinning is for nodes that the run starts. Start running ones with -Dfedcat.placement=off");
        require(
                !nodes.thinReaders
                        || (system.equals("fedcat")
                                && !nodes.secured
                                && running.stream().allMatch(url -> "http".equals(url.getScheme()))),
                "--thin-readers is for fedcat without TLS");
        require(
                nodes.javaHome == null || (system.equals("fedcat") && running.isEmpty()),
                "--node-java-home is for nodes of fedcat that the run starts");
        require(
                nodes.javaHome == null || Files.isExecutable(nodes.javaHome.resolve("bin/java")),
                "expected a JDK in " + nodes.javaHome + "; found no bin/java");
        require(holdSeconds > 0, "expected a --hold of at least one second");
        Report report = running.isEmpty() ? onOwnNodes(workload) : run(workload, running, null, Cores.divide(0, 0));
        Path page = ReportFiles.write(report, reportFile);
        PrintWriter out = command().getOut();
        out.println("report     " + reportFile + " and " + page);
        Summary.of(report).forEach(out::println);
        return report.failed() ? 1 : 0;
    }

    private Report onOwnNodes(Workload workload) throws IOException, InterruptedException {
        Subject subject = Subject.named(system);
        Cores cores = nodes.cores(workload, system.equals("fedcat"));
        ClusterPlan plan = nodes.plan(workload, cores, nodes.tuning(workload));
        progress("starting %d nodes of %s in %s, %s"
                .formatted(
                        plan.nodes(),
                        system,
                        plan.dir(),
                        cores.pinned() ? "on " + cores.nodes().get(0).size() + " cores each" : "sharing all cores"));
        Report report;
        try (Cluster cluster = subject.start(plan)) {
            report = run(workload, cluster.urls(), cluster, cores);
        }
        if (nodes.dir == null && !report.failed()) {
            Directories.delete(plan.dir());
        }
        return report;
    }

    private Report run(Workload workload, List<URI> urls, @Nullable Cluster cluster, Cores cores)
            throws IOException, InterruptedException {
        Subject subject = Subject.named(system);
        Stage stage = new Stage(
                subject,
                subject.version(urls.get(0), cluster != null),
                nodes.tuning(workload),
                urls,
                cluster,
                cores,
                generators == null ? FileBudget.onThisMachine(workload).generators() : generators,
                listen == null ? null : GeneratorCommand.addressOf(listen));
        return new Coordinator(workload, mode, new Capacity.Goal(mostP99Ms, holdSeconds), stage, this::progress).run();
    }

    /** Only the option counts. A variable that was left set must not aim this much load at a catalog in use. */
    private List<URI> runningNodes() {
        for (ParseResult parsed = requireNonNull(spec).root().commandLine().getParseResult();
                parsed != null;
                parsed = parsed.subcommand()) {
            if (parsed.hasMatchedOption("--catalog")) {
                return Arrays.stream(parsed.matchedOptionValue("--catalog", "").split(","))
                        .map(String::strip)
                        .map(URI::create)
                        .toList();
            }
        }
        return List.of();
    }

    private void progress(String line) {
        command().getErr().println(line);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(command(), otherwise);
        }
    }

    private CommandLine command() {
        return requireNonNull(spec).commandLine();
    }
}
