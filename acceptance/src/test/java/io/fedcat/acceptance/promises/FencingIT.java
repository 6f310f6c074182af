package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promise 4: a commit that carries a superseded claim is refused and never takes effect. */
class FencingIT extends SharedCluster {

    private Events events;
    private long writer;

    @BeforeEach
    void createTable() {
        events = Events.create(client, 2);
        writer = events.fillLog(100);
    }

    @Test
    void aStaleMoverIsRefusedEvenBeforeItsReplacementHasCommitted() {
        long stale = events.claim(LOG, MOVE);
        long replacement = events.takeOver(LOG, MOVE);
        Table before = events.now();

        assertRefused(events.commit(events.handOff(stale, 0, 0, 60)), ErrorCode.CLAIM_ENDED);

        assertThat(events.now()).isEqualTo(before);
        assertThat(replacement).isGreaterThan(stale).isGreaterThan(writer);
        events.save(events.handOff(replacement, 0, 0, 60));
    }

    @Test
    void aStaleMoverCannotAdvanceAgainAfterItsReplacement() {
        long stale = events.claim(LOG, MOVE);
        events.save(events.handOff(events.takeOver(LOG, MOVE), 0, 0, 60));

        assertRefused(events.commit(events.handOff(stale, 0, 0, 60)), ErrorCode.CLAIM_ENDED);
        assertRefused(events.commit(events.handOff(stale, 0, 60, 100)), ErrorCode.CLAIM_ENDED);
        assertThat(events.now().source(LOG).lanes().start()).isEqualTo(LaneVector.of(60, 0));
    }

    @Test
    void aClaimExpiresNoSoonerThanItsLifetimeAndCannotBeRevived() {
        Duration ttl = Duration.ofSeconds(1);
        long askedAt = System.nanoTime();
        long paused = events.claimFor(MOVE, ttl).token();

        eventually("the lanes are free")
                .until(() ->
                        client.submit(events.claimRequest(LOG, MOVE, false)).join() instanceof Outcome.Saved);

        assertThat(Duration.ofNanos(System.nanoTime() - askedAt)).isGreaterThanOrEqualTo(ttl);
        assertThat(client.submit(new RenewClaims(List.of(paused, writer)))
                        .join()
                        .orThrow()
                        .ended())
                .containsExactly(paused);
        assertRefused(events.commit(events.handOff(paused, 0, 0, 60)), ErrorCode.CLAIM_ENDED);
    }

    @Test
    void anExpiredClaimIsRefusedEvenIfNobodyHasTakenOver() {
        Claim claim = events.claimFor(MOVE, Duration.ofMillis(200));

        eventually("the claim is no longer listed")
                .until(() -> !client.claims(events.name()).join().claims().contains(claim));

        assertRefused(events.commit(events.handOff(claim.token(), 0, 0, 60)), ErrorCode.CLAIM_ENDED);
    }

    @Test
    void aLaneHasOneHolderUntilItsClaimIsReleased() {
        long first = events.claim(LOG, MOVE, 0);
        assertRefused(client.submit(events.claimRequest(LOG, MOVE, false)).join(), ErrorCode.CLAIM_HELD);
        assertRefused(events.commit(events.handOff(first, 1, 0, 60)), ErrorCode.CLAIM_MISMATCH);

        client.submit(new ReleaseClaim(first)).join().orThrow();

        assertRefused(events.commit(events.handOff(first, 0, 0, 60)), ErrorCode.CLAIM_ENDED);
        assertThat(events.claim(LOG, MOVE)).isGreaterThan(first);
    }

    @Test
    void aCommitThatRacesATakeoverIsRefusedOrIsInTheNewHoldersFirstCut() {
        Events rival = events.through(testbed.client(cluster.followers().get(0)));
        long token = events.claim(LOG, MOVE);
        long start = 0;
        for (int race = 0; race < 50; race++) {
            CompletableFuture<Outcome<Receipt.Committed>> racing =
                    rival.send(events.handOff(token, 0, start, start + 1));
            token = events.takeOver(LOG, MOVE);
            long seen = events.now().source(LOG).lanes().start().get(0);

            assertThat(seen).isEqualTo(racing.join() instanceof Outcome.Saved ? start + 1 : start);
            start = seen;
        }
    }

    @Test
    void aTakeoverHoldsAfterTheLeaderIsKilled() {
        long stale = events.claim(LOG, MOVE);
        long replacement = events.takeOver(LOG, MOVE, 1);

        cluster.leader().kill();

        assertRefused(events.commit(events.handOff(stale, 0, 0, 60)), ErrorCode.CLAIM_ENDED);
        events.save(events.handOff(replacement, 1, 0, 60));
        assertThat(events.claim(LOG, MOVE, 0)).isGreaterThan(replacement);
        cluster.start();
    }
}
