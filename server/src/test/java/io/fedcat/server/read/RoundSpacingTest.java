package io.fedcat.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundSpacingTest {
    private static final long MS = 1_000_000;

    private final RoundSpacing spacing = new RoundSpacing(() -> 0);

    @Test
    void betweenZonesARoundStartsEveryMillisecondForAWholeRoundTrip() {
        take(200, 30 * MS);

        assertThat(spacing.overlappingNanos()).isLessThan(11 * MS / 10);
        assertThat(spacing.maxInFlight() * spacing.overlappingNanos()).isGreaterThan(45 * MS);
    }

    @Test
    void aVerySlowLinkGetsFewerRounds() {
        take(400, 640 * MS);

        assertThat(spacing.overlappingNanos()).isGreaterThan(19 * MS);
    }

    @Test
    void anElectionDoesNotLookLikeALongDistance() {
        take(200, MS / 10);
        take(5, 500 * MS);

        assertThat(spacing.overlappingNanos()).isLessThan(MS);
    }

    @Test
    void roundsAreFurthestApartOnlyWhileTheCoresAreBusyAndTheReadsAreMany() {
        assertThat(gapAt(0.9, 50)).isEqualTo(2 * MS);
        assertThat(gapAt(0.9, 17)).isEqualTo(MS);
        assertThat(gapAt(0.3, 50)).isEqualTo(MS / 8);
    }

    private static long gapAt(double utilization, int readsPerMs) {
        RoundSpacing busy = new RoundSpacing(() -> utilization);
        long began = System.nanoTime();
        for (int ms = 0; ms < 10_000; ms++) {
            busy.roundBegan(readsPerMs, began + ms * MS);
        }
        return busy.afterAnsweredNanos();
    }

    private void take(int rounds, long nanos) {
        for (int i = 0; i < rounds; i++) {
            spacing.roundTook(nanos);
        }
    }
}
