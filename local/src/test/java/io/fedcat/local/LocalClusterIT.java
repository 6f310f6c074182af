package io.fedcat.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other tests trust these faults to be real. */
class LocalClusterIT {
    @TempDir
    Path dir;

    @Test
    void aNodeThatCannotHearOrBeHeardStopsServingUntilHealed() {
        try (LocalCluster cluster = LocalCluster.in(dir).proxied().start()) {
            LocalNode cutOff = cluster.leader();
            cluster.network().isolate(cutOff);
            assertThat(cutOff.isServing()).isFalse();
            assertThat(cluster.leader()).isNotEqualTo(cutOff);
            cluster.network().heal();
            cluster.awaitServing();

            // One direction is enough, whichever of the two ends opened the connection.
            LocalNode deaf = cluster.followers().get(0);
            cluster.nodes().stream()
                    .filter(node -> !node.equals(deaf))
                    .forEach(node -> cluster.network().drop(node, deaf));
            assertThat(deaf.isServing()).isFalse();
            cluster.network().heal();
            deaf.awaitServing();
        }
    }

    @Test
    void theUrlsForClientsLeaveOutsidersOut() {
        try (LocalCluster cluster = LocalCluster.in(dir).nodes(1).start()) {
            LocalNode outsider = cluster.addNode();
            assertThat(Patience.until(
                            Patience.LONG,
                            () -> outsider.status()
                                    .filter(status -> status.role() == NodeStatus.Role.OUTSIDER)
                                    .isPresent()))
                    .isTrue();

            assertThat(cluster.catalogUrlWithoutOutsiders())
                    .isEqualTo(cluster.node(0).url().toString());
        }
    }

    @Test
    void aClusterWhoseFirstNodeWasErasedIsNotTakenForAnEmptyDirectory() throws IOException {
        LocalCluster.in(dir).nodes(3).found().close();
        Files.move(dir.resolve("n1"), dir.resolve("erased"));

        assertThat(LocalCluster.existsIn(dir)).isTrue();
        assertThat(LocalCluster.open(dir).nodes()).extracting(LocalNode::name).containsExactly("n2", "n3");
        assertThat(LocalCluster.open(dir).node(0).config().peers()).hasSize(1);
    }

    @Test
    void signalsReachTheJvmUnderAPrefixThatStaysItsParent() throws IOException {
        LocalNode node;
        try (LocalCluster cluster =
                LocalCluster.in(dir.resolve("a name with spaces")).nodes(1).found()) {
            node = cluster.node(0);
            node.runUnder(List.of("sh", "-c", "echo $GREETING; \"$@\"; exit 42", "prefix"), Map.of("GREETING", "ahoy"));
            cluster.start();
            assertThat(node.logFile()).content().startsWith("ahoy").doesNotContain(" ERROR ");

            // Not node.freeze(), after which the node is not even asked.
            Signals.freeze(node.pid());
            assertThat(node.status()).isEmpty();
            Signals.thaw(node.pid());
            node.awaitServing();

            node.kill();
            assertThat(Port.isFree(node.member().httpPort())).isTrue();
            assertThat(node.exitCode()).hasValue(42);

            Path copy = node.copyDisk();
            Files.createFile(node.dataDir().resolve("newer"));
            node.restoreDisk(copy);
            assertThat(node.dataDir().resolve("newer")).doesNotExist();
            cluster.start();
            assertThatThrownBy(node::wipe).hasMessageContaining("is running");
            assertThat(node.config().witnessFile()).exists();
        }
        assertThat(node.isRunning()).isFalse();
        assertThat(node.config().witnessFile()).doesNotExist();
    }

    @Test
    void aNodeThatCannotStartIsReportedWithItsLog() {
        assertThatThrownBy(() -> LocalCluster.in(dir).nodes(1).heap("plenty").start())
                .isInstanceOf(LocalClusterException.class)
                .hasMessageContaining("-Xmxplenty");
    }

    @Test
    void aFrozenNodeDiesWithAnOwnerThatIsKilled() throws IOException {
        Process owner = new ProcessBuilder(Jvm.command(List.of(), Owner.class, dir.toString()))
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(owner.inputReader().lines().anyMatch(Owner.READY::equals))
                    .isTrue();
            LocalNode node = LocalCluster.open(dir).node(0);
            assertThat(node.isRunning()).isTrue();

            owner.destroyForcibly();

            await().atMost(Duration.ofMinutes(1))
                    .until(() ->
                            !node.isRunning() && Files.notExists(node.config().witnessFile()));
        } finally {
            owner.destroyForcibly();
            LocalCluster.open(dir).close();
        }
    }

    /** Owns a frozen node, and never closes its cluster. */
    static final class Owner {
        static final String READY = "frozen";

        private Owner() {}

        public static void main(String[] arguments) throws IOException {
            LocalCluster.in(Path.of(arguments[0])).nodes(1).start().node(0).freeze();
            System.out.println(READY);
            System.in.readAllBytes();
        }
    }

    @Test
    void aFoundingThatWasInterruptedBeginsAnew() {
        AtomicInteger founders = new AtomicInteger();
        ClusterBuilder interrupted = LocalCluster.in(dir).secured(settings -> {
            if (founders.incrementAndGet() == 2) {
                throw new IllegalStateException("interrupted");
            }
            return settings;
        });
        assertThatThrownBy(interrupted::found).hasMessage("interrupted");

        assertThat(LocalCluster.existsIn(dir)).isFalse();
        try (LocalCluster cluster = interrupted.start()) {
            assertThat(cluster.nodes()).hasSize(3);
        }
    }
}
