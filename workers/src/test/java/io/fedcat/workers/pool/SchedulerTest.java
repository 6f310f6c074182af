package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

    @Test
    void aRoundIsNotStuckWhileASlowStoreAnswersIt() {
        Job answered = job(JobKind.PUBLISH, () -> {
            while (!over) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                StoreAnswers.noteOne();
            }
        });
        Job hung = job(JobKind.PUBLISH, () -> {
            while (!over) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            }
        });
        scheduler.add(answered);
        scheduler.add(hung);

        await().atMost(Duration.ofMinutes(2)).until(hung::isStuck);

        assertThat(answered.problem()).isEmpty();
        assertThat(answered.isStuck()).isFalse();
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

    /** The collectors have one slot, and one to spare. */
    @Test
    void norDoMoreOfThemThanItHasSlots() throws InterruptedException {
        CountDownLatch begun = new CountDownLatch(2);
        for (int i = 0; i < 2; i++) {
            scheduler.add(job(JobKind.COLLECT, () -> {
                begun.countDown();
                while (!over) {
                    Thread.onSpinWait();
                }
            }));
        }
        assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();

        CountDownLatch rounds = new CountDownLatch(3);
        scheduler.add(job(JobKind.COLLECT, rounds::countDown));

        assertThat(rounds.await(30, TimeUnit.SECONDS)).isTrue();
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
