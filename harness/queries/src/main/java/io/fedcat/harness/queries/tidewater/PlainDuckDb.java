package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** The yardstick: DuckDB alone, on the table's rows in one local Parquet file that is sorted by time, with its metadata cached. */
final class PlainDuckDb implements AutoCloseable {
    static final String SUFFIX = ", by plain DuckDB";

    /** A Parquet file with the events below these ends, which reach to about this time. */
    record Rows(String relation, Question.Shown shown, long aboutMs) {}

    private final DuckDBConnection database;
    private final Path directory;
    private final Ledger ledger;
    private final Logbook logbook;

    PlainDuckDb(Path directory, Ledger ledger, Logbook logbook) throws SQLException {
        this.database = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        this.directory = directory;
        this.ledger = ledger;
        this.logbook = logbook;
        execute("SET autoinstall_known_extensions = false; SET parquet_metadata_cache = true; SET temp_directory = "
                + quoted(directory.resolve("spill")));
    }

    /** Checks the files of a snapshot against the ledger. */
    void check(Path files, Question.Shown shown) throws SQLException {
        answer(
                Question.of(Question.Kind.GROUPS, ledger, 0, ThreadLocalRandom.current()),
                new Rows(allIn(files), shown, 0));
    }

    /** Writes those rows of a snapshot's files that were due before a time into one file. */
    Rows compact(Path files, Question.Shown shown, long beforeMs) throws SQLException {
        String file = quoted(directory.resolve("before-" + beforeMs + ".parquet"));
        // A late event's time is earlier than it was due by whole days.
        String sinceStart = "(epoch_ms(event_time) - %s)"
                .formatted(ledger.timetable().instantAt(0).toEpochMilli());
        String dueMs = "if(%1$s < 0, (%1$s %% %2$s + %2$s) %% %2$s, %1$s)".formatted(sinceStart, Timetable.DAY_MS);
        execute(
                "COPY (SELECT COLUMNS(lambda c: c NOT LIKE 'origin-%%') FROM (FROM %s%s) WHERE %s < %s ORDER BY event_time) TO %s"
                        .formatted(allIn(files), Question.withoutHistory(ledger), dueMs, beforeMs, file));
        return new Rows("read_parquet(" + file + ")", shown.before(ledger.timetable(), beforeMs), beforeMs);
    }

    void ask(Question.Kind kind, Rows rows) throws SQLException {
        long atMs = ledger.timetable().nowMs();
        logbook.note(
                kind.title + SUFFIX,
                atMs,
                answer(Question.of(kind, ledger, rows.aboutMs(), ThreadLocalRandom.current()), rows));
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    static List<List<@Nullable Object>> rows(Statement statement, String sql) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(sql)) {
            int columns = result.getMetaData().getColumnCount();
            while (result.next()) {
                List<@Nullable Object> row = new ArrayList<>();
                for (int column = 1; column <= columns; column++) {
                    row.add(result.getObject(column));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private Duration answer(Question question, Rows of) throws SQLException {
        String sql = question.sql().formatted(of.relation());
        List<List<@Nullable Object>> rows;
        long began = System.nanoTime();
        try (Connection own = database.duplicate();
                Statement statement = own.createStatement()) {
            rows = rows(statement, sql);
        }
        Duration took = Crew.since(began);
        logbook.checked(sql, question.judge().apply(rows, of.shown()));
        return took;
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String allIn(Path files) {
        String stored = "read_parquet(" + quoted(files.resolve("*.parquet")) + ", union_by_name = true)";
        Path deletes = files.resolve(FrontLoad.DELETES);
        return Files.exists(deletes)
                ? "(FROM %s d ANTI JOIN read_parquet(%s) x ON d.file_row_number = x.pos AND ends_with(d.filename, parse_filename(x.file_path)))"
                        .formatted(stored, quoted(deletes.resolve("*.parquet")))
                : stored;
    }

    private static String quoted(Path path) {
        return "'" + path.toString().replace("'", "''") + "'";
    }
}
