package io.fedcat.cli.cluster;

import io.fedcat.cli.backup.RestoreOptions;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code cluster up}. They shape a new cluster, and must agree with one that exists. */
final class Founding {
    private static final int USUAL_BASE_PORT = 7400;

    @Option(names = "--nodes", paramLabel = "N", description = "How many voters. Default: 3.")
    @Nullable
    Integer nodes;

    @Option(names = "--replicas", paramLabel = "N", description = "How many read replicas. Default: 0.")
    @Nullable
    Integer replicas;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of two ports a node, HTTP ports first. Default: 7400, or any if those are taken.")
    @Nullable
    Integer basePort;

    @Option(names = "--retention", paramLabel = "TIME", description = "How long a cut stays pinned. Default: 10m.")
    @Nullable
    Duration retention;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each new node's greatest heap. Default: 1g.")
    @Nullable
    String heap;

    // It keeps other users and programs out of the cluster. It is off because a local cluster listens only on loopback,
    // and every client would need a credential. Its cost was not measured reliably. Turn it on for a shared machine, or
    // to try grants. See journal/decisions/checking-access.md.
    @Option(names = "--secured", description = "With TLS and credentials. It prints how to act as the operator.")
    boolean secured;

    // It has no default under 'cluster up', which starts no collector. See journal/decisions/automatic-backups.md.
    @Option(
            names = "--backup-dir",
            paramLabel = "DIR",
            description = "Where the voters write backups. Default of 'up': backups, in the cluster's directory.")
    @Nullable
    Path backupDir;

    @Option(
            names = "--restore",
            paramLabel = "FILE|DIR",
            description = "Begin with the tables of this backup, or of a directory's newest.")
    @Nullable
    Path backup;

    @Mixin
    RestoreOptions restoreOptions = new RestoreOptions();

    private @Nullable Path usualBackupDir;

    /** For a cluster that has no other place for its backups. */
    Founding backingUpTo(Path directory) {
        usualBackupDir = directory;
        return this;
    }

    /**
     * Founds the cluster unless it exists, starts the nodes that are down, and waits until they serve.
     *
     * @param startMore runs before another command may start or stop the cluster
     */
    LocalCluster bringUp(Path dir, Consumer<LocalCluster> startMore) {
        if (backup == null && restoreOptions.areGiven()) {
            throw ExitCode.USAGE.failure("--keys, --grants and --clock need --restore");
        }
        // Before the lock makes the directory, so that options which are refused leave nothing behind.
        Optional<ClusterBuilder> founder = LocalCluster.existsIn(dir) ? Optional.empty() : Optional.of(builder(dir));
        return ClusterLock.holding(dir, () -> {
            LocalCluster cluster = founder.filter(unused -> !LocalCluster.existsIn(dir))
                    .map(ClusterBuilder::start)
                    .orElseGet(() -> resume(dir));
            startMore.accept(cluster);
            return cluster;
        });
    }

    private LocalCluster resume(Path dir) {
        if (backup != null) {
            throw ExitCode.USAGE.failure("that directory holds a cluster already. Restore into a new one");
        }
        LocalCluster cluster = LocalCluster.open(dir);
        NodeConfig first = cluster.node(0).config();
        requireAsFounded("--nodes", nodes, first.peers().size() + 1);
        requireAsFounded("--replicas", replicas, cluster.replicas().size());
        requireAsFounded("--base-port", basePort, first.member().httpPort());
        requireAsFounded("--retention", retention, Duration.ofMillis(first.retentionMs()));
        requireAsFounded("--secured", secured ? Boolean.TRUE : null, first.security() != null);
        Optional<Path> newBackupDir = Optional.ofNullable(backupDir)
                .or(() -> Optional.ofNullable(first.backupDir() == null ? usualBackupDir : null))
                .filter(wanted -> !wanted.toAbsolutePath().toString().equals(first.backupDir()));
        newBackupDir.ifPresent(cluster::backUpTo);
        List<LocalNode> outdated = newBackupDir.isEmpty()
                ? List.of()
                : cluster.nodes().stream()
                        .filter(node -> node.isRunning() && !node.isReplica())
                        .toList();
        cluster.start();
        // A node reads its file only when it starts. They take turns, so that the others go on serving.
        for (LocalNode node : outdated) {
            node.stop();
            node.start();
            node.awaitServing();
        }
        return cluster;
    }

    private ClusterBuilder builder(Path dir) {
        ClusterBuilder builder = LocalCluster.in(dir).detached().preferBasePort(USUAL_BASE_PORT);
        Optional.ofNullable(nodes).ifPresent(builder::nodes);
        Optional.ofNullable(replicas).ifPresent(builder::replicas);
        Optional.ofNullable(basePort).ifPresent(builder::basePort);
        Optional.ofNullable(retention).ifPresent(builder::retention);
        Optional.ofNullable(heap).ifPresent(builder::heap);
        Optional.ofNullable(backupDir == null ? usualBackupDir : backupDir).ifPresent(builder::backupDir);
        Optional.ofNullable(backup)
                .map(RestoreOptions::fileAt)
                .ifPresent(file -> builder.restoring(file, restoreOptions.choicesFor(file)));
        return secured ? builder.secured() : builder;
    }

    private static <T> void requireAsFounded(String option, @Nullable T given, T founded) {
        if (given != null && !given.equals(founded)) {
            throw ExitCode.USAGE.failure(
                    "the cluster in that directory was founded with another %s. Leave it out, or name a new directory"
                            .formatted(option));
        }
    }
}
