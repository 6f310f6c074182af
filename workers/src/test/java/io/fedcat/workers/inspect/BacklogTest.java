package io.fedcat.workers.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.LaneVector;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private final Backlog backlog = new Backlog();

    @Test
    void aBoundThatKeepsUpHasNoLagThoughItIsNeverAtTheGoal() {
        for (long second = 0; second < 100; second++) {
            assertThat(backlog.lagMs(LaneVector.of(second), LaneVector.of(second + 1), 1000 * second))
                    .isZero();
        }
    }

    @Test
    void aBoundThatMovesAtHalfTheSpeedFallsBehind() {
        long lagMs = 0;
        for (long second = 0; second <= 1000; second++) {
            lagMs = backlog.lagMs(LaneVector.of(second, 7), LaneVector.of(2 * second, 7), 1000 * second);
        }

        assertThat(lagMs).isBetween(400_000L, 500_000L);
    }
}
