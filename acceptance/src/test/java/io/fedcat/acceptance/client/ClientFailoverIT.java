package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.HeldClaim;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** How the Java client finds nodes, leaves bad ones and keeps its claims. */
class ClientFailoverIT {
    /** Long enough for two renewals to be late on a busy machine. */
    private static final Duration TTL = Duration.ofSeconds(3);

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static LocalCluster cluster;

    private FedcatClient client;
    private Events events;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(builder -> builder.nodes(3).proxied());
    }

    @BeforeEach
    void createTable() {
        client = TESTBED.client(cluster);
        events = Events.create(client, 1);
    }

    @AfterEach
    void recover() {
        cluster.network().heal();
        cluster.nodes().stream().filter(LocalNode::isFrozen).forEach(LocalNode::thaw);
        cluster.start();
    }

    /** Each client picks its first node by chance, and has a stream to it before it knows whose node that is. */
    @Test
    void aNewClientTakesNoCutFromAnotherCatalogAtOneOfItsAddresses() {
        LocalCluster other = TESTBED.cluster(1);
        Events.create(TESTBED.client(other), events.name(), 1);
        List<URI> urls = List.of(
                cluster.node(0).url(), cluster.node(1).url(), other.node(0).url());

        for (int attempt = 0; attempt < 30; attempt++) {
            try (FedcatClient fresh =
                    FedcatClient.connect(ClientOptions.of(urls).withTimeout(Checks.PATIENCE))) {
                assertThat(events.through(fresh).now()).isEqualTo(events.now());
            }
        }
    }

    @Test
    void oneUrlIsEnoughToOutliveThatNode() {
        LocalNode given = cluster.leader();
        Events discovering = events.through(
                TESTBED.client(ClientOptions.of(List.of(given.url())).withTimeout(Checks.PATIENCE)));
        discovering.cut();

        given.kill();

        long version = discovering.save(discovering.addColumn("note"));
        assertThat(discovering.cut().version()).isEqualTo(version);
    }

    @Test
    void callsGetPastWhicheverNodeIsFrozen() {
        for (LocalNode node : cluster.nodes()) {
            node.freeze();
            long version = events.save(events.addColumn("while_" + node.name()));
            assertThat(events.cut().version()).isEqualTo(version);
            node.thaw();
        }
    }

    @Test
    void withoutAMajorityAReadFailsAndAWriteIsUnknownUntilItIsRetried() {
        FedcatClient impatient = TESTBED.client(cluster.clientOptions().withTimeout(Duration.ofSeconds(1)));
        Commit commit = Commit.of("ana", events.addColumn("note"));
        RequestId id = client.newRequestId().join();
        List<LocalNode> followers = cluster.followers();

        followers.forEach(LocalNode::freeze);
        assertFails(impatient.cut(events.name()), ErrorCode.UNAVAILABLE);
        assertThat(impatient.submit(id, commit).join()).isInstanceOf(Outcome.Unknown.class);
        followers.forEach(LocalNode::thaw);

        assertThat(client.submit(id, commit).join().orThrow().version()).isEqualTo(events.firstSchemaId() + 1);
    }

    @Test
    void cutsResumeAfterAnOutageThatOutlastedTheTimeout() {
        FedcatClient impatient = TESTBED.client(cluster.clientOptions().withTimeout(Duration.ofSeconds(1)));
        impatient.cut(events.name()).join();
        // A reply now takes longer than the time between two cuts.
        cluster.nodes()
                .forEach(from -> cluster.nodes().stream()
                        .filter(to -> !to.equals(from))
                        .forEach(to -> cluster.network().delay(from, to, Duration.ofMillis(40))));
        AtomicInteger failed = new AtomicInteger();
        AtomicInteger obtained = new AtomicInteger();
        ScheduledExecutorService reader = Executors.newSingleThreadScheduledExecutor();
        try {
            cluster.nodes().forEach(LocalNode::freeze);
            reader.scheduleAtFixedRate(
                    () -> impatient
                            .cut(events.name())
                            .whenComplete((cut, failure) -> (failure == null ? obtained : failed).incrementAndGet()),
                    0,
                    2,
                    MILLISECONDS);
            eventually("cuts run out of time").until(() -> failed.get() > 50);

            cluster.nodes().forEach(LocalNode::thaw);

            eventually("cuts are obtained again").until(() -> obtained.get() > 0);
        } finally {
            reader.shutdownNow();
        }
    }

    @Test
    void aRenewedClaimOutlivesItsLifetimeAndAFailover() {
        Claim claim = events.claimFor(WRITE, TTL);
        HeldClaim held = client.keepRenewed(claim);

        cluster.leader().kill();
        eventually("a further lifetime has passed")
                .until(() -> client.clock().join().clockMs() > claim.expiresAtMs() + TTL.toMillis());

        events.save(events.publish(held.token(), 0, 0, 10));
        assertThat(held.lost()).isNotDone();
        held.release().join().orThrow();
        assertThat(client.claims(events.name()).join().claims()).isEmpty();
    }

    @Test
    void aHolderLearnsThatItsClaimWasTakenOver() {
        HeldClaim held = client.keepRenewed(events.claimFor(WRITE, TTL));

        events.takeOver(LOG, WRITE);

        assertThat(held.lost()).succeedsWithin(Checks.PATIENCE);
    }

    @Test
    void theClaimsOfAClosedClientExpire() {
        FedcatClient leaving = TESTBED.client(cluster);
        leaving.keepRenewed(events.claimFor(WRITE, Duration.ofSeconds(1)));

        leaving.close();

        eventually("the claim expires")
                .until(() -> client.claims(events.name()).join().claims().isEmpty());
    }
}
