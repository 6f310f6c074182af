package io.fedcat.cli.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.FedcatProcess;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pool whose tables share one Kafka broker, one PostgreSQL database and one bucket. {@code -Dtables} sets their number. */
class PoolOnRealStoresLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int TABLES = Integer.getInteger("tables", 6);

    @Test
    void aDatabaseThatIsDownIsReportedAndLosesNoRow(@TempDir Path dir) throws IOException {
        KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"));
        PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
        S3Server s3 = new S3Server(dir.resolve("s3"));
        BiFunction<String, SourceKind, String> locations = (table, kind) -> switch (kind) {
            case LOG -> kafka.createTopic(table, Fleet.LANES, Map.of());
            case ROWS -> postgres.location() + "/postgres";
            case FILES -> s3.location() + "/" + table;
        };
        try (StoreServers servers = StoreServers.of(kafka, postgres, s3);
                LocalCluster cluster =
                        LocalCluster.in(dir.resolve("cluster")).nodes(1).start();
                FedcatClient client =
                        FedcatClient.connect(cluster.clientOptions().withTimeout(PATIENCE))) {
            servers.start();
            Path settings = servers.writeSettings(dir);
            try (Fleet fleet = new Fleet(
                            client,
                            new Stores(StoreSettings.read(settings)),
                            locations,
                            TABLES,
                            TimeSpan.ZERO,
                            TimeSpan.parse("2s"),
                            true);
                    FedcatProcess unused = new FedcatProcess(
                            cluster, "workers", "-Dfedcat.stores.file=" + settings, "-XX:ActiveProcessorCount=4")) {
                fleet.startProducing(10, 1000);
                awaitAll(client, table -> rowsIn(table, "files") > 0);

                postgres.kill();
                awaitAll(client, table -> table.status() == TableHealth.Status.FAILING);
                postgres.start();

                fleet.stopProducing();
                awaitAll(
                        client,
                        table -> table.status() == TableHealth.Status.HEALTHY && fleet.isAllInFiles(table.name()));
                assertThat(fleet.tables().stream()
                                .map(fleet::now)
                                .mapToLong(fleet::check)
                                .sum())
                        .isEqualTo(fleet.events());
                await().atMost(PATIENCE)
                        .until(() -> health(client)
                                        .mapToLong(table -> rowsIn(table, "files"))
                                        .sum()
                                == fleet.events());
            }
        }
    }

    private static void awaitAll(FedcatClient client, Predicate<TableHealth> condition) {
        await().atMost(PATIENCE).untilAsserted(() -> assertThat(health(client)).allMatch(condition));
    }

    private static Stream<TableHealth> health(FedcatClient client) {
        return client.health("fleet", null, TABLES).join().tables().stream();
    }

    private static long rowsIn(TableHealth table, String source) {
        return table.sources().stream()
                .filter(each -> each.name().equals(source))
                .mapToLong(each -> Objects.requireNonNullElse(each.rows(), 0L))
                .sum();
    }
}
