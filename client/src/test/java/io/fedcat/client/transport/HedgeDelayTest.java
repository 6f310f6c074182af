package io.fedcat.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HedgeDelayTest {
    private static final Call CUT = Call.cut(List.of());

    private final HedgeDelay patience = new HedgeDelay();

    @Test
    void whileAllNodesAreSlowASecondIsAskedSoonButNotATenth() {
        List<Long> askedAtMs = new ArrayList<>();
        for (long ms = 0; ms < 1000; ms += patience.forCall(CUT, false, askedAtMs.size() - 1)) {
            askedAtMs.add(ms);
        }

        assertThat(askedAtMs).containsExactly(0L, 100L, 400L);
    }

    @Test
    void oneLongWaitHardlyLengthensTheNext() {
        patience.answered(CUT, TimeUnit.SECONDS.toNanos(4));

        assertThat(patience.forCall(CUT, true, 0)).isLessThanOrEqualTo(300);
    }
}
