package io.fedcat.acceptance.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Makes clusters and clients, and ends them: after the class if its tests share it, else after each test. If a test
 * fails, the nodes' logs and disks stay under {@code target/clusters}. A node that stops by itself fails the test.
 */
public final class Testbed implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    /** The exit codes of a process that the test itself killed or stopped. */
    private static final Set<Integer> SIGNALLED = Set.of(128 + 9, 128 + 15);

    private final Deque<AutoCloseable> toClose = new ArrayDeque<>();
    private final List<LocalCluster> clusters = new ArrayList<>();
    private final Set<LocalNode> mayStop = new HashSet<>();
    private Path dir = Path.of("target", "clusters");
    private boolean forWholeClass;
    private boolean failed;

    @Override
    public void beforeAll(ExtensionContext context) {
        forWholeClass = true;
        begin(context.getRequiredTestClass().getSimpleName());
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        if (!forWholeClass) {
            String invocation = context.getDisplayName().startsWith("[") ? context.getDisplayName() : "";
            begin(context.getRequiredTestClass().getSimpleName() + "."
                    + context.getRequiredTestMethod().getName()
                    + invocation.replaceAll("\\W+", "-"));
        }
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        failed |= context.getExecutionException().isPresent();
        if (!forWholeClass) {
            end();
        }
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        failed |= context.getExecutionException().isPresent();
        end();
    }

    /** A serving cluster of that many voters. */
    public LocalCluster cluster(int voters) {
        return cluster(builder -> builder.nodes(voters));
    }

    public LocalCluster cluster(UnaryOperator<ClusterBuilder> settings) {
        ClusterBuilder builder = LocalCluster.in(dir.resolve("cluster" + clusters.size()))
                .eventLoops(2)
                .heap("512m")
                // These nodes live for seconds, so starting fast matters more than running fast.
                .jvmFlags("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        LocalCluster cluster = closing(settings.apply(builder).found());
        clusters.add(cluster);
        cluster.start();
        return cluster;
    }

    /** A client that outwaits any election. */
    public FedcatClient client(LocalCluster cluster) {
        return client(cluster.clientOptions().withTimeout(Checks.PATIENCE));
    }

    /** Such a client that talks to one node alone. */
    public FedcatClient client(LocalNode node) {
        return client(node.clientOptions().withTimeout(Checks.PATIENCE));
    }

    public FedcatClient client(ClientOptions options) {
        return closing(FedcatClient.connect(options));
    }

    /** Starts traffic, and returns once it flows. */
    public Traffic traffic(LocalCluster cluster) {
        Traffic traffic = closing(new Traffic(client(cluster)));
        cluster.nodes().forEach(traffic::readFrom);
        traffic.awaitProgress();
        return traffic;
    }

    public <T extends AutoCloseable> T closing(T resource) {
        toClose.push(resource);
        return resource;
    }

    /** Allows a node to stop by itself. */
    public void mayStop(LocalNode node) {
        mayStop.add(node);
    }

    private void begin(String name) {
        dir = dir.resolve(name).toAbsolutePath();
        Directories.delete(dir);
    }

    private void end() throws Exception {
        List<Path> stopped = clusters.stream()
                .flatMap(cluster -> cluster.nodes().stream())
                .filter(node -> !mayStop.contains(node))
                .filter(node -> node.exitCode().stream().anyMatch(code -> !SIGNALLED.contains(code)))
                .map(LocalNode::logFile)
                .toList();
        while (!toClose.isEmpty()) {
            toClose.pop().close();
        }
        assertThat(stopped).as("logs of nodes that stopped by themselves").isEmpty();
        if (failed) {
            System.err.println("The nodes' logs and disks are in " + dir);
        } else {
            Directories.delete(dir);
        }
    }
}
