package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.Signals;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What only Trino's connector has to get right. */
@EnabledIfEnvironmentVariable(named = "JAVA25_HOME", matches = ".+", disabledReason = "Trino needs a JDK 25")
@ExtendWith(Engines.Shared.class)
@Timeout(300)
class TrinoLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Engines engines;
    private final TrinoEngine trino;

    TrinoLongIT(Engines engines) {
        this.engines = engines;
        this.trino = engines.trino();
    }

    /** The large file is read in two slices, and has a flipped bit in the noise of its last row group. The other is gone. */
    @Test
    void onlyTheNeededFilesAndColumnsAreReadAndTheyAreChecked() throws IOException {
        LiveTable table = engines.create("r.pushed", List.of("file int", "noise binary", "n long"));
        Random random = new Random(1);
        for (long from = 0; from < 300_000; from += 30_000) {
            table.ingest(LongStream.range(from, from + 30_000)
                    .mapToObj(n -> Map.of("file", 0, "noise", bytes(random, 300), "n", n))
                    .toList());
            table.moveAll(LOG, FILES);
        }
        table.folder().drain();
        assertThat(table.files()).as("one file of 90 MB").hasSize(1);
        Path large = table.files().get(0);
        byte[] bytes = Files.readAllBytes(large);
        bytes[bytes.length / 10 * 9] ^= 1;
        Files.write(large, bytes);
        table.ingest(List.of(Map.of("file", 1)));
        table.moveAll(LOG, FILES);
        Files.delete(table.files().get(1));

        assertThat(trino.query("SELECT count(DISTINCT n), count(*) FROM [r.pushed] WHERE file = 0"))
                .containsExactly(List.of("300000", "300000"));
        assertThatThrownBy(() -> trino.one("SELECT count(noise) FROM [r.pushed] WHERE file = 0"))
                .hasMessageContaining("found it damaged");
        assertThatThrownBy(() -> trino.one("SELECT count(*) FROM [r.pushed]")).hasMessageContaining("found none");
    }

    /** One key keeps the rows in order, and the file has three row groups. */
    @Test
    void rowGroupsAreSkippedByTheirOwnColumnAfterItsNameHasPassedToAnother() throws SQLException {
        LiveTable table = engines.create("r.grouped", List.of("lane int", "up long", "down long"));
        table.ingest(LongStream.range(0, 300_000)
                .mapToObj(n -> Map.of("lane", 0, "up", n, "down", -n))
                .toList());
        table.moveAll(LOG, FILES);
        table.alter(new SchemaEdit.Rename("up", "was_up"), new SchemaEdit.Rename("down", "up"));

        String query = "SELECT count(*) FROM [r.grouped] WHERE up > -1000";
        assertThat(trino.one(query)).isEqualTo("1000");
        assertThat(trino.one("EXPLAIN ANALYZE " + query))
                .contains("Input: " + rowsOfFirstGroup(table.files().get(0)) + " rows");
    }

    private static long rowsOfFirstGroup(Path file) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                PreparedStatement footer = duckDb.prepareStatement(
                        "SELECT row_group_num_rows FROM parquet_metadata(?) WHERE row_group_id = 0")) {
            footer.setString(1, file.toString());
            try (ResultSet groups = footer.executeQuery()) {
                assertThat(groups.next()).isTrue();
                assertThat(groups.getLong(1))
                        .as("the rows of one group of three")
                        .isLessThan(150_000);
                return groups.getLong(1);
            }
        }
    }

    /** Each constant is all that one file has. The other file is gone, so the query fails unless it is ruled out. */
    @Test
    void aConstantOfEachOrderedTypeRulesOutJustTheRightFiles() throws IOException {
        List<List<String>> columns = List.of(
                List.of("int", "-7", "-8", "-7"),
                List.of("decimal(4,2)", "1.50", "1.49", "1.50"),
                List.of("decimal(30,2)", "-1.50", "-1.51", "-1.50"),
                List.of("date", "1969-12-31", "1969-12-30", "DATE '1969-12-31'"),
                List.of("time", "10:00:00.000002", "10:00:00.000001", "TIME '10:00:00.000002'"),
                List.of(
                        "timestamp",
                        "1969-01-01T00:00:00.000002",
                        "1969-01-01T00:00:00.000001",
                        "TIMESTAMP '1969-01-01 00:00:00.000002'"),
                List.of(
                        "timestamptz",
                        "1969-01-01T00:00:00.000002Z",
                        "1969-01-01T00:00:00.000001Z",
                        "TIMESTAMP '1969-01-01 01:00:00.000002 +01:00'"),
                List.of("string", "\ud83d\ude9a", "\uff21", "'\ud83d\ude9a'"));
        List<String> declared = new ArrayList<>(List.of("id long"));
        columns.forEach(column -> declared.add("c%d %s".formatted(columns.indexOf(column), column.get(0))));
        LiveTable table = engines.create("r.ordered", declared);
        for (int file : List.of(1, 2)) {
            Map<String, Object> row = new HashMap<>(Map.of("id", file));
            columns.forEach(column -> row.put("c" + columns.indexOf(column), column.get(file)));
            table.ingest(List.of(row));
            table.moveAll(LOG, FILES);
        }
        Files.delete(table.files().get(1));

        for (List<String> column : columns) {
            for (String operator : List.of("=", ">=")) {
                String condition = "c%d %s %s".formatted(columns.indexOf(column), operator, column.get(3));
                assertThat(trino.one("SELECT sum(id) FROM [r.ordered] WHERE " + condition))
                        .as(condition)
                        .isEqualTo("1");
            }
        }
    }

    @Test
    void filtersFindWhatWasWrittenBeforeAColumnWasAddedOrWidened() {
        LiveTable table = engines.create("r.evolved", List.of("id long", "small int", "rough float"));
        table.ingest(LongStream.range(0, 1000)
                .mapToObj(id -> Map.of("id", id, "small", id % 10, "rough", 0.5f))
                .toList());
        table.moveAll(LOG, FILES);
        long version = table.cut().version();
        table.alter(
                new SchemaEdit.Widen("small", ColumnType.parse("long")),
                new SchemaEdit.Widen("rough", ColumnType.parse("double")),
                new SchemaEdit.Add("added", ColumnType.parse("int")));
        table.ingest(List.of(Map.of("id", 1000, "small", 3, "added", 1)));
        table.moveAll(LOG, FILES);

        assertThat(trino.one("SELECT count(*) FROM [r.evolved] WHERE small = 3 AND rough = 0.5"))
                .isEqualTo("100");
        assertThat(trino.one("SELECT count(*) FROM [r.evolved] WHERE added IS NULL OR added = 2"))
                .isEqualTo("1000");
        assertThat(trino.one(
                        "SELECT id FROM [r.evolved] EXCEPT SELECT id FROM [r.evolved] FOR VERSION AS OF " + version))
                .isEqualTo("1000");
        await("the query's pin to be released")
                .atMost(PATIENCE)
                .until(() -> engines.client().pins().join().pins().isEmpty());
    }

    /** Trino names the tables in turn, and the second one's catalog has a row of the first updated. */
    @Test
    void anEditWhileAJoinIsPlannedShowsOneVersionOfItsRow() throws IOException {
        LiveTable orders = engines.create("r.orders", List.of("id long", "n long"));
        orders.ingest(List.of(Map.of("id", 1, "n", 0)));
        orders.moveAll(LOG, FILES);
        engines.create("r.ports", List.of("id long")).ingest(List.of(Map.of("id", 1)));
        Runnable update = () -> new TableCorrector(orders.context(), null)
                .apply(List.of(Correction.update(Map.of("id", 1L), Map.of("n", 1L))));

        try (Tripwire slow = new Tripwire(engines.catalogUrl(), update)) {
            trino.query("CREATE CATALOG slow USING fedcat WITH (\"fedcat.url\" = '%s')".formatted(slow.url()));

            assertThat(trino.query("SELECT n FROM [r.orders] JOIN slow.r.ports USING (id) JOIN [r.ports] USING (id)"))
                    .containsExactly(List.of("1"));
        } finally {
            trino.query("DROP CATALOG IF EXISTS slow");
        }
    }

    @Test
    void aJoinOnFloatsIsRightOrFails() {
        LiveTable table = engines.create("r.zeros", List.of("id long", "f float"));
        table.ingest(List.of(Map.of("id", 1, "f", 0.0f), Map.of("id", 2, "f", 1.0f)));
        String join = "SELECT count(*) FROM strict.r.zeros JOIN (VALUES REAL '0.0', REAL '1.0') wanted(f) USING (f)";
        assertThat(trino.one(join)).isEqualTo("2");

        table.ingest(List.of(Map.of("id", 3, "f", -0.0f)));
        assertThatThrownBy(() -> trino.one(join)).hasMessageContaining("'f' has -0.0");
        table.moveAll(LOG, FILES);
        assertThatThrownBy(() -> trino.one(join)).hasMessageContaining("'f' has -0.0");
        assertThat(trino.one("SELECT sum(id) FROM strict.r.zeros")).isEqualTo("6");

        table.alter(new SchemaEdit.Widen("f", ColumnType.parse("double")));
        assertThat(trino.one(join)).isEqualTo("3");
    }

    /** The catalog is secured, and Trino may read only one namespace, whose name has a capital. Its workers are frozen to make the query last. */
    @Test
    void aLongQueryTakesAPinAndThenNeedsNoCatalog(@TempDir Path dir) throws IOException {
        try (BriefCatalog brief = new BriefCatalog(dir)) {
            brief.create("R.slow");
            BriefCatalog.Login reader = brief.loginWith(new Grant("trino", Privilege.READ, new Scope("R")));
            trino.query("""
                    CREATE CATALOG brief USING fedcat
                    WITH ("fedcat.url" = '%s', "fedcat.ca-file" = '%s', "fedcat.credential-file" = '%s')""".formatted(reader.url(), reader.authorityFile(), reader.credentialFile()));
            assertThatThrownBy(() -> trino.one("SELECT * FROM brief.other.secret"))
                    .hasMessageContaining("forbidden");
            assertThat(trino.one("SHOW TABLES FROM brief.r")).isEqualTo("slow");

            List<Process> workers = trino.server().workers();
            workers.forEach(worker -> Signals.freeze(worker.pid()));
            CompletableFuture<String> sum =
                    CompletableFuture.supplyAsync(() -> trino.one("SELECT sum(id) FROM brief.r.slow"));
            try {
                brief.awaitPinOf(sum, PATIENCE);
                assertThat(sum).isNotDone();
                brief.kill();
            } finally {
                workers.forEach(worker -> Signals.thaw(worker.pid()));
            }
            assertThat(sum).succeedsWithin(PATIENCE).isEqualTo("3");
            trino.query("DROP CATALOG brief");
        }
    }

    @Test
    void tablesCanBeFoundInAnyCaseButNotChanged() {
        engines.create("Listed.Crates", List.of("Id uuid", "seen timestamptz"));

        assertThat(trino.query("SHOW SCHEMAS FROM fedcat")).contains(List.of("listed"));
        assertThat(trino.one("SHOW TABLES FROM fedcat.listed")).isEqualTo("crates");
        assertThat(trino.query("SELECT column_name, data_type FROM fedcat.information_schema.columns"))
                .containsSequence(List.of("id", "uuid"), List.of("seen", "timestamp(6) with time zone"));
        assertThat(trino.query("SELECT table_name FROM system.metadata.table_comments WHERE catalog_name = 'fedcat'"))
                .contains(List.of("crates"));
        assertThat(trino.one("SELECT count(id) FROM [listed.crates]")).isEqualTo("0");
        assertThatThrownBy(() -> trino.one("SELECT * FROM [listed.other]")).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> trino.one("SELECT * FROM [listed.crates] FOR TIMESTAMP AS OF DATE '2020-01-01'"))
                .hasMessageContaining("expected FOR VERSION AS OF");
        assertThatThrownBy(() -> trino.one("SELECT * FROM [listed.crates] FOR VERSION AS OF 999999999"))
                .hasMessageContaining("future_version");
        assertThatThrownBy(() -> trino.one("DROP TABLE [listed.crates]")).hasMessageContaining("does not support");
    }

    private static byte[] bytes(Random random, int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
