package io.fedcat.cli.cluster;

import io.fedcat.cli.security.SecurityCommand;
import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.NodeSurvey;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cluster", description = "Found a cluster, see how it is, or run one on this machine.")
public final class ClusterCommand extends CatalogCommand {
    static final class Local {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where its disks and logs are.")
        Path dir;

        LocalCluster open() {
            return LocalCluster.open(dir);
        }
    }

    @Command(description = "Start a cluster on this machine, new or stopped. Returns once it serves.")
    void up(@Mixin Local local, @Mixin Founding founding) {
        LocalCluster cluster = founding.bringUp(local.dir, running -> {});
        ClusterReport report = ClusterReport.of(cluster);
        print(
                report,
                report.text() + "\n\nexport FEDCAT_URL=" + cluster.catalogUrlWithoutOutsiders()
                        + cluster.keyring()
                                .map(keyring -> "\n" + SecurityCommand.exports(keyring))
                                .orElse(""));
    }

    @Command(name = "start-node", description = "Restart one node of a local cluster. Returns once it is launched.")
    void startNode(@Parameters(paramLabel = "NAME") String name, @Mixin Local local) {
        LocalNode node = local.open().node(name);
        node.stop();
        node.start();
        long pid = node.pid();
        print(
                Map.of("name", name, "pid", pid),
                "Launched %s as process %d. It logs to %s".formatted(name, pid, node.logFile()));
    }

    @Command(name = "add-node", description = "Start one more node in a local cluster, ready for 'voter add'.")
    void addNode(@Mixin Local local) {
        LocalNode node = local.open().addNode();
        print(
                Map.of("member", node.member()),
                "Started %s. To make it a voter:\n\nfedcat voter add %s".formatted(node.name(), node.member()));
    }

    @Command(name = "stop-node", description = "Stop one node of a local cluster. That is how a read replica leaves.")
    void stopNode(@Parameters(paramLabel = "NAME") String name, @Mixin Local local) {
        local.open().node(name).stop();
        print(Map.of("name", name), "Stopped " + name);
    }

    @Command(
            name = "add-replica",
            description = "Start one more read replica in a local cluster. Returns once it serves.")
    void addReplica(@Mixin Local local) {
        LocalNode replica = local.open().addReplica();
        replica.awaitServing();
        print(Map.of("member", replica.member()), "%s serves at %s".formatted(replica.name(), replica.url()));
    }

    @Command(description = "Show each node's role, and what it waits for. It needs no majority.")
    void status(
            @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster. Default: ask the catalog.")
                    @Nullable
                    Path dir) {
        ClusterReport report = dir == null
                ? ClusterReport.of(new NodeSurvey(catalog(), clientOptions()))
                : ClusterReport.of(LocalCluster.open(dir));
        print(report, report.text());
    }

    @Command(
            description =
                    "Raise the catalog's format level, once every node runs the new release. There is no way back.")
    void upgrade(
            @Option(
                            names = "--to",
                            paramLabel = "LEVEL",
                            description = "Default: the newest that this release supports.")
                    @Nullable
                    Integer level,
            @Option(
                            names = "--formats-are-meant",
                            description =
                                    "No log has a plain key from level 11 that looks like a format, such as json_text(note).")
                    boolean formatsAreMeant) {
        FormatLevel wanted = level == null ? FormatLevel.NEWEST : FormatLevel.of(level);
        Clock clock = catalog().clock().join();
        List<String> warnings = wanted.has(FormatLevel.LEVEL_18) ? checkInherited(clock, formatsAreMeant) : List.of();
        FormatLevel before = clock.level();
        FormatLevel after = before.has(wanted) ? before : raiseTo(wanted);
        print(
                Map.of("level", after),
                after.equals(before)
                        ? "The catalog is at format level %s already.".formatted(after)
                        : "Raised the catalog from format level %s to %s. Take a backup now: fedcat backup create"
                                .formatted(before, after));
        warnings.forEach(warning -> note("warning: " + warning));
    }

    /** Fails if a step must come before the upgrade, and returns those that can only follow it. */
    private List<String> checkInherited(Clock clock, boolean formatsAreMeant) {
        try (Stores stores = new Stores(personalStoreSettings())) {
            InheritedTables inherited = new InheritedTables(catalog(), stores, clock, formatsAreMeant);
            List<String> steps = inherited.steps();
            if (!steps.isEmpty()) {
                throw ExitCode.REFUSED.failure(
                        "nothing was changed, because tables from before format level 18 need these steps:\n  "
                                + String.join("\n  ", steps));
            }
            return inherited.missingPositions();
        }
    }

    private FormatLevel raiseTo(FormatLevel wanted) {
        try {
            return catalog().cluster().raiseLevel(wanted).join().level();
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            throw switch (problem.code()) {
                case UNAVAILABLE ->
                    CommandFailure.unconfirmed(problem, "See 'fedcat cluster status', or repeat the command.");
                default -> e;
            };
        }
    }

    @Command(description = "Stop a local cluster and its services. Its data stays, and 'up' starts it again.")
    void down(@Mixin Local local) {
        LocalCluster cluster = ClusterLock.holding(local.open().dir(), () -> {
            LocalCluster running = local.open();
            Service.stopAll(running);
            running.close();
            return running;
        });
        print(ClusterReport.of(cluster), "Stopped the cluster. Its data stays in " + cluster.dir());
    }

    @Command(description = "Make a node's empty disk one of a new cluster's first voters. Do it once for each.")
    void found(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "As 'server' takes it.")
                    Path file)
            throws IOException {
        NodeConfig config = ConfigFile.read(file);
        DataDirectory.found(config);
        print(
                config,
                "Founded %s in cluster %s. The cluster serves once all its founders have been started."
                        .formatted(config.member().name(), config.cluster()));
    }
}
