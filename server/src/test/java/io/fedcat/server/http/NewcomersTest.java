package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NewcomersTest {
    private final Newcomers newcomers = new Newcomers(2, 0);

    @Test
    void theQueueIsKeptShortUntilNobodyHasBeenTurnedAwayForASecond() {
        assertThat(fillAndEmpty(0)).as("a burst").isEqualTo(1024);
        assertThat(fillAndEmpty(900)).isEqualTo(64);
        assertThat(fillAndEmpty(1800)).as("each refusal prolongs the flood").isEqualTo(64);
        assertThat(fillAndEmpty(2900)).isEqualTo(1024);
    }

    /** How many are let in before the first is turned away. */
    private int fillAndEmpty(long atMs) {
        int admitted = 0;
        while (newcomers.admit(MILLISECONDS.toNanos(atMs))) {
            admitted++;
        }
        for (int i = 0; i < admitted; i++) {
            newcomers.reached();
        }
        return admitted;
    }
}
