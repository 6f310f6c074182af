package io.fedcat.client;

import static io.fedcat.client.RequestPacer.UNTIL_A_REPLY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestPacerTest {
    private static final long MS = 1_000_000;

    private final RequestPacer pacer = new RequestPacer();

    @Test
    void aNewClientHasOneRequestInFlight() {
        assertThat(pacer.delayNanos(1, MS, MS)).isEqualTo(UNTIL_A_REPLY);
    }

    @Test
    void fourRequestsAreSpreadOverALongRoundTrip() {
        serve(20, 32 * MS);

        assertThat(pacer.delayNanos(1, 3 * MS, 3 * MS)).isEqualTo(5 * MS);
        assertThat(pacer.delayNanos(3, 24 * MS, 8 * MS)).isZero();
        assertThat(pacer.delayNanos(4, 32 * MS, 8 * MS)).isEqualTo(UNTIL_A_REPLY);
    }

    @Test
    void requestsStopOverlappingWhileANodeQueuesThem() {
        serve(20, 2 * MS);
        serve(20, 100 * MS);
        assertThat(pacer.delayNanos(1, 90 * MS, 90 * MS)).isEqualTo(UNTIL_A_REPLY);

        serve(20, 2 * MS);
        assertThat(pacer.delayNanos(1, MS, MS)).isZero();
    }

    @Test
    void noRequestFollowsAnOverdueOrAFailedRequest() {
        serve(20, 2 * MS);
        assertThat(pacer.delayNanos(1, 10 * MS, 10 * MS)).isEqualTo(UNTIL_A_REPLY);

        pacer.failed(MS);
        assertThat(pacer.delayNanos(1, MS, MS)).isEqualTo(UNTIL_A_REPLY);
    }

    private void serve(int requests, long nanos) {
        for (int i = 0; i < requests; i++) {
            pacer.served(nanos);
        }
    }
}
