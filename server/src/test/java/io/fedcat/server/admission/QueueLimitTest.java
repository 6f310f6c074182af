package io.fedcat.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.error.Problem;
import org.junit.jupiter.api.Test;

class QueueLimitTest {
    private final QueueLimit limit = new QueueLimit(1000, 100, 0);

    @Test
    void aSecondBurstIsAllowedAsMuchAsTheFirst() {
        for (long ms = 0; ms < 20_000; ms += 1500) {
            assertThat(fillAt(ms)).isEqualTo(1000);
            assertThat(fillAt(ms + 400)).isEqualTo(1000);
            assertThat(limit.retryAfterMs()).isEqualTo(200);
        }
    }

    @Test
    void afterASecondOfRefusalsTheQueueIsShortAndTheHintLongUntilNobodyHasBeenRefusedForAWhile() {
        for (long ms = 0; ms < 1000; ms += 250) {
            assertThat(fillAt(ms)).isEqualTo(1000);
            assertThat(limit.retryAfterMs()).isEqualTo(200);
        }
        assertThat(fillAt(1000)).isEqualTo(1000);
        for (long ms = 1000; ms <= 11_000; ms += 2500) {
            assertThat(fillAt(ms))
                    .as("it outlasts the quiet while clients rest")
                    .isEqualTo(100);
            assertThat(limit.retryAfterMs()).isEqualTo(Problem.LASTING_MS);
        }

        assertThat(limit.admits(99, MILLISECONDS.toNanos(13_500))).isTrue();
        assertThat(fillAt(14_000)).isEqualTo(1000);
        assertThat(limit.retryAfterMs()).isEqualTo(200);
    }

    /** How long an empty queue gets before one is refused. */
    private long fillAt(long ms) {
        long length = 0;
        while (limit.admits(length, MILLISECONDS.toNanos(ms))) {
            length++;
        }
        return length;
    }
}
