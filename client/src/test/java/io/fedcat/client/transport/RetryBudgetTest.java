package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = RetryBudget.forReads(0);

    @Test
    void anOutageEmptiesItAndAnswersOrTimeRefillItUpToItsCapacity() {
        assertThat(takeAllAt(0)).isEqualTo(12);

        for (int answers = 0; answers < 11; answers++) {
            budget.answered();
        }
        assertThat(takeAllAt(0)).isEqualTo(2);
        assertThat(takeAllAt(3)).isEqualTo(3);
        assertThat(takeAllAt(1000)).isEqualTo(12);
    }

    private int takeAllAt(long second) {
        int taken = 0;
        while (budget.tryTake(SECONDS.toNanos(second))) {
            taken++;
        }
        return taken;
    }
}
