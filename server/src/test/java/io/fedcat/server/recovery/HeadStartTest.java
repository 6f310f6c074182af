package io.fedcat.server.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.server.recovery.HeadStart.Progress;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class HeadStartTest {
    private static final long LOG = 11_000;

    private long nowMs;

    @Test
    void aVoterWithLittleToApplyListensAtOnce() {
        assertThat(lengthMs(ms -> new Progress(LOG, LOG, LOG - 100, false))).isZero();
    }

    @Test
    void itLastsUntilTheLogIsNearlyApplied() {
        assertThat(lengthMs(ms -> new Progress(LOG, LOG, ms, false))).isEqualTo(10_000);
    }

    @Test
    void itLastsWhileAnEmptyDiskIsFilled() {
        assertThat(lengthMs(ms -> new Progress(LOG, ms, ms < 8000 ? 0 : LOG, false)))
                .isEqualTo(8000);
    }

    @Test
    void aVoterThatGetsNowhereSoonListensSoThatItCanSayWhy() {
        assertThat(lengthMs(ms -> new Progress(LOG, LOG, 0, false))).isEqualTo(HeadStart.MOST_STILL_MS);
    }

    @Test
    void aSnapshotThatNeverEndsDoesNotKeepThePortClosed() {
        assertThat(lengthMs(ms -> new Progress(LOG, 0, 0, true))).isEqualTo(HeadStart.MOST_MS);
    }

    private long lengthMs(LongFunction<Progress> progressAtMs) {
        EmbeddedChannel loop = new EmbeddedChannel();
        loop.freezeTime();
        CompletableFuture<Void> over = new HeadStart(loop.eventLoop(), () -> progressAtMs.apply(nowMs)).over();
        while (!over.isDone() && nowMs < 2 * HeadStart.MOST_MS) {
            nowMs += HeadStart.LOOK_MS;
            loop.advanceTimeBy(HeadStart.LOOK_MS, MILLISECONDS);
            loop.runPendingTasks();
        }
        return nowMs;
    }
}
