package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.TableName;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SchedulerTest {
    private final Scheduler scheduler = new Scheduler(1, Duration.ofMillis(100));
    private volatile boolean over;

    @AfterEach
    void endTheRounds() {
        scheduler.close();
        over = true;
    }

    /** On one core, the endless round would use up the share of the publishers, and hold the collectors' only slot. */
    @ParameterizedTest
    @EnumSource(names = {"PUBLISH", "COLLECT"})
    void aRoundThatComputesForEverDoesNotStopItsQueue(JobKind kind) throws InterruptedException {
        CountDownLatch begun = new CountDownLatch(1);
        scheduler.add(job(kind, () -> {
            begun.countDown();
            while (!over) {
                Thread.onSpinWait();
            }
        }));
        assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();

        CountDownLatch rounds = new CountDownLatch(30);
        scheduler.add(job(kind, rounds::countDown));

        assertThat(rounds.await(30, TimeUnit.SECONDS)).isTrue();
    }

    /** Time is counted in another queue's rounds, ten a second. A publisher's share of one core would pay for the long one in 110 of them. */
    @Test
    void aPublishersLongRoundDoesNotHideEventsForLonger() {
        AtomicInteger otherRounds = new AtomicInteger(Integer.MIN_VALUE);
        CompletableFuture<Integer> waited = new CompletableFuture<>();
        try (Scheduler usual = new Scheduler(1)) {
            usual.add(job(JobKind.MOVE, otherRounds::incrementAndGet));
            usual.add(job(JobKind.PUBLISH, () -> {
                if (otherRounds.get() < 0) {
                    compute(Duration.ofSeconds(2));
                    otherRounds.set(0);
                } else {
                    waited.complete(otherRounds.get());
                }
            }));
            assertThat(waited.orTimeout(2, TimeUnit.MINUTES).join()).isLessThan(15);
        }
    }

    private static void compute(Duration time) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long until = threads.getCurrentThreadCpuTime() + time.toNanos();
        while (threads.getCurrentThreadCpuTime() < until) {
            Thread.onSpinWait();
        }
    }

    @SuppressWarnings("NullAway") // These workers use neither the catalog nor a store.
    private static Job job(JobKind kind, Runnable round) {
        WorkerContext context = WorkerContext.of(null, null, TableName.parse("some.table"), "worker");
        return new Job("worker", kind, context, own -> new Worker(own, Duration.ofMillis(100)) {
            @Override
            public boolean round() {
                round.run();
                return false;
            }
        });
    }
}
