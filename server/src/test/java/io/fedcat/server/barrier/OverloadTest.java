package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.error.Problem;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private final Overload overload = new Overload(1000, 100, 0);

    @Test
    void aSecondBurstIsAllowedAsMuchAsTheFirst() {
        for (long ms = 0; ms < 20_000; ms += 1500) {
            assertThat(fillAt(ms)).isEqualTo(1000);
            assertThat(fillAt(ms + 400)).isEqualTo(1000);
            assertThat(overload.retryAfterMs()).isEqualTo(200);
        }
    }

    @Test
    void asItAgesTheQueueShrinksAndTheHintGrowsUntilNobodyHasBeenRefusedForAWhile() {
        long longest = 1000;
        for (long ms = 0; ms < 5000; ms += 500) {
            long length = fillAt(ms);
            assertThat(length).isBetween(101L, longest);
            assertThat(overload.retryAfterMs()).isBetween(200L, Problem.LASTING_MS - 1);
            longest = length;
        }
        for (long ms = 5000; ms <= 10_000; ms += 2500) {
            assertThat(fillAt(ms))
                    .as("it outlasts the quiet while clients rest")
                    .isEqualTo(100);
            assertThat(overload.retryAfterMs()).isEqualTo(Problem.LASTING_MS);
        }
        assertThat(overload.admits(99, MILLISECONDS.toNanos(12_500))).isTrue();

        assertThat(fillAt(13_000)).isEqualTo(1000);
        assertThat(overload.retryAfterMs()).isEqualTo(200);
    }

    /** How long an empty queue gets before one is refused. */
    private long fillAt(long ms) {
        long length = 0;
        while (overload.admits(length, MILLISECONDS.toNanos(ms))) {
            length++;
        }
        return length;
    }
}
