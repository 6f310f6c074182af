package io.fedcat.workers.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CountBudgetTest {
    private static final long SECOND = 1_000_000_000;

    private final CountBudget budget = new CountBudget(0);

    @Test
    void aSlowFirstCountDoesNotPutOffTheNext() {
        budget.spend(0, 3 * SECOND);

        assertThat(budget.allowsCount(5 * SECOND)).isTrue();
    }

    @Test
    void countsThatStaySlowGetAFiftiethOfTheTime() {
        int counts = 0;
        for (long now = 0; now < 10_000 * SECOND; now += 2 * SECOND) {
            if (budget.allowsCount(now)) {
                budget.spend(now, now + SECOND);
                counts++;
            }
        }

        assertThat(counts).isBetween(200, 225);
    }
}
