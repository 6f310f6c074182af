package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Fronts;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.ServedSnapshot;
import io.fedcat.harness.queries.rig.Sql;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.iceberg.io.FileIO;

/** What is timed once on a table with a history, while no load runs: the readers' first answers, and a delete of an old row. */
final class HistoryTrials {
    private static final double FIRST_ANSWER_S = 15;
    private static final double COUNT_S = 1;
    private static final double DELETE_S = 2;
    private static final double LOAD_TABLE_S = 1;
    private static final long RETRY_MS = 100;

    /** About a minute. */
    private static final int FILES_IN_A_RANGE = 2;

    /** It returns what is wrong with its answer. */
    private interface Trial {
        Optional<String> run() throws IOException;
    }

    private final History history;
    private final Sql sql;
    private final Fronts fronts;
    private final FileIO bucket;
    private final Logbook logbook;
    private final Duration patience;

    HistoryTrials(History history, Sql sql, Fronts fronts, FileIO bucket, Logbook logbook, Duration patience) {
        this.history = history;
        this.sql = sql;
        this.fronts = fronts;
        this.bucket = bucket;
        this.logbook = logbook;
        this.patience = patience;
    }

    /** @param startedNanos when the services were started, with empty disks */
    List<Amount> beforeTheLoad(long startedNanos) {
        CompletableFuture<Amount> front = CompletableFuture.supplyAsync(
                () -> time(
                        "A front's first right answer came after",
                        startedNanos,
                        FIRST_ANSWER_S,
                        () -> Question.difference(history.liveRows(), load().rows(bucket))),
                task -> new Thread(task).start());
        int from = history.files() / 2;
        int to = Math.min(history.files(), from + FILES_IN_A_RANGE);
        Amount first = time(
                "A SQL server's first right answer came after",
                startedNanos,
                FIRST_ANSWER_S,
                () -> range(from, to, history.survivors(from, to)));
        Amount ofFront = front.join();
        Amount count = time(
                "A cold count of all history took",
                System.nanoTime(),
                COUNT_S,
                () -> Question.difference(
                        List.of(List.of(history.liveRows())),
                        sql.ask("SELECT count(*) FROM " + Deployment.TABLE, version -> version)
                                .rows()));
        return List.of(ofFront, first, count);
    }

    /** It comes last, since no other check knows of this death. */
    List<Amount> afterTheLoad(long rowsBefore) {
        if (history.own() == 0) {
            return List.of();
        }
        int file = history.attached() + history.own() / 2;
        Event victim = history.event(file, History.ROWS - 1);
        String delete = "DELETE FROM %s WHERE event_id = %s AND event_time = TIMESTAMPTZ '%s'"
                .formatted(Deployment.TABLE, victim.id(), victim.time());
        long began = System.nanoTime();
        String name = "A DELETE of an old row by key and time took";
        try {
            logbook.checked(delete, Question.difference(1L, sql.execute(delete).rows()));
        } catch (RuntimeException e) {
            // It is not sent again, since it may have been saved.
            return List.of(gaveUp(name, began, e));
        }
        Amount deleted = new Amount(name, secondsSince(began), "s").atMost(DELETE_S);
        Amount loaded = time(
                "The next loadTable took",
                System.nanoTime(),
                LOAD_TABLE_S,
                () -> Question.difference(rowsBefore - 1, load().rows(bucket)));
        List<Event> left = history.survivors(file, file + 1).stream()
                .filter(event -> !event.equals(victim))
                .toList();
        Amount read =
                time("A query of its file took", System.nanoTime(), LOAD_TABLE_S, () -> range(file, file + 1, left));
        return List.of(deleted, loaded, read);
    }

    /** Tries until there is an answer, or the patience ends. */
    private Amount time(String name, long sinceNanos, double targetSeconds, Trial trial) {
        while (true) {
            try {
                logbook.checked(name, trial.run());
                return new Amount(name, secondsSince(sinceNanos), "s").atMost(targetSeconds);
            } catch (Exception e) {
                if (Crew.since(sinceNanos).compareTo(patience) > 0) {
                    return gaveUp(name, sinceNanos, e);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
            }
        }
    }

    private Amount gaveUp(String name, long sinceNanos, Exception why) {
        logbook.failed(name, why);
        return new Amount(name, secondsSince(sinceNanos), "s, and did not end", new Figure.Target("an answer", false));
    }

    private ServedSnapshot load() {
        return ServedSnapshot.in(fronts.get(ServedSnapshot.pathOf(Deployment.TABLE))
                .timeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .await());
    }

    private Optional<String> range(int fromFile, int toFile, List<Event> events) {
        String query = "%s FROM %s WHERE event_time >= TIMESTAMPTZ '%s' AND event_time < TIMESTAMPTZ '%s'"
                .formatted(Question.SUMS, Deployment.TABLE, history.startOf(fromFile), history.startOf(toFile));
        long amount =
                events.stream().mapToLong(event -> Event.amountOf(event.id())).sum();
        return Question.difference(
                List.of(List.of((long) events.size(), amount)),
                sql.ask(query, version -> version).rows());
    }

    private static double secondsSince(long nanos) {
        return Crew.since(nanos).toMillis() / 1000.0;
    }
}
