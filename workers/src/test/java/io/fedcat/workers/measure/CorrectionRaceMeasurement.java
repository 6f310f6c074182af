package io.fedcat.workers.measure;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static io.fedcat.workers.fixture.Shipments.route;
import static io.fedcat.workers.fixture.Shipments.setStatus;

import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.SharedCluster;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.OnCorrection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * How a hand-off from a row store and corrections to its range get on. Each trial moves one lane's rows to files while
 * corrections fall on random ones of them, at random times.
 */
@ExtendWith(SharedCluster.class)
class CorrectionRaceMeasurement {
    private static final int ROWS_MOVED = 100_000;
    private static final int TRIALS = 6;
    private static final Duration GIVE_UP = Duration.ofSeconds(10);

    private record Trial(boolean moved, long ms, double copies, int saved, int missed, long longestWaitMs) {}

    @Test
    void measure(LocalCluster cluster, @TempDir Path dir) {
        System.out.println(
                "| Corrections/s | Choice | Moved | Mean time, ms | Copies of each row | Saved | Missed | Longest correction, ms |");
        trial(cluster, dir.resolve("warm-up"), 20, OnCorrection.SEAL_AFTER_REFUSAL, 0);
        for (double perSecond : new double[] {0, 3, 10, 50}) {
            for (OnCorrection choice : OnCorrection.values()) {
                List<Trial> trials = IntStream.range(0, TRIALS)
                        .mapToObj(seed -> trial(cluster, dir.resolve("trial"), perSecond, choice, seed))
                        .toList();
                System.out.printf(
                        "| %.0f | %s | %d of %d | %.0f | %.1f | %d | %d | %d |%n",
                        perSecond,
                        choice,
                        trials.stream().filter(Trial::moved).count(),
                        TRIALS,
                        trials.stream().mapToLong(Trial::ms).average().orElseThrow(),
                        trials.stream().mapToDouble(Trial::copies).average().orElseThrow(),
                        trials.stream().mapToInt(Trial::saved).sum(),
                        trials.stream().mapToInt(Trial::missed).sum(),
                        trials.stream().mapToLong(Trial::longestWaitMs).max().orElseThrow());
            }
        }
    }

    private static Trial trial(LocalCluster cluster, Path dir, double perSecond, OnCorrection choice, int seed) {
        try (Shipments shipments = new Shipments(cluster, dir, 1, 1)) {
            shipments.ingest(ROWS, ROWS_MOVED);
            Steps steps = new Steps();
            Mover mover =
                    new Mover(shipments.context("mover", steps), route(ROWS, FILES), InstantSource.system(), choice);
            CompletableFuture<Long> moving = CompletableFuture.supplyAsync(() -> move(shipments, mover));
            Random random = new Random(seed * 1_000_003L);
            LongSummaryStatistics waits = new LongSummaryStatistics();
            int saved = 0;
            while (perSecond > 0 && isRunningAfter(moving, random.nextExponential() / perSecond)) {
                long start = System.nanoTime();
                saved += shipments.correct(setStatus(random.nextInt(ROWS_MOVED), "lost"), new Steps()) ? 1 : 0;
                waits.accept(msSince(start));
            }
            long ms = moving.join();
            shipments.assertExact();
            double copies = (double) steps.of(Step.COPIED).stream()
                            .mapToLong(Event::count)
                            .sum()
                    / ROWS_MOVED;
            int missed = (int) waits.getCount() - saved;
            return new Trial(shipments.positionsIn(ROWS) == 0, ms, copies, saved, missed, Math.max(0, waits.getMax()));
        } finally {
            Directories.delete(dir);
        }
    }

    private static long move(Shipments shipments, Mover mover) {
        long start = System.nanoTime();
        while (shipments.positionsIn(ROWS) > 0 && msSince(start) < GIVE_UP.toMillis()) {
            mover.round();
        }
        return msSince(start);
    }

    private static boolean isRunningAfter(CompletableFuture<Long> task, double seconds) {
        return task.thenApply(result -> false)
                .completeOnTimeout(true, (long) (seconds * 1e6), TimeUnit.MICROSECONDS)
                .join();
    }

    private static long msSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
