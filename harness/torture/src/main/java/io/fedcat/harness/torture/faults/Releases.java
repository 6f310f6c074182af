package io.fedcat.harness.torture.faults;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.FormatLevel;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a cluster on two releases at once, so that any restart may be an upgrade or a rollback. */
public final class Releases {
    /** The worker that keeps the earlier release, even once the level is raised. */
    public static final String EARLIER_WORKER = "earlier-worker";

    private Releases() {}

    /** Every other node begins with the earlier release. At each later start, it tosses a coin. */
    public static void mix(LocalCluster cluster, Path earlierJars, long seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        List<LocalNode> nodes = cluster.nodes();
        for (int index = 0; index < nodes.size(); index++) {
            SplittableRandom coin = dice.split();
            AtomicBoolean earlierIsNext = new AtomicBoolean((index + seed) % 2 == 0);
            nodes.get(index)
                    .runRelease(() ->
                            earlierIsNext.getAndSet(coin.nextBoolean()) ? Optional.of(earlierJars) : Optional.empty());
        }
    }

    /** Restarts each node that may not run this release yet. Says whether the cluster recovered each time. */
    static boolean upgradeNodes(Operator operator, PrintWriter log) {
        operator.cluster().nodes().forEach(node -> node.runRelease(Optional::empty));
        for (LocalNode node : operator.cluster().nodes()) {
            if (node.status()
                    .filter(status -> status.supportedLevel().has(FormatLevel.NEWEST))
                    .isEmpty()) {
                log.println("Upgrading " + node);
                node.stop();
                node.start();
                Operator.awaitAnswer(node);
                if (!operator.recover()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Keeps asking through whatever faults there are, and says whether the level rose. */
    static CompletableFuture<Boolean> raiseLevel(LocalCluster cluster) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (FedcatClient client = cluster.connect()) {
                        return Pace.until(
                                Progress.PATIENCE,
                                () -> client.cluster()
                                        .raiseLevel(FormatLevel.NEWEST)
                                        .handle((clock, failure) -> failure == null)
                                        .join());
                    }
                },
                task -> new Thread(task, "upgrader").start());
    }
}
