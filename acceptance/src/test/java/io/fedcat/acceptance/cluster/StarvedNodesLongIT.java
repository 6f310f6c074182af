package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Famine;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Commit;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Voters that get only a small part of a processor, and far more work than they can do with it. */
class StarvedNodesLongIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** A write that has waited for its turn may take 2 s more. */
    private static final Duration SLACK = Duration.ofMillis(2500);

    /** What a timer of 20 ms takes on the client's thread, which is short of processor time too. */
    private static final String OWN_DELAY = "OwnDelay";

    private static final Duration OVERLOAD = Duration.ofSeconds(20);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aStarvedLeaderHandsOverToAVoterThatHasTime() {
        // With this timeout, the others take no pause of under a second for a loss.
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).electionTimeout(Duration.ofSeconds(6)));
        Traffic traffic = testbed.traffic(cluster);
        LocalNode slow = cluster.leader();
        List<LocalNode> others = cluster.followers();

        try (Famine unused = new Famine(slow, 90, 10)) {
            eventually("another voter leads")
                    .atMost(Duration.ofSeconds(40))
                    .until(() -> others.stream()
                            .flatMap(node -> node.status().stream())
                            .anyMatch(status -> status.role() == NodeStatus.Role.LEADER));
            traffic.awaitProgress(others);
        }
        traffic.finish();
    }

    @Test
    void eachRequestToStarvedVotersEndsInTime() throws IOException, InterruptedException {
        LocalCluster cluster =
                Secured.start(testbed, builder -> builder.nodes(3)).cluster();
        ClientOptions options = cluster.clientOptions().withTimeout(TIMEOUT);
        FedcatClient busy = testbed.client(options);

        List<Famine> famines = starveAll(cluster);
        Load load = overload(busy, options);
        Thread.sleep(OVERLOAD.toMillis());
        load.finish();
        famines.forEach(Famine::close);

        assertThat(load.endings).as("it was an overload").containsKey("Unknown");
    }

    @Test
    void starvedVotersRecoverFromARebootInAnOverload() throws IOException {
        LocalCluster cluster =
                Secured.start(testbed, builder -> builder.nodes(3)).cluster();
        ClientOptions options = cluster.clientOptions().withTimeout(TIMEOUT);
        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().forEach(LocalNode::forgetWitness);
        Load load = overload(testbed.client(options), options);

        cluster.nodes().forEach(LocalNode::start);
        // Starting a starved JVM only takes long. None can recover before all listen.
        eventually("a voter listens")
                .until(() -> cluster.nodes().stream().anyMatch(StarvedNodesLongIT::listensForPeers));
        List<Famine> famines = starveAll(cluster);
        long starvedAtNanos = System.nanoTime();
        eventually("writes are decided again")
                .atMost(Duration.ofMinutes(3))
                .until(() -> load.endings.getOrDefault("Refused", 0) > 1000);
        System.out.println("Recovered after " + Duration.ofNanos(System.nanoTime() - starvedAtNanos));
        famines.forEach(Famine::close);
        load.finish();
    }

    private static boolean listensForPeers(LocalNode node) {
        try (Socket unused = new Socket(node.member().host(), node.member().peerPort())) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    private static List<Famine> starveAll(LocalCluster cluster) {
        return cluster.nodes().stream().map(node -> new Famine(node, 80, 20)).toList();
    }

    /** Writes and cuts from one client, and cuts from clients that are new each time, and so need handshakes. */
    private Load overload(FedcatClient busy, ClientOptions options) {
        Load load = testbed.closing(new Load());
        // It goes through the log as any commit does, and is refused there, so the catalog does not grow.
        Commit unclaimed = Commit.of(Events.AUTHOR, new Events(busy, Events.NAME, 1).publish(1, 0, 0, 1));
        load.keep(
                100_000,
                () -> busy.submit(unclaimed)
                        .thenApply(outcome -> outcome.getClass().getSimpleName()));
        load.keep(
                1,
                () -> CompletableFuture.supplyAsync(
                        () -> OWN_DELAY, CompletableFuture.delayedExecutor(20, MILLISECONDS, busy.eventLoop())));
        load.keep(20, () -> busy.cut(Events.NAME).thenApply(cut -> "Cut"));
        load.keep(100, () -> {
            FedcatClient once = FedcatClient.connect(options);
            return once.cut(Events.NAME)
                    .thenApply(cut -> "Cut")
                    .whenComplete((cut, failure) -> load.sender.execute(once::close));
        });
        return load;
    }

    /** Follows each request that ends with another, and notes how and when they end. */
    private static final class Load implements AutoCloseable {
        final Map<String, Integer> endings = new ConcurrentHashMap<>();
        final ExecutorService sender = Executors.newSingleThreadExecutor();
        private final Map<String, Long> longestMs = new ConcurrentHashMap<>();
        private final AtomicInteger underWay = new AtomicInteger();
        private volatile boolean running = true;

        void keep(int atOnce, Supplier<CompletableFuture<String>> request) {
            underWay.addAndGet(atOnce);
            for (int i = 0; i < atOnce; i++) {
                sender.execute(() -> send(request));
            }
        }

        private void send(Supplier<CompletableFuture<String>> request) {
            if (!running) {
                underWay.decrementAndGet();
                return;
            }
            long sentNanos = System.nanoTime();
            var unused = request.get().whenComplete((ending, failure) -> {
                String how =
                        failure == null ? ending : Problem.of(failure).code().name();
                longestMs.merge(how, NANOSECONDS.toMillis(System.nanoTime() - sentNanos), Math::max);
                endings.merge(how, 1, Integer::sum);
                sender.execute(() -> send(request));
            });
        }

        void finish() {
            running = false;
            eventually("every request ends").until(() -> underWay.get() == 0);
            System.out.println("Requests ended as " + endings + ", the longest after so many ms: " + longestMs);
            assertThat(endings.keySet())
                    .isSubsetOf(OWN_DELAY, "Cut", "Refused", "Unknown", "OVERLOADED", "UNAVAILABLE");
            // A request passes the client's thread at its start and at its end.
            assertThat(Collections.max(longestMs.values()))
                    .isLessThan(TIMEOUT.plus(SLACK).toMillis() + 2 * longestMs.getOrDefault(OWN_DELAY, 0L));
        }

        @Override
        public void close() {
            running = false;
            sender.shutdown();
        }
    }
}
