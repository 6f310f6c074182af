package io.fedcat.harness.queries.tidewater;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.LaneVector;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The judges are tried on a plain table of the ledger's events, sound and with planted errors. */
class QuestionTest {
    private static final long NOW_MS = 40_000;

    private final Traffic traffic = new Traffic();

    QuestionTest() {
        traffic.events = 20;
        traffic.insertsBesideEvents = 2;
        traffic.seed = 7;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyAnswerOfASoundTableIsRight(boolean bursts) throws SQLException {
        traffic.bursts = bursts;
        assertThat(faultsAfter("SELECT 1")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM t WHERE event_time = (SELECT max(event_time) FROM t)                   | COUNT RECENT GROUPS
            INSERT INTO t FROM t ORDER BY event_time LIMIT 1                                   | COUNT GROUPS
            UPDATE t SET amount = amount + 1                                                   | RECENT GROUPS OLD KEY
            UPDATE t SET port = 'Harbour terminal 200' WHERE amount = (SELECT max(amount) FROM t) | GROUPS
            UPDATE t SET status = 'corrected' WHERE amount = (SELECT max(amount) FROM t)       | GROUPS
            """)
    void aPlantedErrorIsFoundByTheQuestionsThatItChanges(String damage, String finders) throws SQLException {
        assertThat(faultsAfter(damage)).containsExactly(finders.split(" ", -1));
    }

    @Test
    void lateEventsAreInNoRecentRange() throws SQLException {
        traffic.latePercent = 30;

        assertThat(faultsAfter("SELECT 1")).isEmpty();
        assertThat(faultsAfter("DELETE FROM t WHERE event_time < TIMESTAMPTZ '2025-12-25 12:00:00Z'"))
                .contains("COUNT", "GROUPS")
                .doesNotContain("RECENT", "OLD");
    }

    @Test
    void deathsAreDistinctAndSpareTheAttachedFiles() {
        History history = History.of(30, 700, true);

        assertThat(history.survivors(0, 30)).hasSize(30 * History.ROWS - 700);
        assertThat(history.survivors(0, history.attached())).hasSize(27 * History.ROWS);
    }

    @Test
    void burstsKeepTheMeanRateAndHotPartitionsGetHalf() {
        traffic.events = 100_000;
        traffic.insertsBesideEvents = 0;
        traffic.bursts = true;
        traffic.hotPartitions = 2;
        Timetable timetable = new Timetable(traffic, Instant.EPOCH);

        assertThat(Cuts.total(timetable.countsBefore(2_000))).isBetween(600_000L, 600_256L);
        assertThat(Cuts.total(timetable.countsBefore(20_000))).isBetween(2_000_000L, 2_000_256L);
        assertThat(timetable.countBefore(0, 20_000) + timetable.countBefore(1, 20_000))
                .isBetween(1_000_000L, 1_100_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStatementMustShowFromItsVersionOnAndNoSooner(boolean deletes) throws SQLException {
        Amendments.Amendment amendment =
                new Amendments.Amendment(ledger().event(3, 0), deletes, CompletableFuture.completedFuture(5L));
        String sql = amendment.sql().formatted("t");

        assertThat(faultsAfter(sql, new Amendments(List.of(amendment), 5))).isEmpty();
        assertThat(faultsAfter(sql, new Amendments(List.of(amendment), 4))).contains("GROUPS");
        assertThat(faultsAfter("SELECT 1", new Amendments(List.of(amendment), 5)))
                .contains("GROUPS");
    }

    private Ledger ledger() {
        return new Ledger(traffic, new Timetable(traffic, Instant.parse("2026-01-01T00:00:00Z")), History.NONE);
    }

    private List<String> faultsAfter(String damage) throws SQLException {
        return faultsAfter(damage, Amendments.NONE);
    }

    private List<String> faultsAfter(String damage, Amendments amendments) throws SQLException {
        Ledger ledger = ledger();
        // Events that are due just now are there too, so that every key that may be asked for exists.
        LaneVector ends = ledger.timetable().countsBefore(NOW_MS);
        for (int lane = 0; lane < Timetable.LANES; lane++) {
            ends = ends.with(lane, ends.get(lane) + 1);
        }
        Question.Shown shown = new Question.Shown(ends, 0, 0, amendments, 0);
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            fill(database, ledger, ends);
            statement.execute(damage);
            return Stream.of(Question.Kind.values())
                    .filter(kind -> fault(statement, Question.of(kind, ledger, NOW_MS, new SplittableRandom(1)), shown)
                            .isPresent())
                    .map(Question.Kind::name)
                    .toList();
        }
    }

    private static Optional<String> fault(Statement statement, Question question, Question.Shown shown) {
        try {
            return question.judge()
                    .apply(PlainDuckDb.rows(statement, question.sql().formatted("t")), shown);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static void fill(Connection database, Ledger ledger, LaneVector ends) throws SQLException {
        try (Statement create = database.createStatement()) {
            create.execute("CREATE TABLE t (event_id BIGINT, shipment_id BIGINT, event_time TIMESTAMPTZ, status TEXT,"
                    + " port TEXT, weight_kg DOUBLE, amount BIGINT, container TEXT)");
        }
        try (PreparedStatement insert = database.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?)")) {
            for (int lane = 0; lane < Timetable.LANES; lane++) {
                for (long position = 0; position < ends.get(lane); position++) {
                    Event event = ledger.event(lane, position);
                    for (int column = 0; column < 8; column++) {
                        Object value = event.get(column);
                        insert.setObject(
                                column + 1, value instanceof Instant time ? time.atOffset(ZoneOffset.UTC) : value);
                    }
                    insert.addBatch();
                }
            }
            insert.executeBatch();
        }
    }
}
