package io.fedcat.harness.bench.fedcat;

import io.fedcat.harness.bench.subject.Cluster;
import io.fedcat.harness.bench.subject.ClusterPlan;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.NodeJdk;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.cluster.NodeStatus;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link LocalCluster}, with the server's default settings. */
final class FedcatCluster implements Cluster {
    private final LocalCluster cluster;

    private final Map<String, String> clientEnvironment;

    private FedcatCluster(LocalCluster cluster) {
        // Not the operator's key, which would be spared the checks of grants and limits.
        this.clientEnvironment =
                cluster.keyring().isEmpty() ? Map.of() : cluster.addKey(new Grant("bench", Privilege.ADMIN, Scope.ALL));
        this.cluster = cluster;
    }

    static FedcatCluster start(ClusterPlan plan) {
        ClusterBuilder builder = LocalCluster.in(plan.dir())
                .nodes(plan.nodes() - plan.replicas())
                .replicas(plan.replicas())
                .jvmFlags(plan.jvmOptions().toArray(String[]::new));
        if (!plan.tuning().threadPinning()) {
            builder.jvmFlags("-Dfedcat.placement=off");
        }
        if (plan.backups()) {
            builder.backupDir(plan.dir().resolve("backups"));
        }
        if (plan.secured()) {
            // One principal stands for all the clients of a fleet.
            builder.secured(settings -> settings.withLimits(1 << 20, 1 << 20, 1 << 20));
        }
        LocalCluster cluster = (plan.cuttableLinks() ? builder.proxied().spareNodes(0) : builder).found();
        Map<String, String> environment = plan.javaHome() == null
                ? Map.of()
                : Map.of(NodeJdk.HOME_VARIABLE, plan.javaHome().toString());
        try {
            IntStream.range(0, plan.nodes())
                    .forEach(node -> cluster.node(node).runUnder(plan.prefixes().get(node), environment));
            cluster.start();
            return new FedcatCluster(cluster);
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    @Override
    public List<URI> urls() {
        return cluster.urls();
    }

    @Override
    public List<URI> bootstrapUrls() {
        return Stream.concat(urls().stream(), cluster.replicas().stream().map(LocalNode::url))
                .toList();
    }

    @Override
    public int voters() {
        return cluster.nodes().size() - cluster.replicas().size();
    }

    @Override
    public Optional<Integer> leader(Set<Integer> candidates) {
        return candidates.stream()
                .flatMap(node -> cluster.node(node).status().stream()
                        .filter(status -> status.role() == NodeStatus.Role.LEADER)
                        .map(status -> Map.entry(node, status.term())))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    @Override
    public OptionalLong pid(int node) {
        return cluster.node(node).process().stream()
                .mapToLong(ProcessHandle::pid)
                .findFirst();
    }

    @Override
    public Path dataDir(int node) {
        return cluster.node(node).dataDir();
    }

    @Override
    public boolean reportsUsage() {
        return true;
    }

    @Override
    public Map<String, String> clientEnvironment() {
        return clientEnvironment;
    }

    @Override
    public void kill(int node) {
        cluster.node(node).kill();
    }

    @Override
    public void restart(int node) {
        long began = System.nanoTime();
        cluster.node(node).start();
        Thread watcher = new Thread(() -> tellOnceServing(cluster.node(node), began), "bench-restart");
        watcher.setDaemon(true);
        watcher.start();
    }

    /** The clients go to the other nodes meanwhile, so their waits do not show it. */
    private static void tellOnceServing(LocalNode node, long beganNanos) {
        while (node.isRunning()) {
            if (node.isServing()) {
                System.err.printf(
                        Locale.ROOT,
                        "%s serves %.1f s after its start.%n",
                        node.name(),
                        (System.nanoTime() - beganNanos) / 1e9);
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }

    @Override
    public void erase(int node) {
        cluster.node(node).wipe();
    }

    @Override
    public void pause(int node) {
        cluster.node(node).freeze();
    }

    @Override
    public void resume(int node) {
        cluster.node(node).thaw();
    }

    @Override
    public void isolate(Set<Integer> nodes) {
        int count = cluster.nodes().size();
        for (int from = 0; from < count; from++) {
            for (int to = 0; to < count; to++) {
                if (from != to && (nodes.contains(from) || nodes.contains(to))) {
                    cluster.network().drop(cluster.node(from), cluster.node(to));
                } else if (from != to) {
                    cluster.network().heal(cluster.node(from), cluster.node(to));
                }
            }
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
