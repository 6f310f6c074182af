package io.fedcat.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 9.2 with the default settings, among voters that are sound but starved, distant or behind lossy links. */
class NeedlessElectionsLongIT {
    private static final Duration WATCH = Duration.ofSeconds(20);

    /** For the voters to measure their new distance. */
    private static final Duration SETTLE = Duration.ofSeconds(3);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    private int tables;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void starvedVotersKeepTheirLeader(int voters) {
        LocalCluster cluster = testbed.cluster(voters);
        Events events = Events.create(testbed.client(cluster), 1);
        long before = term(cluster);

        onEachNodeWhileWatching(cluster, (node, chance) -> {
            node.freeze();
            sleep(chance.nextInt(600));
            node.thaw();
            sleep(100 + chance.nextInt(300));
        });

        events.save(events.addColumn("after"));
        assertElections(cluster, before, 1);
    }

    @ParameterizedTest
    @CsvSource({"3, 150", "5, 150", "3, 400"})
    void distantVotersKeepTheirLeaderAndSaveEveryCommitAtTheFirstTry(int voters, int roundTripMs) {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(voters).proxied());
        List<Http> nodes = cluster.nodes().stream().map(Http::new).toList();
        Events.create(testbed.client(cluster), 1);
        long before = term(cluster);
        moveApart(cluster, roundTripMs);

        List<Integer> statuses = new ArrayList<>();
        for (Instant end = Instant.now().plus(WATCH); Instant.now().isBefore(end); ) {
            statuses.add(
                    nodes.get(statuses.size() % voters).send(newTable()).join().status());
        }

        assertElections(cluster, before, 1);
        assertThat(statuses).containsOnly(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void distantVotersReplaceALostLeaderInOneOrTwoTerms(int voters) {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(voters).proxied());
        Events events = Events.create(testbed.client(cluster), 1);
        moveApart(cluster, 150);
        LocalNode leader = cluster.leader();
        long before = term(cluster);

        leader.kill();

        events.save(events.addColumn("after"));
        sleep(SETTLE.toMillis());
        assertElections(cluster, before, 2);
    }

    /** TCP sends a lost packet again after 200 ms, and after 400 ms more if that is lost too. Until then nothing passes. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void votersWhoseLinksLosePacketsKeepTheirLeader(int voters) {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(voters).proxied());
        Events events = Events.create(testbed.client(cluster), 1);
        long before = term(cluster);

        onEachNodeWhileWatching(cluster, (node, chance) -> {
            List<LocalNode> others = others(cluster, node);
            LocalNode other = others.get(chance.nextInt(others.size()));
            cluster.network().delay(node, other, Duration.ofMillis(chance.nextInt(10) == 0 ? 600 : 200));
            sleep(50);
            cluster.network().heal(node, other);
            sleep(chance.nextInt(300));
        });

        events.save(events.addColumn("after"));
        assertElections(cluster, before, 1);
    }

    /** The extra time of a distant write must not delay the news that there is no majority, which is promise 5.2. */
    @Test
    void aDistantLeaderThatLosesItsMajorityUnderAWriteSaysSoWithinTwoSeconds() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        Events.create(testbed.client(cluster), 1);
        LocalNode leader = cluster.leader();
        Http http = new Http(leader);
        moveApart(cluster, 400);
        http.ask(newTable());

        var answer = http.send(newTable());
        // It has passed the read barrier by then, and cannot have been revealed.
        sleep(600);
        cluster.network().isolate(leader);

        assertThat(answer.join().status()).isEqualTo(503);
        assertThat(answer.join().took()).isLessThanOrEqualTo(Duration.ofSeconds(2));
    }

    private Call newTable() {
        return Call.post(Commit.of("ana", Events.definition(new TableName("far", "t" + tables++), 1)));
    }

    private static void moveApart(LocalCluster cluster, int roundTripMs) {
        for (LocalNode from : cluster.nodes()) {
            others(cluster, from).forEach(to -> cluster.network().delay(from, to, Duration.ofMillis(roundTripMs / 2)));
        }
        sleep(SETTLE.toMillis());
    }

    private static List<LocalNode> others(LocalCluster cluster, LocalNode node) {
        return cluster.nodes().stream().filter(other -> !other.equals(node)).toList();
    }

    private static void onEachNodeWhileWatching(LocalCluster cluster, BiConsumer<LocalNode, Random> trouble) {
        Instant end = Instant.now().plus(WATCH);
        IntStream.range(0, cluster.nodes().size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> {
                            Random chance = new Random(index);
                            while (Instant.now().isBefore(end)) {
                                trouble.accept(cluster.node(index), chance);
                            }
                        },
                        task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void assertElections(LocalCluster cluster, long termBefore, int most) {
        long elections = term(cluster) - termBefore;
        System.out.println("New terms among " + cluster.nodes().size() + " voters: " + elections);
        assertThat(elections).as("new terms").isLessThanOrEqualTo(most);
    }

    private static long term(LocalCluster cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> node.status().stream())
                .mapToLong(status -> status.term())
                .max()
                .orElseThrow();
    }

    private static void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
