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
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    /** Later levels index such a key by its digest. */
    @Test
    void aKeyThatPostgresCannotIndexStopsItsLaneAlone(@TempDir Path dir) {
        PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
        TableName name = TableName.parse("test.keys");
        try (StoreServers servers = StoreServers.of(postgres);
                LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .level(FormatLevel.OLDEST)
                        .start();
                FedcatClient client =
                        FedcatClient.connect(cluster.clientOptions().withTimeout(PATIENCE))) {
            servers.start();
            CreateTable creation = new CreateTable(
                    name,
                    List.of(new ColumnSpec("id", ColumnType.parse("string"), true)),
                    List.of(
                            SourceSpec.log("log", dir.resolve("log").toString(), 2),
                            SourceSpec.rows("rows", postgres.location() + "/postgres", 1)));
            client.submit(Commit.of("test", creation)).join().orThrow();
            Supplier<Table> table = () -> client.cut(name).join().table();
            String tooLong = Stream.generate(() -> UUID.randomUUID().toString())
                    .limit(150)
                    .collect(Collectors.joining());

            try (Stores stores = new Stores(StoreSettings.read(servers.writeSettings(dir)))) {
                LogStore log = stores.log(table.get(), table.get().source("log"));
                log.append(0, withKeys("a", "b", "c"));
                log.append(1, withKeys("d", "e", tooLong, "f"));
                WorkerContext context = WorkerContext.of(client, stores, name, "test");
                Mover mover = new Mover(
                        context, Route.of("log", "rows").every(Duration.ZERO).lanesPerHandOff(2));
                try (Publisher publisher = new Publisher(context, "log", Publisher.DEFAULT_EVERY)) {
                    await().atMost(PATIENCE).until(() -> {
                        publisher.drain();
                        mover.drain();
                        return table.get().source("log").lanes().start().equals(LaneVector.of(3, 2));
                    });
                }

                assertThat(mover.obstacle()).get().asString().contains("position 2 of lane 1", "too large");
                assertThat(table.get().source("rows").lanes().end()).isEqualTo(LaneVector.of(5));
            }
        }
    }

    private static List<byte[]> withKeys(String... keys) {
        return Stream.of(keys).map(key -> Json.write(Map.of("id", key))).toList();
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
