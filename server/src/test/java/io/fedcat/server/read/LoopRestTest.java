package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopRestTest {
    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final AtomicBoolean awaitsRound = new AtomicBoolean(true);

    @AfterEach
    void stop() {
        loop.shutdownNow();
    }

    @Test
    void aLoopRestsUntilItsRoundHasPassedAndNotAfterwards() throws Exception {
        LoopRest rest = new LoopRest(loop, HOURS.toNanos(1), awaitsRound::get);
        Thread thread = loop.submit(Thread::currentThread).get();

        Future<Boolean> otherWork = workAfter(rest);
        await().forever().until(() -> thread.getState() == Thread.State.TIMED_WAITING || otherWork.isDone());
        awaitsRound.set(false);
        rest.end();

        assertThat(otherWork.get()).isFalse();
        assertThat(workAfter(rest).get()).isFalse();
    }

    @Test
    void aLoopWhoseRoundNeverPassesStillGetsToItsOtherWork() throws Exception {
        assertThat(workAfter(new LoopRest(loop, RoundSpacing.CROWDED_NANOS, awaitsRound::get))
                        .get())
                .isTrue();
    }

    /** It gives whether the round was still awaited. */
    private Future<Boolean> workAfter(LoopRest rest) throws Exception {
        loop.submit(rest::beginSoon).get();
        return loop.submit(awaitsRound::get);
    }
}
