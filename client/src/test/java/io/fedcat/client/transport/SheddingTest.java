package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SheddingTest {
    private final Shedding shedding = new Shedding(0);

    @Test
    void itWaitsForHalfOfACutsTimeInAllAndThenGivesUpUntilItIsLeftInPeace() {
        assertThat(IntStream.of(0, 10, 20, 40, 60, 90, 91, 92).mapToObj(second -> givesUpAt(second, 5000)))
                .containsExactly(false, false, true, true, true, false, false, true);
    }

    @Test
    void aCallerWithMoreTimeWaitsLonger() {
        assertThat(IntStream.rangeClosed(1, 99).filter(second -> !givesUpAt(second, 60_000)))
                .hasSize(30);
    }

    @Test
    void itTakesOneNodesWordOnlyJustAfterGivingUpAndNotAlways() {
        givesUpAt(0, 2000);
        assertThat(presumptionsAt(0)).isZero();
        givesUpAt(1, 2000);
        assertThat(presumptionsAt(2)).isBetween(1L, 999L);
        assertThat(presumptionsAt(6)).isZero();
    }

    private boolean givesUpAt(int second, long timeoutMs) {
        return shedding.givesUp(1000, timeoutMs, SECONDS.toNanos(second));
    }

    private long presumptionsAt(int second) {
        return IntStream.range(0, 1000)
                .filter(unused -> shedding.presumesAllOverloaded(SECONDS.toNanos(second)))
                .count();
    }
}
