package io.fedcat.acceptance.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.EventLoops;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the Java client's caller sees of overloaded nodes. */
@EnabledOnOs(OS.LINUX)
class OverloadIT {
    /** More than may wait for one event loop. */
    private static final int CROWD = 1100;

    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void cutsFailEarlyWithAHintOnlyOnceAllNodesHaveLongBeenOverloaded() throws IOException {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).eventLoops(1).jvmFlags(EventLoops.JVM_FLAG));
        TableName table = Events.create(testbed.client(cluster), 1).name();
        FedcatClient client = testbed.client(cluster.clientOptions().withTimeout(TIMEOUT));
        long beganAtNanos = System.nanoTime();

        try (Flood unused = new Flood(cluster.node(0))) {
            try (Flood unusedToo = new Flood(cluster.node(1));
                    Flood unusedEither = new Flood(cluster.node(2))) {
                Problem refusal = problemOf(client.cut(table));

                assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
                assertThat(refusal.retryAfterMs()).isBetween(1L, 2 * Problem.LASTING_MS);
                assertThat(since(beganAtNanos))
                        .as("it outwaits a young overload, and then waits some more")
                        .isGreaterThan(TIMEOUT.dividedBy(2));

                Checks.eventually("a cut is refused without a pause").until(() -> {
                    long askedAtNanos = System.nanoTime();
                    return problemOf(client.cut(table)).retryAfterMs() > 0
                            && since(askedAtNanos).toMillis() < Problem.LASTING_MS;
                });
            }
            testbed.client(cluster.node(1)).clock().join();
            testbed.client(cluster.node(2)).clock().join();

            // A third of them begin at the node that is still overloaded.
            for (int i = 0; i < 20; i++) {
                testbed.client(cluster).cut(table).join();
            }
            Checks.eventually("its rest is over")
                    .ignoreExceptions()
                    .until(() -> client.cut(table).join().version() > 0);
        }
    }

    @Test
    void aNodeWithNoTimeForAHandshakeIsKnownToBeOverloaded() throws IOException {
        LocalNode node = Secured.start(
                        testbed, builder -> builder.nodes(1).eventLoops(1).jvmFlags(EventLoops.JVM_FLAG))
                .cluster()
                .node(0);

        try (Flood unused = new Flood(node)) {
            assertThat(problemOf(testbed.client(node).cluster().snapshot(node.url()))
                            .message())
                    .contains("overloaded", "retry after 500 ms");
        }
    }

    private static Duration since(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos);
    }

    private static Problem problemOf(CompletableFuture<?> call) {
        Throwable failure = call.handle((answer, thrown) -> thrown).join();
        assertThat(failure).isNotNull();
        return Problem.of(failure);
    }

    /** Keeps a node refusing connections: its loop stands still behind a crowd, and more keep coming. */
    private static final class Flood implements AutoCloseable {
        private final EventLoops held;
        private final ScheduledExecutorService more = Executors.newSingleThreadScheduledExecutor();

        Flood(LocalNode node) throws IOException {
            held = EventLoops.hold(node);
            for (int i = 0; i < CROWD; i++) {
                knock(node);
            }
            var unused = more.scheduleWithFixedDelay(() -> knock(node), 0, 50, MILLISECONDS);
        }

        private static void knock(LocalNode node) {
            try {
                new Socket(node.url().getHost(), node.url().getPort()).close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            more.shutdownNow();
            held.close();
        }
    }
}
