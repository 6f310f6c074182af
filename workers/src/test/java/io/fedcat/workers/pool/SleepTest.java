package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.table.TableName;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SleepTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Sleep LONG = Sleep.upTo(Duration.ofDays(400_000));

    private final Scheduler scheduler = new Scheduler(32);
    private final AtomicInteger made = new AtomicInteger();
    private final AtomicInteger rounds = new AtomicInteger();
    private final CompletableFuture<Void> answer = new CompletableFuture<>();

    @AfterEach
    void endTheRounds() {
        scheduler.close();
        answer.complete(null);
    }

    @Test
    void ofManySleepersOnlyTheOneThatIsWokenGetsAWorker() {
        List<Job> jobs = Stream.generate(() -> job(Job.Owner.NONE, LONG, () -> {}))
                .limit(100_000)
                .toList();
        jobs.forEach(job -> scheduler.add(job, LONG));
        Job woken = jobs.get(50_000);

        scheduler.wake(woken, Objects.requireNonNull(woken.nap()), true);

        await().atMost(PATIENCE).until(() -> rounds.get() == 1 && woken.nap() != null);
        jobs.forEach(scheduler::cancel);
        assertThat(made).hasValue(1);
        await().atMost(PATIENCE)
                .until(() -> jobs.stream().allMatch(job -> job.ended().isDone()));
    }

    @Test
    void aSleepEndsWithoutAnyWake() {
        Sleep brief = Sleep.upTo(Duration.ofMillis(50)).orWhen(table -> true).orGrowthOf("log");
        scheduler.add(job(Job.Owner.NONE, brief, () -> {}), brief);

        await().atMost(PATIENCE).until(() -> rounds.get() >= 3);
    }

    @Test
    void aWakeDuringARoundIsRemembered() {
        Job job = job(Job.Owner.NONE, LONG, answer::join);
        scheduler.add(job);
        await().atMost(PATIENCE).until(() -> rounds.get() == 1);

        scheduler.askForRound(job);
        answer.complete(null);

        await().atMost(PATIENCE).until(() -> rounds.get() == 2 && job.nap() != null);
    }

    @Test
    void theHorizonEndsOnlyTheSleepsThatItHasReached() {
        Job early = job(Job.Owner.NONE, LONG, () -> {});
        Job late = job(Job.Owner.NONE, LONG, () -> {});
        scheduler.add(early, LONG.orHorizonAt(10));
        scheduler.add(late, LONG.orHorizonAt(11));

        scheduler.wakeUpTo(10);

        await().atMost(PATIENCE).until(early::hasRun);
        assertThat(late.nap()).isNotNull();
    }

    @Test
    void aSiteThatHangsKeepsFewThreadsAndDelaysNoOther() {
        int most = 2 * JobKind.PUBLISH.mostAtOneSite();
        for (int i = 0; i < 1000; i++) {
            scheduler.add(job(at("kafka://hung"), LONG, answer::join));
        }
        await().atMost(PATIENCE).until(() -> rounds.get() == most);

        Job other = job(at("kafka://sound"), LONG, () -> {});
        scheduler.add(other);

        await().atMost(PATIENCE).during(Duration.ofSeconds(2)).until(() -> other.hasRun() && rounds.get() == most + 1);
        answer.complete(null);
        await().atMost(PATIENCE).until(() -> rounds.get() == 1001);
    }

    @Test
    void aBacklogOfFirstRoundsDelaysNoPublisherThatIsWoken() {
        Job settled = job(at("kafka://slow"), LONG, () -> {});
        scheduler.add(settled);
        await().atMost(PATIENCE).until(() -> settled.nap() != null);
        for (int i = 0; i < 1000; i++) {
            scheduler.add(job(at("kafka://slow"), LONG, answer::join));
        }
        await().atMost(PATIENCE).until(() -> rounds.get() == 1 + 2 * JobKind.PUBLISH.mostAtOneSite());

        scheduler.wake(settled, Objects.requireNonNull(settled.nap()), true);

        await().atMost(PATIENCE).until(() -> settled.nap() != null);
    }

    private static Job.Owner at(String servers) {
        return new Job.Owner() {
            @Override
            public String site() {
                return servers;
            }
        };
    }

    @SuppressWarnings("NullAway") // These workers use neither the catalog nor a store.
    private Job job(Job.Owner owner, Sleep sleep, Runnable round) {
        WorkerContext context =
                new WorkerContext(null, null, TableName.parse("some.table"), "worker", event -> {}, null, null, null);
        return new Job("worker", JobKind.PUBLISH, context, own -> new Sleeper(own, sleep, round), owner);
    }

    private final class Sleeper extends Worker {
        private final Sleep sleep;
        private final Runnable round;

        Sleeper(WorkerContext context, Sleep sleep, Runnable round) {
            super(context, Duration.ofMillis(10));
            this.sleep = sleep;
            this.round = round;
            made.incrementAndGet();
        }

        @Override
        public boolean round() {
            rounds.incrementAndGet();
            round.run();
            return false;
        }

        @Override
        public Optional<Sleep> sleep() {
            return Optional.of(sleep);
        }
    }
}
