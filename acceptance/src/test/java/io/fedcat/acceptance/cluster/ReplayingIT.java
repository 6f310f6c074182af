package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.claim.ClaimKind;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReplayingIT {
    private static final int LONG_LOG = 1100;
    private static final Duration STANDSTILL = Duration.ofSeconds(3);

    @RegisterExtension
    final Testbed testbed = new Testbed();

    /** Alone, a voter cannot learn what is committed. So its whole log stays unapplied, however fast the machine. */
    @Test
    void aVoterKeepsClientsOutWhileItHasALongLogToApplyButNotForEver() {
        LocalCluster cluster = testbed.cluster(3);
        LocalNode voter = cluster.leader();
        Events events = Events.create(testbed.client(voter), 1);
        long token = events.claim(Events.LOG, ClaimKind.WRITE);
        for (int at = 0; at < LONG_LOG; at++) {
            events.save(events.publish(token, 0, at, at + 1));
        }
        cluster.nodes().forEach(LocalNode::kill);

        Instant launched = Instant.now();
        voter.start();
        eventually("it answers").until(() -> voter.status().isPresent());

        assertThat(Duration.between(launched, Instant.now())).isGreaterThan(STANDSTILL);
        assertThat(voter.logFile()).content().contains("before it listens");
        cluster.start();
        events.save(events.publish(token, 0, LONG_LOG, LONG_LOG + 1));
    }
}
