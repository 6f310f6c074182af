package io.fedcat.harness.bench;

import io.fedcat.harness.bench.run.Cores;
import io.fedcat.harness.bench.run.FileBudget;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.harness.bench.workload.Fault;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code fedcat bench} for the nodes that it starts. */
final class NodeOptions {
    @Option(
            names = "--nodes",
            paramLabel = "N",
            description =
                    "How many nodes to start, unless --catalog names running ones. FEDCAT_URL is ignored. Default: 3.")
    int voters = 3;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description =
                    "How many read replicas of fedcat to start besides. Default: 0, unless the clients need more open files than the nodes may have.")
    @Nullable
    Integer replicas;

    // It shows what security costs, which was not measured reliably. It is off because the systems that fedcat is
    // compared with run without security. Turn it on to size a secured cluster. See
    // journal/decisions/checking-access.md.
    @Option(
            names = "--secured",
            description =
                    "Start fedcat's nodes with TLS, and give the clients an access key. With --catalog, set FEDCAT_CREDENTIAL_FILE and FEDCAT_CA_FILE instead.")
    boolean secured;

    // It shows what automatic backups cost. It is off because the systems that fedcat is compared with take none.
    // Turn it on to size a cluster that has a backup_dir. See journal/decisions/automatic-backups.md.
    @Option(
            names = "--backups",
            description = "Have fedcat's voters take backups, into one directory beside their disks.")
    boolean backups;

    @Option(
            names = "--node-cores",
            paramLabel = "N",
            description = "Each node's own cores, or 0 to share all. Default: 4, if there are enough.")
    @Nullable
    Integer coresEach;

    @Option(
            names = "--node-jvm-option",
            paramLabel = "OPTION",
            description =
                    "One more option for each node's JVM, as in --node-jvm-option=-Xmx2g. The heap is otherwise at most 5 GiB, or 12 KiB a table.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--node-java-home",
            paramLabel = "DIR",
            description = "The JDK of fedcat's nodes. Default: that of this command.")
    @Nullable
    Path javaHome;

    // It halves the cores that the readers take. It is off because the shipped client is part of what a user waits for.
    // Turn it on where the generator would be late. See journal/decisions/thin-readers.md.
    @Option(
            names = "--thin-readers",
            description =
                    "Make nine in ten of fedcat's readers thin ones, which cost half as much. Every answer is still checked.")
    boolean thinReaders;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "Keep the nodes' disks and logs in this new directory. Default: a temporary one, kept only if the run fails.")
    @Nullable
    Path dir;

    // It makes a comparison fair, and gains no speed: at 160,000 cuts a second, p99 was 15 to 21 ms without pinning
    // and 9 to 13 with it. It is off so that nodes run as they ship. Turn it on to compare fedcat with other systems.
    // See journal/decisions/thread-placement.md.
    @Option(
            names = "--no-thread-pinning",
            description = "Keep fedcat's nodes from pinning their threads to cores, which the other systems do not do.")
    boolean noThreadPinning;

    @Option(
            names = "--quick-failover",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Whether etcd and ZooKeeper detect failures and hedge as early as fedcat. Default: if the workload has faults.")
    @Nullable
    Boolean quickFailover;

    Tuning tuning(Workload workload) {
        return new Tuning(
                Objects.requireNonNullElse(quickFailover, !workload.faults().isEmpty()), !noThreadPinning, thinReaders);
    }

    /** @param mayAddReplicas whether the system has any */
    Cores cores(Workload workload, boolean mayAddReplicas) {
        int needed = mayAddReplicas ? FileBudget.onThisMachine(workload).nodes() : 0;
        return Cores.divide(voters + Objects.requireNonNullElse(replicas, Math.max(0, needed - voters)), coresEach);
    }

    private static long heapMib(Workload workload) {
        long tables = workload.tables().stream().mapToLong(Group::count).sum();
        return Math.max(5 << 10, 12 * tables / 1024);
    }

    /** It makes the nodes' directory. */
    ClusterPlan plan(Workload workload, Cores cores, Tuning tuning) throws IOException {
        Path home = dir == null ? Files.createTempDirectory("fedcat-bench-") : Files.createDirectories(dir);
        return new ClusterPlan(
                home.toAbsolutePath(),
                cores.nodes().stream().map(cores::prefix).toList(),
                cores.nodes().size() - voters,
                javaHome == null ? null : javaHome.toAbsolutePath(),
                Stream.concat(Stream.of("-Xmx" + heapMib(workload) + "m"), jvmOptions.stream())
                        .toList(),
                workload.faults().stream().anyMatch(fault -> fault.action() == Fault.Action.ISOLATE),
                secured,
                backups,
                tuning);
    }
}
