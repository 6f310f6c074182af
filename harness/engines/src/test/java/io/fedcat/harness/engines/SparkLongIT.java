package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What only Spark's catalog has to get right. */
@ExtendWith(Engines.Shared.class)
@Timeout(300)
class SparkLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Engines engines;
    private final SparkEngine spark;

    SparkLongIT(Engines engines) {
        this.engines = engines;
        this.spark = engines.spark();
    }

    @Test
    void aTableCanBeDescribedInFull() {
        engines.create("s.described", List.of("id long", "port string"));

        assertThat(spark.query("DESCRIBE EXTENDED [s.described]"))
                .extracting(row -> row.get(0))
                .startsWith("id", "port");
    }

    /** One file is gone. The other has three row groups, and a flipped bit in the last one's noise. */
    @Test
    void onlyTheNeededFilesRowGroupsAndColumnsAreReadAndTheyAreChecked() throws IOException {
        LiveTable table = engines.create(
                "s.pushed",
                List.of(
                        "file int",
                        "noise long",
                        "n long",
                        "day date",
                        "seen timestamptz",
                        "price decimal(20,2)",
                        "label string"));
        long[] noise = new Random(1).longs(300_000).toArray();
        table.ingest(IntStream.range(0, noise.length)
                .mapToObj(n -> Map.of(
                        "file",
                        0,
                        "noise",
                        noise[n],
                        "n",
                        n,
                        "day",
                        LocalDate.ofEpochDay(n),
                        "seen",
                        Instant.ofEpochSecond(n),
                        "price",
                        n - 150_000,
                        "label",
                        "%06d".formatted(n)))
                .toList());
        table.moveAll(LOG, FILES);
        flipABitOf(noise[noise.length - 7], table.files().get(0));
        table.ingest(List.of(Map.of("file", 1)));
        table.moveAll(LOG, FILES);
        Files.delete(table.files().get(1));

        assertThat(inTasksOf(500_000, "SELECT count(DISTINCT n) || ' of ' || count(*) FROM [s.pushed] WHERE file = 0"))
                .as("with the file cut into several tasks")
                .isEqualTo("300000 of 300000");
        assertThatThrownBy(() -> spark.one("SELECT count(*) FROM [s.pushed]")).hasMessageContaining("found none");
        assertThatThrownBy(() -> spark.one("SELECT max(noise) FROM [s.pushed] WHERE file = 0"))
                .hasMessageContaining("found it damaged");
        // Each ends with the first row of the second group.
        for (String filter : List.of(
                "n <= 122880",
                "day <= date_from_unix_date(122880)",
                "seen <= timestamp_seconds(122880)",
                "price <= -27120",
                "label <= '122880'")) {
            assertThat(spark.one("SELECT count(noise) FROM [s.pushed] WHERE file = 0 AND " + filter))
                    .as(filter)
                    .isEqualTo("122881");
        }
    }

    @Test
    void aPlanThatWasMadeOrCachedEarlierIsReadAtTheQuerysOwnCut() {
        LiveTable table = engines.create("s.viewed", List.of("id long"));
        table.ingest(List.of(Map.of("id", 1)));
        spark.query("SET spark.sql.legacy.storeAnalyzedPlanForView = true");
        spark.query("CREATE TEMPORARY VIEW earlier AS SELECT * FROM [s.viewed]");
        spark.query("CACHE TABLE [s.viewed]");
        long version = table.cut().version();
        table.ingest(List.of(Map.of("id", 2)));

        assertThat(spark.one("SELECT count(*) FROM earlier JOIN [s.viewed] USING (id)"))
                .isEqualTo("2");
        assertThat(spark.one("SELECT id FROM [s.viewed] EXCEPT SELECT id FROM [s.viewed] VERSION AS OF " + version))
                .isEqualTo("2");
        await("the query's pin to be released")
                .atMost(PATIENCE)
                .until(() -> engines.client().pins().join().pins().isEmpty());
    }

    /** The catalog is secured, and Spark may only read. */
    @Test
    void aLongQueryTakesAPinAndThenNeedsNoCatalog(@TempDir Path dir) throws IOException {
        try (BriefCatalog brief = new BriefCatalog(dir)) {
            brief.create("s.slow");
            BriefCatalog.Login reader = brief.loginWith(new Grant("spark", Privilege.READ, Scope.ALL));
            spark.query("SET spark.sql.catalog.brief = io.fedcat.engines.spark.FedcatCatalog");
            spark.query("SET spark.sql.catalog.brief.url = " + reader.url());
            spark.query("SET `spark.sql.catalog.brief.credential-file` = " + reader.credentialFile());
            spark.query("SET `spark.sql.catalog.brief.ca-file` = " + reader.authorityFile());
            Path gate = dir.resolve("gate");
            // The scan waits for the subquery, which waits for the gate.
            CompletableFuture<String> sum = CompletableFuture.supplyAsync(() -> spark.one("""
                    SELECT sum(id) FROM brief.s.slow WHERE id > (
                        SELECT TRANSFORM(id) USING 'until test -e %s; do sleep 0.1; done; cat' AS (least long)
                        FROM range(1))""".formatted(gate)));

            try {
                brief.awaitPinOf(sum, PATIENCE);
                brief.kill();
            } finally {
                Files.createFile(gate);
            }
            assertThat(sum).succeedsWithin(PATIENCE).isEqualTo("3");
        }
    }

    /** Spark reports the end of toLocalIterator before any row is read. */
    @Test
    void aQueryThatIsReadThroughAnIteratorTakesAPin(@TempDir Path dir) throws IOException {
        try (BriefCatalog brief = new BriefCatalog(dir)) {
            brief.create("s.slow");
            BriefCatalog.Login reader = brief.loginWith(new Grant("spark", Privilege.READ, Scope.ALL));
            spark.query("SET spark.sql.catalog.lazy = io.fedcat.engines.spark.FedcatCatalog");
            spark.query("SET spark.sql.catalog.lazy.url = " + reader.url());
            spark.query("SET `spark.sql.catalog.lazy.credential-file` = " + reader.credentialFile());
            spark.query("SET `spark.sql.catalog.lazy.ca-file` = " + reader.authorityFile());
            Path gate = dir.resolve("gate");
            CompletableFuture<String> id = CompletableFuture.supplyAsync(() -> spark.one(
                    "ITERATE SELECT TRANSFORM(id) USING 'until test -e %s; do sleep 0.1; done; cat' AS (id long) FROM lazy.s.slow WHERE id = 1"
                            .formatted(gate)));

            try {
                brief.awaitPinOf(id, PATIENCE);
            } finally {
                Files.createFile(gate);
            }
            assertThat(id).succeedsWithin(PATIENCE).isEqualTo("1");
        }
    }

    @Test
    void aRenamedColumnKeepsItsTypeWhenAnotherTakesItsName() {
        LiveTable table =
                engines.create("s.renamed", List.of("id long", "price decimal(12,2)", "weight int", "port string"));
        table.ingest(List.of(Map.of("id", 1, "price", new BigDecimal("12.34"), "weight", 7, "port", "Busan")));
        table.moveAll(LOG, FILES);
        table.alter(
                new SchemaEdit.Rename("price", "old_price"), new SchemaEdit.Add("price", ColumnType.decimal(14, 4)));
        table.alter(
                new SchemaEdit.Rename("weight", "spare"),
                new SchemaEdit.Rename("port", "weight"),
                new SchemaEdit.Rename("spare", "port"));

        assertThat(spark.query("SELECT old_price, price, port, weight FROM [s.renamed]"))
                .containsExactly(Arrays.asList("12.34", null, "7", "Busan"));
    }

    @Test
    void aCachedTableIsReadUnderItsPresentSchema() {
        LiveTable table = engines.create("s.cached", List.of("id long", "price long"));
        table.ingest(List.of(Map.of("id", 1, "price", 20)));
        spark.query("CACHE TABLE [s.cached]");
        table.alter(new SchemaEdit.Rename("price", "old_price"), new SchemaEdit.Add("price", ColumnType.parse("long")));

        assertThat(spark.query("SELECT * FROM [s.cached]")).containsExactly(Arrays.asList("1", "20", null));
    }

    @Test
    void bothWorkersScan() {
        LiveTable table = engines.create("s.shared", List.of("id long"));
        table.ingest(IntStream.range(0, 100).mapToObj(id -> Map.of("id", id)).toList());

        String directory = "java_method('java.lang.System', 'getProperty', 'user.dir')";
        assertThat(inTasksOf(
                        1, "SELECT count(DISTINCT here) FROM (SELECT %s AS here FROM [s.shared])".formatted(directory)))
                .isEqualTo("2");
    }

    @Test
    void tablesCanBeFoundButNotChanged() {
        engines.create("shown.parcels", List.of("id uuid", "weight decimal(9,2)"));

        assertThat(spark.query("SHOW NAMESPACES IN fedcat")).contains(List.of("shown"));
        assertThat(spark.query("SHOW TABLES IN fedcat.shown")).containsExactly(List.of("shown", "parcels", "false"));
        assertThat(spark.query("DESCRIBE [shown.parcels]"))
                .map(row -> row.get(0) + " " + row.get(1))
                .containsExactly("id string", "weight decimal(9,2)");
        assertThat(spark.one("SELECT count(*) FROM [shown.parcels]")).isEqualTo("0");
        assertThatThrownBy(() -> spark.one("SELECT * FROM [shown.other]"))
                .hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
        assertThatThrownBy(() -> spark.one("DROP TABLE [shown.parcels]")).hasMessageContaining("can only read");
    }

    /** Random numbers do not compress, so they lie in a file as they are. */
    private static void flipABitOf(long value, Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        byte[] stored = ByteBuffer.allocate(Long.BYTES)
                .putLong(Long.reverseBytes(value))
                .array();
        bytes[new String(bytes, ISO_8859_1).indexOf(new String(stored, ISO_8859_1))] ^= 1;
        Files.write(file, bytes);
    }

    private String inTasksOf(long bytes, String sql) {
        spark.query("SET spark.sql.files.maxPartitionBytes = " + bytes);
        try {
            return spark.one(sql);
        } finally {
            spark.query("RESET spark.sql.files.maxPartitionBytes");
        }
    }
}
