package io.fedcat.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ElectionsIT {
    /** So long that no election within it can have come from the library's timer, even on a slow machine. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(9);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aLostLeaderIsReplacedWithinTheElectionTimeout() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).electionTimeout(ELECTION_TIMEOUT));
        Events events = Events.create(testbed.client(cluster), 1);

        LocalNode frozen = cluster.leader();
        assertReplacedEarly(events, frozen::freeze, "after_freeze");
        frozen.thaw();
        frozen.awaitServing();
        assertReplacedEarly(events, cluster.leader()::kill, "after_kill");
    }

    @Test
    void oneFollowerThatCannotReachTheLeaderDoesNotDeposeIt() throws InterruptedException {
        Duration electionTimeout = Duration.ofSeconds(3);
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).proxied().electionTimeout(electionTimeout));
        LocalNode leader = cluster.leader();
        long term = leader.status().orElseThrow().term();

        // Between equal logs the last name goes first, so this is the follower that would stand.
        cluster.network().sever(leader, cluster.followers().get(1));
        Thread.sleep(electionTimeout.toMillis());

        assertThat(cluster.nodes())
                .allSatisfy(
                        node -> assertThat(node.status().orElseThrow().term()).isEqualTo(term));
    }

    private static void assertReplacedEarly(Events events, Runnable fault, String column) {
        Instant start = Instant.now();
        fault.run();
        events.save(events.addColumn(column));
        assertThat(Duration.between(start, Instant.now()))
                .isLessThan(ELECTION_TIMEOUT.multipliedBy(5).dividedBy(6));
    }
}
