package io.fedcat.server.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuspicionTimeoutTest {
    private final SuspicionTimeout tolerance = new SuspicionTimeout();

    @Test
    void itOutlastsRecentPausesAndThenForgetsThem() {
        double least = tolerance.looks();

        tolerance.paused(8);
        assertThat(tolerance.looks()).isEqualTo(16);

        IntStream.range(0, 1000).forEach(unused -> tolerance.fade());
        assertThat(tolerance.looks()).isEqualTo(least);
    }

    @Test
    void afterALostPacketItOutlastsTwoInARowForAWhile() {
        double least = tolerance.looks();

        tolerance.waitedOut(20);
        IntStream.range(0, 400).forEach(unused -> tolerance.fade());
        assertThat(tolerance.looks()).isGreaterThan(60);

        IntStream.range(0, 2000).forEach(unused -> tolerance.fade());
        assertThat(tolerance.looks()).isEqualTo(least);
    }

    @Test
    void aFreezeDoesNotSlowTheNextElection() {
        double least = tolerance.looks();

        tolerance.paused(500);
        tolerance.replacedInVain(80);

        assertThat(tolerance.looks()).isEqualTo(least);
    }

    @Test
    void repeatedElectionsLeaveTheMatterToTheLibrarysTimer() {
        IntStream.range(0, 3).forEach(unused -> tolerance.electionHeld());

        assertThat(tolerance.looks()).isGreaterThan(SuspicionTimeout.LOOKS_PER_ELECTION_TIMEOUT);
    }
}
