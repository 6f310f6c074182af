package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.model.request.ReleaseClaim;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Sends requests again: those with no outcome, so that in the end the history has them all, and those with one, to see
 * that it stays the same. To the catalog, these are messages that come late.
 */
public record Settler(Wire wire) {
    private static final String NAME = "settler";

    /** Long enough for takeovers, elections and snapshots to come between the attempts. */
    private static final Duration LATE = Duration.ofSeconds(4);

    public void retryLate(Random random) {
        retry(LATE, random);
    }

    /** Whether nothing is left to retry. */
    public boolean retryAll(Random random) {
        retry(Duration.ZERO, random);
        return wire.writes().allSettled();
    }

    void repeat(Random random) {
        wire.writes().anyDecided(random).ifPresent(letter -> {
            Writes.Letter impostor = Writes.Letter.of(letter.id(), new ReleaseClaim(Long.MAX_VALUE));
            wire.writes()
                    .send(NAME, wire.anyNode(random), Dice.oneIn(5, random) ? impostor : letter)
                    .join();
        });
    }

    private void retry(Duration age, Random random) {
        CompletableFuture.allOf(wire.writes().undecidedFor(age).stream()
                        .map(letter -> wire.writes().send(NAME, wire.anyNode(random), letter))
                        .toArray(CompletableFuture[]::new))
                .join();
    }
}
