package io.fedcat.harness.torture.scenario;

import io.fedcat.client.ClientThreads;
import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.faults.RestoreFaults;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Restored;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** One restored cluster. Each node is asked for cuts from before it starts, and every cut must be the backup's. */
final class Restoration {
    private final Stage stage;
    private final LocalCluster cluster;
    private final Call backup;
    private final List<TableName> tables;
    private final Set<Cut> cuts = ConcurrentHashMap.newKeySet();
    private final Map<LocalNode, Long> lastServed = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> served = new CompletableFuture<>();

    /** @param cluster founded, but not started */
    Restoration(Stage stage, LocalCluster cluster, Call backup, List<TableName> tables) {
        this.stage = stage;
        this.cluster = cluster;
        this.backup = backup;
        this.tables = tables;
    }

    void play(int turn, PrintWriter log) {
        Random random = new Random(new SplittableRandom(stage.plan().seed() * 100 + turn).nextLong());
        try (ClientThreads threads = new ClientThreads(2);
                Crew crew = new Crew(stage.recorder(), turn)) {
            for (LocalNode node : cluster.nodes()) {
                crew.hire("reader of restored " + node, Duration.ofMillis(10), dice -> read(threads, node));
            }
            if (cluster.nodes().size() > 1) {
                new RestoreFaults(cluster, served, stage.recorder(), random).deal(turn, log);
            } else {
                cluster.node(0).start();
            }
            long healed = stage.recorder().now();
            stage.require(
                    "every node of " + cluster.dir() + " to serve",
                    () -> cluster.nodes().stream().allMatch(node -> lastServed.getOrDefault(node, 0L) > healed));
        }
        try (FedcatClient client = FedcatClient.connect(cluster.clientOptions().withTimeout(Progress.PATIENCE))) {
            RestoreList.Restore restore =
                    client.cluster().restores(null).join().restores().get(0);
            cuts.forEach(cut -> stage.recorder()
                    .record(new Restored(backup, restore.backupVersion(), cut.version(), cut.tables())));
            new Resumption(stage, client).play(restore.backupVersion(), random);
        }
    }

    /** With a new client each time, which holds nothing and so can hide nothing. */
    private void read(ClientThreads threads, LocalNode node) {
        long sent = stage.recorder().now();
        try (FedcatClient client =
                threads.connect(node.clientOptions().withoutDiscovery().withTimeout(Duration.ofSeconds(3)))) {
            cuts.add(client.cut(tables).join().cut());
            lastServed.put(node, sent);
            served.complete(true);
        } catch (CompletionException failure) {
            Problem problem = Problem.of(failure);
            if (problem.code() != ErrorCode.UNAVAILABLE) {
                stage.recorder()
                        .recordUnmet(
                                Promise.BACKUP_IS_ONE_VERSION,
                                "the backup's tables from %s of %s; found %s".formatted(node, cluster.dir(), problem));
            }
        }
    }
}
