package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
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

    /** One file is gone, and the other has a flipped bit in its noise, which is most of its bytes. */
    @Test
    void onlyTheNeededFilesAndColumnsAreReadAndTheyAreChecked() throws IOException {
        LiveTable table = engines.create("s.pushed", List.of("id long", "noise long", "batch int"));
        Random random = new Random(1);
        for (int batch = 0; batch < 2; batch++) {
            int number = batch;
            table.ingest(LongStream.range(0, batch == 0 ? 300_000 : 10)
                    .mapToObj(id -> Map.of("id", id, "noise", random.nextLong(), "batch", number))
                    .toList());
            table.moveAll(LOG, FILES);
        }
        Path large = table.files().get(0);
        Files.delete(table.files().get(1));
        byte[] bytes = Files.readAllBytes(large);
        bytes[bytes.length * 2 / 3] ^= 1;
        Files.write(large, bytes);

        spark.query("SET spark.sql.files.maxPartitionBytes = 500000");
        assertThat(one("SELECT count(DISTINCT id) || ' of ' || count(*) FROM [s.pushed] WHERE batch = 0"))
                .as("with the file cut into several tasks")
                .isEqualTo("300000 of 300000");
        spark.query("RESET spark.sql.files.maxPartitionBytes");
        assertThatThrownBy(() -> one("SELECT max(noise) FROM [s.pushed] WHERE batch = 0"))
                .hasMessageContaining("found it damaged");
        assertThatThrownBy(() -> one("SELECT count(*) FROM [s.pushed]")).hasMessageContaining("found none");
        assertThat(List.of("worker1", "worker2"))
                .allMatch(worker -> spark.log(worker).contains("launch executor"));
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

        assertThat(one("SELECT count(*) FROM earlier JOIN [s.viewed] USING (id)"))
                .isEqualTo("2");
        assertThat(one("SELECT id FROM [s.viewed] EXCEPT SELECT id FROM [s.viewed] VERSION AS OF " + version))
                .isEqualTo("2");
        await("the query's pin to be released")
                .atMost(PATIENCE)
                .until(() -> engines.client().pins().join().pins().isEmpty());
    }

    @Test
    void aLongQueryTakesAPinAndThenNeedsNoCatalog(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .retention(Duration.ofSeconds(6))
                        .start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            LiveTable table = new LiveTable(client, stores, dir, "s.slow", List.of("id long"));
            table.ingest(List.of(Map.of("id", 1)));
            table.moveAll(LOG, FILES);
            table.ingest(List.of(Map.of("id", 2)));
            spark.query("SET spark.sql.catalog.brief = io.fedcat.engines.spark.FedcatCatalog");
            spark.query("SET spark.sql.catalog.brief.url = " + cluster.catalogUrl());
            Path gate = dir.resolve("gate");
            // The scan waits for the subquery, which waits for the gate.
            CompletableFuture<String> sum = CompletableFuture.supplyAsync(() -> one("""
                    SELECT sum(id) FROM brief.s.slow WHERE id > (
                        SELECT TRANSFORM(id) USING 'until test -e %s; do sleep 0.1; done; cat' AS (least long)
                        FROM range(1))""".formatted(gate)));

            try {
                await("a named pin")
                        .atMost(PATIENCE)
                        .until(() ->
                                sum.isDone() || !client.pins().join().pins().isEmpty());
                cluster.node(0).kill();
            } finally {
                Files.createFile(gate);
            }
            assertThat(sum).succeedsWithin(PATIENCE).isEqualTo("3");
        }
    }

    @Test
    void tablesCanBeFoundButNotChanged() {
        engines.create("shown.parcels", List.of("id uuid", "weight decimal(9,2)"));

        assertThat(spark.query("SHOW NAMESPACES IN fedcat")).contains(List.of("shown"));
        assertThat(spark.query("SHOW TABLES IN fedcat.shown")).containsExactly(List.of("shown", "parcels", "false"));
        assertThat(spark.query("DESCRIBE [shown.parcels]"))
                .map(row -> row.get(0) + " " + row.get(1))
                .containsExactly("id string", "weight decimal(9,2)");
        assertThat(one("SELECT count(*) FROM [shown.parcels]")).isEqualTo("0");
        assertThatThrownBy(() -> one("SELECT * FROM [shown.other]")).hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
        assertThatThrownBy(() -> one("DROP TABLE [shown.parcels]")).hasMessageContaining("can only read");
    }

    private String one(String sql) {
        return requireNonNull(spark.query(sql).get(0).get(0));
    }
}
