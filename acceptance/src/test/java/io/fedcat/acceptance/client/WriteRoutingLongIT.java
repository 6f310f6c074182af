package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Checks.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Where the Java client sends its writes, and how often, as the nodes count them. */
class WriteRoutingLongIT {
    private static final int WRITES = 40;

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(builder -> builder.nodes(3).proxied().electionTimeout(Duration.ofMillis(1500)));
    }

    @AfterEach
    void heal() {
        cluster.network().heal();
    }

    @Test
    void aSlowLeaderIsNotSentCopiesOfEveryWrite() {
        FedcatClient client = TESTBED.client(cluster);
        write(client);
        cluster.followers()
                .forEach(follower -> cluster.network().delay(follower, cluster.leader(), Duration.ofMillis(350)));
        // It learns from the first round. The others let that round's copies, which take longer, be counted.
        for (int round = 0; round < 3; round++) {
            write(client);
        }
        long before = taken(cluster.nodes());

        write(client);
        write(client);

        assertThat(taken(cluster.nodes()) - before)
                .as("requests for two rounds")
                .isLessThanOrEqualTo(3 * WRITES);
    }

    @Test
    void aLeaderThatPausesOnceIsNotSentCopiesOfAllThatWaits() {
        FedcatClient client = TESTBED.client(cluster);
        // Quick writes, one by one, so that the client has no reason to be patient.
        for (int write = 0; write < WRITES; write++) {
            client.submit(new RenewClaims(List.of(Long.MAX_VALUE))).join();
        }
        long before = taken(cluster.nodes());
        cluster.followers()
                .forEach(follower -> cluster.network().delay(follower, cluster.leader(), Duration.ofMillis(350)));

        write(client);
        // A request is counted when it is answered, and copies take longer. These give them the time.
        for (int write = 0; write < 3; write++) {
            client.submit(new RenewClaims(List.of(Long.MAX_VALUE))).join();
        }

        assertThat(taken(cluster.nodes()) - before).isLessThan(2 * WRITES);
    }

    @Test
    void lateRepliesThroughAFollowerDoNotTakeWritesAwayFromTheLeader() {
        List<LocalNode> followers = cluster.followers();
        FedcatClient client =
                TESTBED.client(ClientOptions.of(List.of(followers.get(0).url())).withTimeout(PATIENCE));
        write(TESTBED.client(cluster));
        write(client);
        long before = taken(followers);

        write(client);

        assertThat(taken(followers) - before).isLessThan(WRITES);
    }

    @Test
    void aFullQueueDoesNotTakeWritesAwayFromTheLeader() {
        FedcatClient client = TESTBED.client(cluster);
        write(client);
        long before = taken(cluster.followers());

        // One table's line has room for only a few changes of schema.
        Commit heavy = Commit.of("ana", new Alter(TableName.parse("no.table"), 1, List.of(new SchemaEdit.Drop("any"))));
        CompletableFuture.allOf(IntStream.range(0, WRITES)
                        .mapToObj(unused -> client.submit(heavy))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        write(client);

        assertThat(taken(cluster.followers()) - before).isLessThan(WRITES);
    }

    @Test
    void aLeaderThatIsWorkingThroughAQueueIsNotSentCopies() {
        Events events = Events.create(TESTBED.client(cluster), 256);
        events.fillLog(1);
        long token = events.claim(Events.LOG, ClaimKind.MOVE);
        long before = taken(cluster.nodes());

        // They wait at the leader for up to ten times the client's patience.
        CompletableFuture.allOf(IntStream.range(0, 256)
                        .mapToObj(lane -> events.send(events.handOff(token, lane, 0, 1)))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        write(events.client());

        assertThat(taken(cluster.nodes()) - before).isLessThan(256 + 3 * WRITES);
    }

    /** Many at once. They are refused, which takes the same way through the log. */
    private static void write(FedcatClient client) {
        CompletableFuture.allOf(Stream.generate(() -> client.submit(new RenewClaims(List.of(Long.MAX_VALUE))))
                        .limit(WRITES)
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private static long taken(List<LocalNode> nodes) {
        return nodes.stream()
                .flatMap(node -> new Http(node).ask(Call.get("/metrics")).text().lines())
                .filter(line -> line.startsWith("fedcat_requests_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
