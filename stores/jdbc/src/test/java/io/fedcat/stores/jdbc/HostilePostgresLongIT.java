package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.local.Patience;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.Revision;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.jdbc.postgres.PostgresDatabase;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The whole contract on a PostgreSQL whose database, role and driver have every setting that could change a value or lose a
 * write, and the settings that must be refused. fedcat's role is an ordinary one here.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class HostilePostgresLongIT extends SqlStoreContract {
    private static final List<String> ROLE_SETTINGS = List.of(
            "extra_float_digits = -15",
            "DateStyle = 'German, DMY'",
            "TimeZone = 'Pacific/Chatham'",
            "IntervalStyle = sql_standard",
            "bytea_output = escape",
            "client_encoding = LATIN1",
            "standard_conforming_strings = off",
            "transform_null_equals = on",
            "search_path = nowhere",
            "default_transaction_isolation = serializable",
            "default_transaction_deferrable = on",
            "synchronous_commit = off",
            "statement_timeout = '1s'",
            "idle_in_transaction_session_timeout = '1s'");

    @TempDir
    private static Path dir;

    private static PostgresServer server;

    private final String database = "test_" + UUID.randomUUID().toString().substring(0, 8);
    private final Map<String, String> settings = new HashMap<>(Map.of(
            "user", "tenant",
            "password", "tenant",
            "options", "-c extra_float_digits=0",
            "preferQueryMode", "simple",
            "prepareThreshold", "1",
            "autosave", "always",
            "binaryTransfer", "false",
            "stringtype", "unspecified",
            "defaultRowFetchSize", "1000"));

    HostilePostgresLongIT() {
        create("ENCODING SQL_ASCII");
    }

    @BeforeAll
    static void start() {
        server = new PostgresServer(dir.resolve("postgres"));
        server.start();
        administer("CREATE ROLE tenant LOGIN PASSWORD 'tenant'");
        ROLE_SETTINGS.forEach(setting -> administer("ALTER ROLE tenant SET " + setting));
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
        return new StoreSettings(Map.of(server.location(), Map.copyOf(settings)));
    }

    @Override
    void tamper(String statement) {
        Psql.inLane(server, database, statement);
    }

    @Test
    void aWriteIsSyncedAndOutlastsTheRolesTimeout() {
        fill();
        trigger(
                "IF current_setting('synchronous_commit') <> 'on' THEN RAISE 'not synced'; END IF; PERFORM pg_sleep(1.1)");

        append();
    }

    @Test
    void aFrozenReaderOfAnotherRoleKeepsNoColumnFromBeingAddedAndThenReadsAgain() {
        fill();
        Fixture wider = events().add(3, "weight", "long");
        StoreSettings otherRole = new StoreSettings(Map.of(server.location(), server.settings()));
        AtomicInteger runs = new AtomicInteger();

        try (Database reader =
                new PostgresDatabase(Tenancy.of(events().table(), events().source()), otherRole, none -> {})) {
            reader.read(0, connection -> {
                if (runs.incrementAndGet() == 1) {
                    open().stage(new Revision(3, 0, 5, 2, List.of(), List.of()), wider.all());
                }
                return true;
            });
        }

        assertThat(runs).hasValueGreaterThan(1);
    }

    @Test
    void aReaderWhosePageAlwaysTakesSecondsToArriveGetsIt() {
        fill();
        StoreSettings otherRole = new StoreSettings(Map.of(server.location(), server.settings()));

        try (Database reader =
                new PostgresDatabase(Tenancy.of(events().table(), events().source()), otherRole, none -> {})) {
            boolean read = reader.read(0, connection -> {
                LockSupport.parkNanos(Duration.ofSeconds(6).toNanos());
                return true;
            });

            assertThat(read).isTrue();
        }
    }

    @Test
    void aFirstConnectionThatBreaksWhileItIsSetUpSpoilsNoLaterOne() throws IOException {
        assertUsableAfterLosing("SHOW TRANSACTION ISOLATION LEVEL", LosingRelay.Loss.CLOSED);
    }

    @Test
    void aConnectionThatFallsSilentIsReplaced() throws IOException {
        assertUsableAfterLosing("CREATE SCHEMA", LosingRelay.Loss.SILENT);
    }

    private void assertUsableAfterLosing(String statement, LosingRelay.Loss loss) throws IOException {
        try (LosingRelay relay = new LosingRelay(URI.create(server.location()).getPort(), statement, loss)) {
            String relayed = "postgresql://127.0.0.1:" + relay.port();
            settings.put("sslmode", "disable");
            StoreSettings through = new StoreSettings(Map.of(relayed, Map.copyOf(settings)));

            assertThat(new PostgresProvider().mark(new Location(relayed + "/" + database), through))
                    .isPresent();
            assertThat(relay.hasLostOne()).isTrue();
        }
    }

    @Test
    void aTriggerThatChangesValuesFailsTheStagingAndNotTheReader() {
        List<Row> expected = fill();
        trigger("NEW.c2 = upper(NEW.c2)");

        assertRefused("did not give back the rows");
        assertThatThrownBy(() -> open().stage(new Revision(3, 0, 5, 2, rows(0, 1, "lower"), List.of()), events().all()))
                .hasMessageContaining("did not give back the rows");
        assertThat(scan(SHOWN)).isEqualTo(expected);
    }

    @Test
    void aColumnWhoseTypeChangesValuesFailsTheStaging() {
        fill();
        tamper("ALTER TABLE versions ALTER c2 TYPE char(12)");

        assertRefused("did not give back the rows");
    }

    @Test
    void aRuleThatSwallowsTheRevisionFailsTheStagingAndNotTheReader() {
        List<Row> expected = fill();
        tamper("CREATE RULE swallow AS ON INSERT TO revisions DO INSTEAD NOTHING");

        assertRefused("did not give back the revision");
        assertThat(scan(SHOWN)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT TO fields", "UPDATE TO lane"})
    void aRuleThatSwallowsTheBookkeepingFailsTheStagingAndNotTheReader(String swallowed) {
        List<Row> expected = fill();
        tamper("CREATE RULE swallow AS ON " + swallowed + " DO INSTEAD NOTHING");
        Fixture wider = events().add(3, "weight", "long");

        assertThatThrownBy(() -> open().stage(new Revision(3, 0, 5, 2, List.of(), List.of()), wider.all()))
                .hasMessageContaining("did not give back the bookkeeping");
        assertThat(scan(SHOWN)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE fields SET state = repeat('x', 80000000)",
                "INSERT INTO fields SELECT n, n, '', '' FROM generate_series(100, 400000) n",
                "ALTER TABLE lane ADD more text; UPDATE lane SET more = repeat('x', 80000000)"
            })
    void bookkeepingThatIsLongerThanTheHeapFailsOnlyItsScan(String change, @TempDir Path own) throws IOException {
        fill();
        tamper(change);

        assertTooLargeForASmallHeap(own);
    }

    @Test
    void aRoleWithoutGrantsIsToldOfThemAndOfNoLoss() {
        fill();
        administer("CREATE ROLE stranger LOGIN PASSWORD 'tenant'");
        settings.put("user", "stranger");

        assertThatThrownBy(() -> scan(SHOWN))
                .isNotInstanceOf(MissingDataException.class)
                .hasMessageContaining("Grant it USAGE");
    }

    @Test
    void aPolicyThatHidesRowsIsAnError() {
        fill();
        tamper("ALTER TABLE versions ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"
                + " CREATE POLICY hide ON versions USING (c1 <> 103)");

        assertThatThrownBy(() -> scan(SHOWN)).hasMessageContaining("row-level security");
        assertThatThrownBy(() -> open().find(SHOWN, events().all(), List.of(103L)))
                .hasMessageContaining("row-level security");
    }

    @Test
    void anUnloggedTableTakesNoWritesButCanBeRead() {
        List<Row> expected = fill();
        tamper("ALTER TABLE versions SET UNLOGGED");

        assertRefused("SET LOGGED");
        assertThat(scan(SHOWN)).isEqualTo(expected);
    }

    @Test
    void aServerThatDoesNotSyncTakesNoWritesUnlessTheOperatorVouches() {
        fill();
        setFsync("off");
        try {
            assertRefused("fsync");
            settings.put("fedcat.durable-without-fsync", "true");
            append();
        } finally {
            setFsync("on");
        }
    }

    @Test
    void aDatabaseThatCannotKeepEveryStringIsRefusedBeforeItsFirstRow() {
        administer("DROP DATABASE " + database);
        create("ENCODING LATIN1");

        assertThatThrownBy(this::fill).hasMessageContaining("encoding UTF8; found LATIN1");
    }

    @Test
    void aDoubleIsNotRoundedIntoAFieldOfWholeNumbers() {
        Fixture whole = events().add(3, "weight", "long");
        open().stage(new Revision(1, 0, 0, 0, List.of(), List.of()), whole.all());
        Fixture remapped = whole.drop("weight").add(4, "mass", "double").map("mass", "c3");
        Row row = Row.of(new Origin("log", 0, 0), 0, 1L, "note", 1.5);

        assertThatThrownBy(() -> {
                    open().stage(new Revision(2, 0, 0, 1, List.of(row), List.of()), remapped.all());
                    open().read(new LaneRange(0, 0, 1, 2), remapped.all()).toList();
                })
                .hasMessageContaining("Remap the column");
    }

    private void append() {
        open().stage(new Revision(3, 0, 5, 2, rows(5, 6, "lower"), List.of()), events().all());
    }

    private void assertRefused(String reason) {
        assertThatExceptionOfType(StoreException.class).isThrownBy(this::append).withMessageContaining(reason);
    }

    private void trigger(String body) {
        tamper("CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body + "; RETURN NEW; END $$;"
                + " CREATE TRIGGER hook BEFORE INSERT ON versions FOR EACH ROW EXECUTE FUNCTION hook()");
    }

    private void create(String options) {
        administer("CREATE DATABASE " + database + " OWNER tenant TEMPLATE template0 " + options);
    }

    private static void setFsync(String value) {
        administer("ALTER SYSTEM SET fsync = " + value);
        administer("SELECT pg_reload_conf()");
        assertThat(Patience.until(Patience.LONG, () -> administer("SHOW fsync").equals(value)))
                .isTrue();
    }

    private static String administer(String statement) {
        return Psql.run(server, "postgres", statement);
    }
}
