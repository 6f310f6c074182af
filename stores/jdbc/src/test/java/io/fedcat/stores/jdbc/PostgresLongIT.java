package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.lang.management.ManagementFactory;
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
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The contract, and what only a server can do, on a real PostgreSQL. Each test has a database of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class PostgresLongIT extends SqlStoreContract {
    @TempDir
    private static Path dir;

    private static PostgresServer server;
    private static Path settingsFile;

    private final String database = "test_" + UUID.randomUUID().toString().substring(0, 8);
    private final Fixture events = Fixture.of(SourceKind.ROWS, location());

    PostgresLongIT() throws SQLException {
        try (Connection connection = connect();
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE DATABASE " + database);
        }
    }

    @BeforeAll
    static void start() {
        server = new PostgresServer(dir.resolve("postgres"));
        server.start();
        settingsFile = StoreServers.of(server).writeSettings(dir);
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    @Override
    protected String location() {
        return server.location() + "/" + database;
    }

    @Override
    protected StoreSettings settings() {
        return StoreSettings.read(settingsFile);
    }

    @Override
    void tamper(String statement) {
        Psql.inLane(server, database, statement);
    }

    @Test
    void anAnswerCountsAsProgressOfTheThreadThatAsked() {
        long before = StoreAnswers.ofThisThread().count();

        fill();

        assertThat(StoreAnswers.ofThisThread().count()).isGreaterThan(before);
    }

    @Test
    void aDatabaseThatWasDroppedAndCreatedAgainTakesNoWriteOnTop() {
        fill();
        Psql.run(server, "postgres", "DROP DATABASE " + database + " WITH (FORCE)");
        Psql.run(server, "postgres", "CREATE DATABASE " + database);

        assertThatThrownBy(() -> scan(SHOWN)).hasMessageContaining("lost committed writes");
        assertThatThrownBy(() -> open().stage(new Revision(3, 0, 5, 2, List.of(), List.of()), events.all()))
                .hasMessageContaining("lost committed writes");
    }

    @Test
    void aLargeStagingGetsAPartFromLevel12OnUnlessASubscriberWouldLackIt() {
        String parts = "SELECT string_agg(inhrelid::regclass::text, ' ') FROM pg_inherits";
        List<FormatLevel> levels = List.of(FormatLevel.LEVEL_11, FormatLevel.LEVEL_12, FormatLevel.LEVEL_12);
        for (int base = 0; base < 3; base++) {
            if (base == 2) {
                Psql.run(server, database, "CREATE PUBLICATION changes FOR ALL TABLES");
            }
            long end = 20_000L * base;
            open().stage(
                            appending(base + 1, end, base, rows(end, end + 20_000, ""), events, levels.get(base)),
                            events.all());
        }

        assertThat(Psql.run(server, database, parts))
                .endsWith(".versions_20000_40000")
                .doesNotContain(" ");
        open().stage(new Revision(4, 0, 60_000, 3, List.of(), List.of(30_000L)), events.all());
        open().collect(events.retaining(LaneVector.of(40_000), LaneVector.of(4)));
        assertThat(Psql.run(server, database, "SELECT count(*) FROM pg_inherits"))
                .isEqualTo("0");
    }

    @Test
    void aDumpThatHoldsThePartsStopsNeitherAWriterNorTheCollector() throws SQLException {
        open().stage(appending(1, 0, 0, rows(0, 20_000, "abandoned"), events, FormatLevel.NEWEST), events.all());
        String versions = Psql.run(server, database, "SELECT inhparent::regclass FROM pg_inherits");

        try (Connection dump = connect(database);
                Statement sql = dump.createStatement()) {
            dump.setAutoCommit(false);
            sql.execute("LOCK " + versions + " IN ACCESS SHARE MODE");

            open().stage(appending(2, 0, 0, rows(0, 20_000, "first"), events, FormatLevel.NEWEST), events.all());
            open().stage(
                            appending(3, 20_000, 2, rows(20_000, 40_000, "second"), events, FormatLevel.NEWEST),
                            events.all());
            assertThat(scan(new LaneRange(0, 19_999, 20_001, 3)))
                    .extracting(row -> row.get(1))
                    .containsExactly("first", "second");
            open().collect(events.retaining(LaneVector.of(40_000), LaneVector.of(3)));
        }

        assertThat(Psql.run(server, database, "SELECT count(*) FROM " + versions))
                .isEqualTo("0");
    }

    @Test
    void aPartThatAnotherProgramDroppedFailsItsReadersAndIsGivenUpByASalvage() {
        LaneRange shown = new LaneRange(0, 0, 40_000, 2);
        for (int base = 0; base < 2; base++) {
            long end = 20_000L * base;
            open().stage(
                            appending(base + 1, end, base, rows(end, end + 20_000, ""), events, FormatLevel.NEWEST),
                            events.all());
        }
        tamper("DROP TABLE versions_20000_40000");

        try (RowReader rows = open().read(shown, events.all())) {
            for (long position = 0; position < 20_000; position++) {
                assertThat(rows.next()).extracting(Row::position).isEqualTo(position);
            }
            assertThatThrownBy(rows::next).hasMessageContaining("position 20000 is missing");
            assertThatThrownBy(rows::next).hasMessageContaining("position 20000 is missing");
        }
        assertThatThrownBy(() -> open().requireHeld(shown)).hasMessageContaining("is damaged");
        assertThat(open().salvage(3, shown, false, events.all())).isEqualTo(20_000);
    }

    @Test
    void namesTheRowWhoseKeyIsTooLongForLevel11() {
        Fixture named = events.change("id", "id", "string");
        String key =
                Stream.generate(() -> UUID.randomUUID().toString()).limit(150).collect(Collectors.joining());
        List<Row> rows = List.of(
                Row.of(new Origin("log", 0, 0), 0, "short", ""),
                Row.of(new Origin("log", 0, 1), 1, "x".repeat(4000), "it compresses"),
                Row.of(new Origin("log", 0, 2), 2, key, ""));

        assertThatExceptionOfType(MisfitException.class)
                .isThrownBy(() -> open().stage(appending(1, 0, 0, rows, named, FormatLevel.LEVEL_11), named.all()))
                .matches(misfit -> misfit.position() == 2)
                .withMessageNotContaining(key);
        open().stage(new Revision(2, 0, 0, 0, rows.subList(0, 2), List.of()), named.all());
    }

    @Test
    void aPublicationOfAllTablesStopsNoWriteEvenToALaneOfAnEarlierRelease() {
        fill();
        tamper("ALTER TABLE lane REPLICA IDENTITY DEFAULT");
        Psql.run(server, database, "CREATE PUBLICATION changes FOR ALL TABLES");

        open().stage(new Revision(3, 0, 5, 2, rows(4, 6, "later"), List.of()), events.all());
        open().stage(new Revision(3, 1, 0, 0, rows(0, 1, "new lane"), List.of()), events.all());
        open().collect(events.retaining(LaneVector.of(4, 0), LaneVector.of(3, 3)));

        assertThat(scan(new LaneRange(0, 4, 6, 3))).isEqualTo(rows(4, 6, "later"));
    }

    @Test
    void keepsTextThatPostgresCannot() {
        RowStore store = open();
        List<Row> rows = rows(0, 1, "\0\1\2\1\3\1\0\2");
        store.stage(new Revision(1, 0, 0, 0, rows, List.of()), events.all());

        assertThat(store.read(new LaneRange(0, 0, 1, 1), events.all()).toList()).isEqualTo(rows);
    }

    @Test
    void theDriverFetchesNoMoreLargeRowsThanFitAPage() {
        RowStore store = open();
        // Small rows come first, so their size says nothing about the rest.
        List<Row> rows = new ArrayList<>(rows(0, 3, "small"));
        rows.addAll(rows(3, 100, "x".repeat(1 << 20)));
        store.stage(new Revision(1, 0, 0, 0, rows, List.of()), events.all());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        try (RowReader reader = store.read(new LaneRange(0, 0, 100, 1), events.all())) {
            assertThat(reader.next()).isEqualTo(rows.get(0));
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(48 << 20);
    }

    @Test
    void aCallOutlastsACrashOfTheServerWhichLosesNothing() throws IOException {
        RowStore store = open();
        store.stage(new Revision(1, 0, 0, 0, rows(0, 3, "kept"), List.of()), events.all());

        server.kill();
        // As if a stranger had been given the dead server's process id.
        Path lock = dir.resolve("postgres/data/postmaster.pid");
        long stranger = ProcessHandle.current().parent().orElseThrow().pid();
        Files.writeString(lock, Files.readString(lock).replaceFirst("\\d+", Long.toString(stranger)));
        CompletableFuture<List<Row>> read = CompletableFuture.supplyAsync(
                () -> store.read(new LaneRange(0, 0, 3, 1), events.all()).toList());
        server.start();

        assertThat(read.join()).isEqualTo(rows(0, 3, "kept"));
    }

    @Test
    void aPasswordThatWasMendedIsTakenUp(@TempDir Path own) throws IOException {
        Path file = Files.writeString(
                own.resolve("stores.json"),
                "{\"%s\": {\"user\": \"fedcat\", \"password\": \"old\"}}".formatted(server.location()));
        try (Stores stores = new Stores(StoreSettings.read(file))) {
            ThrowingCallable use =
                    () -> stores.rows(events.table(), events.source()).kept();
            assertThatThrownBy(use).hasMessageContaining("password authentication failed");

            Files.write(file, Files.readAllBytes(settingsFile));

            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThatCode(use).doesNotThrowAnyException());
        }
    }

    @Test
    void aWrongPasswordIsNamedAsTheCauseAndNotShown() {
        Map<String, String> wrong = Map.of("user", "fedcat", "password", "hunter2");
        try (Stores stores = new Stores(new StoreSettings(Map.of(server.location(), wrong)))) {
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> stores.vacate(
                            events.table().catalogId(), events.table().name(), events.departed(0)))
                    .withMessageContaining("password authentication failed")
                    .withMessageNotContaining("hunter2");
        }
    }

    @Test
    void writersThatAreFrozenWithTheLockAreEndedAndThenFenced() throws IOException, SQLException {
        RowStore store = open();
        List<Row> committed = new ArrayList<>();
        for (int base = 0, caught = 0; caught < 2; base++) {
            try (ChildProcess stale = new ChildProcess(
                    dir, FrozenWriterIT.Writer.class, location(), Integer.toString(base), settingsFile.toString())) {
                stale.readLine();
                stale.freeze();
                caught += advisoryLocks();

                Revision replacement = FrozenWriterIT.revision(FrozenWriterIT.replacementOf(base), base, "replacement");
                store.stage(replacement, events.all());
                committed.addAll(replacement.rows());
                stale.thaw();

                assertThat(stale.readLine()).isEqualTo("fenced");
            }
            LaneRange all = new LaneRange(0, 0, committed.size(), FrozenWriterIT.replacementOf(base));
            assertThat(store.read(all, events.all()).toList()).isEqualTo(committed);
        }
    }

    private static int advisoryLocks() throws SQLException {
        try (Connection connection = connect();
                Statement sql = connection.createStatement();
                ResultSet count = sql.executeQuery("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")) {
            count.next();
            return count.getInt(1);
        }
    }

    private static Connection connect() throws SQLException {
        return connect("postgres");
    }

    private static Connection connect(String database) throws SQLException {
        Map<String, String> login = server.settings();
        return DriverManager.getConnection(
                "jdbc:" + server.location() + "/" + database, login.get("user"), login.get("password"));
    }
}
