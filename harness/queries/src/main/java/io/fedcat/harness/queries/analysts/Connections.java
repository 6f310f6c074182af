package io.fedcat.harness.queries.analysts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.engines.flight.client.SqlServerException;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.local.Patience;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Each analyst's own connection, which its first query opens. It asks, times and checks. */
final class Connections implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(1);

    /** Beyond these, a server that has fallen behind would take all of the load's memory, in threads. */
    private static final int MOST_AT_ONCE = 2000;

    private final Office office;
    private final Logbook logbook;
    private final LongSupplier nowMs;
    private final Map<Integer, SqlServerClient> open = new ConcurrentHashMap<>();
    private final Semaphore room = new Semaphore(MOST_AT_ONCE);
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1);

    Connections(Office office, Logbook logbook, LongSupplier nowMs) {
        this.office = office;
        this.logbook = logbook;
        this.nowMs = nowMs;
        timer.setRemoveOnCancelPolicy(true);
    }

    /** @param isAllowed false if the only right answer is a refusal */
    void ask(String work, Firm.Analyst analyst, Question question, boolean isAllowed, long dueNanos) {
        long atMs = nowMs.getAsLong() - Crew.since(dueNanos).toMillis();
        try {
            List<List<@Nullable Object>> rows = rowsOf(analyst, question.sql());
            logbook.note(work, atMs, Crew.since(dueNanos));
            logbook.checked(
                    question.sql(),
                    isAllowed ? question.judge().apply(rows) : Optional.of(analyst.principal() + " was not refused"));
        } catch (RuntimeException e) {
            boolean isForbidden = e instanceof CatalogException refusal && refusal.code() == ErrorCode.FORBIDDEN;
            logbook.note(work, new Logbook.Sample(atMs, Crew.since(dueNanos), !isForbidden));
            if (!isForbidden) {
                throw e;
            }
            logbook.checked(
                    question.sql(),
                    Optional.of(analyst.principal() + " was refused").filter(any -> isAllowed));
        }
    }

    /** Waits for an answer to a query that is neither timed nor checked. */
    void awaitAnswer(Firm.Analyst analyst, Question question) throws IOException {
        if (!Patience.until(Patience.LONG, () -> isAnswered(analyst, question))) {
            throw new IOException("expected the SQL server to answer. Keep its log with --logs");
        }
    }

    private boolean isAnswered(Firm.Analyst analyst, Question question) {
        try {
            return !rowsOf(analyst, question.sql()).isEmpty();
        } catch (CatalogException | SqlServerException notYet) {
            return false;
        }
    }

    int count() {
        return open.size();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        open.values().parallelStream().forEach(SqlServerClient::close);
    }

    private List<List<@Nullable Object>> rowsOf(Firm.Analyst analyst, String sql) {
        if (!room.tryAcquire()) {
            throw new IllegalStateException("too many queries are unanswered");
        }
        try (RemoteResult result =
                open.computeIfAbsent(analyst.number(), any -> connect(analyst)).query(sql, null)) {
            ScheduledFuture<?> limit = timer.schedule(result::cancel, PATIENCE.toMillis(), MILLISECONDS);
            try {
                List<List<@Nullable Object>> rows = new ArrayList<>();
                for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                    rows.add(row);
                }
                return rows;
            } finally {
                limit.cancel(false);
            }
        } finally {
            room.release();
        }
    }

    private SqlServerClient connect(Firm.Analyst analyst) {
        try {
            return new SqlServerClient(
                    office.sqlUrls.get(analyst.number() % office.sqlUrls.size()),
                    office.keyring.credentials().showing(analyst.secret().text()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
