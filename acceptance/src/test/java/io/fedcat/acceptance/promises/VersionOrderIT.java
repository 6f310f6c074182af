package io.fedcat.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 3: a client never receives an older version after a newer one. */
class VersionOrderIT {
    private static final Duration BETWEEN_CALLS = Duration.ofNanos(200_000);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aDeposedLeaderThatWakesServesNoOldVersion() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        Events events = Events.create(testbed.client(cluster), 1);
        LocalNode deposed = cluster.leader();
        Http api = new Http(deposed);
        api.cut(events.name());

        deposed.freeze();
        cluster.network().isolate(deposed);
        long version = events.save(events.addColumn("note"));
        // These wait in its sockets, and are the first thing that it sees on waking, while it still thinks it leads.
        List<CompletableFuture<Answer>> asked = Stream.generate(
                        () -> api.send(Call.get("/v1/cut?table=" + events.name())))
                .limit(20)
                .toList();
        deposed.thaw();

        assertThat(asked)
                .allSatisfy(answer -> assertThat(answer.join().status()).isEqualTo(503));
        cluster.network().heal();
        assertThat(api.cut(events.name()).version()).isEqualTo(version);
    }

    @Test
    void oneClientsOverlappingCallsAreDeliveredInOrderWhileNodesFail() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);
        FedcatClient client = testbed.client(cluster);
        AtomicBoolean reading = new AtomicBoolean(true);
        CompletableFuture<Integer> reader = CompletableFuture.supplyAsync(() -> readInOrder(client, reading));

        for (LocalNode node : cluster.nodes()) {
            node.freeze();
            traffic.awaitProgress();
            node.thaw();
            traffic.awaitProgress(node);
        }
        cluster.leader().kill();
        traffic.awaitProgress();
        reading.set(false);
        assertThat(reader.join()).as("different versions delivered").isGreaterThan(10);
        traffic.finish();
    }

    /** Calls faster than cuts arrive. A call that is found unfinished must reach every version found before then. */
    private static int readInOrder(FedcatClient client, AtomicBoolean reading) {
        IdentityHashMap<CompletableFuture<PinnedCut>, Long> leastVersions = new IdentityHashMap<>();
        TreeSet<Long> delivered = new TreeSet<>(Set.of(0L));
        while (reading.get()) {
            leastVersions.put(client.cut(Events.NAME), delivered.last());
            LockSupport.parkNanos(BETWEEN_CALLS.toNanos());
            for (CompletableFuture<PinnedCut> call : List.copyOf(leastVersions.keySet())) {
                if (call.isDone()) {
                    assertThat(call.join().version()).isGreaterThanOrEqualTo(leastVersions.remove(call));
                    delivered.add(call.join().version());
                } else {
                    leastVersions.put(call, delivered.last());
                }
            }
        }
        return delivered.size();
    }
}
