package io.fedcat.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.OutOfReachException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OutageTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Outage outage = new Outage(nanos::incrementAndGet);

    @Test
    void callsThatFollowALongWaitFailWithItUntilTheStoreIsAskedAgain() {
        failAfter(Outage.LONG_WAIT, () -> {});
        for (int file = 0; file < 3; file++) {
            assertThatThrownBy(() -> outage.call(() -> "asked"))
                    .isInstanceOf(OutOfReachException.class)
                    .hasMessage("down");
            nanos.addAndGet(Outage.REMEMBERED.toNanos() / 3);
        }
        assertThat(outage.call(() -> "asked")).isEqualTo("asked");
    }

    @Test
    void aQuickFailureFailsNoOtherCall() {
        failAfter(Duration.ofSeconds(1), () -> {});
        assertThat(outage.call(() -> "asked")).isEqualTo("asked");
    }

    @Test
    void norDoesOneThatHungWhileOthersWereAnswered() {
        failAfter(Outage.LONG_WAIT, () -> outage.call(() -> "another"));
        assertThat(outage.call(() -> "asked")).isEqualTo("asked");
    }

    private void failAfter(Duration wait, Runnable meanwhile) {
        assertThatThrownBy(() -> outage.call(() -> {
                    meanwhile.run();
                    nanos.addAndGet(wait.toNanos());
                    throw new OutOfReachException("down");
                }))
                .hasMessage("down");
    }
}
