package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Sql;
import io.fedcat.local.Patience;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Asks the SQL server, and checks each answer against the ledger at that answer's version. */
final class Analysts {
    static final String FRESHNESS = "From an acknowledgement to an answer with the event";

    private static final Duration GIVE_UP = Duration.ofMinutes(2);
    private static final Duration AFTER_A_FAILURE = Duration.ofMillis(100);

    private final Sql server;
    private final Ledger ledger;
    private final Logbook logbook;
    private final Cuts cuts;
    private final RowStoreLoad rowStore;
    private final StatementLoad statements;

    Analysts(Sql server, Ledger ledger, Logbook logbook, Cuts cuts, RowStoreLoad rowStore, StatementLoad statements) {
        this.server = server;
        this.ledger = ledger;
        this.logbook = logbook;
        this.cuts = cuts;
        this.rowStore = rowStore;
        this.statements = statements;
    }

    /**
     * Asks one question, and notes the time from when it was due.
     *
     * @param aboutMs the time that it takes for the present
     */
    void ask(Question.Kind kind, long aboutMs, long dueNanos) throws InterruptedException {
        long atMs = ledger.timetable().nowMs();
        try {
            Answer answer = answer(Question.of(kind, ledger, aboutMs, ThreadLocalRandom.current()));
            logbook.note(kind.title, atMs, Duration.ofNanos(answer.atNanos - dueNanos));
        } catch (RuntimeException e) {
            logbook.note(kind.title, new Logbook.Sample(atMs, Crew.since(dueNanos), true));
            // A client that never pauses would otherwise spin while the server is down.
            Thread.sleep(AFTER_A_FAILURE.toMillis());
            throw e;
        }
    }

    /** Asks for the newest acknowledged event of a random partition, again and again, until an answer has it. */
    void chaseNewEvent(Feed feed) throws InterruptedException {
        int lane = ThreadLocalRandom.current().nextInt(Timetable.PARTITIONS);
        long atMs = ledger.timetable().nowMs();
        long began = System.nanoTime();
        // The next acknowledgement is awaited, since a quiet partition's last one may be old.
        if (!Patience.until(
                Duration.ofSeconds(10),
                () -> feed.newest(lane)
                        .filter(next -> next.atNanos() - began > 0)
                        .isPresent())) {
            return;
        }
        Feed.Acknowledged event = feed.newest(lane).orElseThrow();
        if (ledger.isBad(lane, event.position())) {
            return;
        }
        Question question = Question.forNewEvent(ledger, lane, event.position());
        while (Crew.since(event.atNanos()).compareTo(GIVE_UP) < 0) {
            try {
                Answer answer = answer(question);
                if (answer.rows > 0) {
                    logbook.note(FRESHNESS, atMs, Duration.ofNanos(answer.atNanos - event.atNanos()));
                    return;
                }
            } catch (RuntimeException e) {
                logbook.failed(FRESHNESS, e);
                Thread.sleep(AFTER_A_FAILURE.toMillis());
            }
        }
        logbook.note(FRESHNESS, atMs, GIVE_UP);
    }

    private record Answer(int rows, long atNanos) {}

    private Answer answer(Question question) {
        String sql = question.sql().formatted(Deployment.TABLE);
        Table earlier = cuts.newest();
        long leastCorrected = rowStore.correctionsSaved();
        Sql.Answer<CompletableFuture<LaneVector>> answer = server.ask(sql, cuts::endsAt);
        long version = answer.version();
        long mostCorrected = rowStore.correctionsBegun();
        logbook.checked(
                "%s, at version %s".formatted(sql, version),
                version < earlier.changedAt()
                        ? Optional.of("it is older than a cut that came before it, of version " + earlier.changedAt())
                        : question.judge()
                                .apply(
                                        answer.rows(),
                                        new Question.Shown(
                                                answer.atVersion().join(),
                                                leastCorrected,
                                                mostCorrected,
                                                statements.upTo(version),
                                                ledger.history().liveRows())));
        return new Answer(answer.rows().size(), answer.atNanos());
    }
}
