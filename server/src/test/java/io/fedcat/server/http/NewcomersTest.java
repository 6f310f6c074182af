package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NewcomersTest {
    private static final int OFFERED = 20_000;

    private final Newcomers newcomers = new Newcomers(2, 0);

    @Test
    void aBurstIsLetInWholeAndSoIsOneMuchLater() {
        assertThat(offerAt(0)).isEqualTo(OFFERED);
        assertThat(offerAt(250)).isEqualTo(OFFERED);
        assertThat(offerAt(6000)).isEqualTo(OFFERED);
    }

    @Test
    void inAFloodTheQueueIsKeptShortUntilNobodyHasBeenTurnedAwayForASecond() {
        offerAt(0);
        assertThat(offerAt(1000)).isEqualTo(1024);
        assertThat(offerAt(1900)).isEqualTo(64);
        assertThat(offerAt(2800)).as("each refusal prolongs the flood").isEqualTo(64);
        assertThat(offerAt(3900)).isEqualTo(1024);
    }

    /** How many are let in, before the event loops get to any. */
    private int offerAt(long ms) {
        int admitted = 0;
        while (admitted < OFFERED && newcomers.admit(MILLISECONDS.toNanos(ms))) {
            admitted++;
        }
        for (int i = 0; i < admitted; i++) {
            newcomers.reached();
        }
        return admitted;
    }
}
