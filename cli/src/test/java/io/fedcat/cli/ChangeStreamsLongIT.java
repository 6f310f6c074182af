package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.Artifacts;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.Values;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Keyed tables on a real Kafka, which get their changes from Debezium on PostgreSQL, or from a producer with transactions. */
@Tag(LocalCluster.REAL_NODES)
@SuppressWarnings("NullAway.Init") // JUnit fills the field.
class ChangeStreamsLongIT extends OnOneNode {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int KEYS = 400;

    /** They do not compress, so PostgreSQL stores them apart, and leaves them out of the updates that keep them. */
    private static final String NEW_ROW =
            "'new', 1.25, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100)),"
                    + " (SELECT array_agg((random() * 2e9)::int) FROM generate_series(1, 600))";

    private static KafkaBroker kafka;

    @BeforeAll
    static void startKafka() {
        kafka = new KafkaBroker(dir.resolve("kafka"));
        kafka.start();
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void theTableBecomesEqualToPostgresqlsThoughDebeziumThePoolAndKafkaAreKilled() throws IOException, SQLException {
        String definition = Files.readString(Path.of("..", "examples", "orders.yaml"))
                .replace("shop/orders/log", kafka.createTopic("shop.public.orders", 3, Map.of("retention.ms", "-1")))
                .replace("lanes: 1", "lanes: 3")
                .replace("10s", "1s");
        run(
                        "table create --store-dir",
                        dir.resolve("stores"),
                        "-f",
                        Files.writeString(dir.resolve("orders.yaml"), definition))
                .text();
        run("schema add-column shop.orders note string").text();
        run("schema add-column shop.orders marks list<int>").text();
        try (PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
                Stores stores = new Stores();
                Connection db = startForDebezium(postgres)) {
            execute(
                    db,
                    "CREATE TABLE orders (id bigint PRIMARY KEY, status text, total numeric(12,2), note text, marks int[])");
            execute(db, "INSERT INTO orders SELECT i, %s FROM generate_series(0, %s, 2) i".formatted(NEW_ROW, KEYS));
            ProcessBuilder connect = connect(postgres);
            Process debezium = start(connect);
            FedcatProcess pool = new FedcatProcess(cluster, "workers --claim-ttl 3s", "-XX:TieredStopAtLevel=1");
            try {
                Random random = new Random(1);
                for (String victim : List.of("debezium", "pool", "kafka", "debezium", "nobody")) {
                    changeUntilPublished(db, random, stores);
                    if (victim.equals("debezium")) {
                        Exits.kill(debezium);
                        debezium = start(connect);
                    } else if (victim.equals("pool")) {
                        pool.close();
                        pool = new FedcatProcess(cluster, "workers --claim-ttl 3s", "-XX:TieredStopAtLevel=1");
                    } else if (victim.equals("kafka")) {
                        kafka.kill();
                        kafka.start();
                    }
                }
                execute(db, "INSERT INTO orders VALUES (-1, %s)".formatted(NEW_ROW));
                Map<String, String> expected = rowsOf(db);
                await().atMost(PATIENCE)
                        .pollInterval(Duration.ofSeconds(1))
                        .untilAsserted(() -> assertThat(differingKeys(rowsOf(stores, "shop.orders"), expected))
                                .isEmpty());
                await().atMost(PATIENCE)
                        .until(() ->
                                table("shop.orders").source("files").files().snapshot() != null);
            } finally {
                Exits.kill(debezium);
                pool.close();
            }
        }
        assertThat(table("shop.orders").edits().written())
                .as("completed placeholders")
                .isPositive();
        run("verify shop.orders").text();
    }

    @Test
    void tombstonesDeleteByTheirKeyUnlessTheirTransactionIsAborted() throws IOException {
        run("table create -f", Files.writeString(dir.resolve("stock.yaml"), """
                table: shop.stock
                upsert: {}
                columns: [{name: id, type: long, key: true}, {name: left, type: int}]
                sources: [{name: log, kind: log, lanes: 1, location: "%s"}, {name: files, kind: files, location: "%s"}]
                """.formatted(
                                kafka.createTopic("stock", 1, Map.of("retention.ms", "-1")), dir.resolve("stock"))))
                .text();
        Map<String, Object> config = Map.of(
                "bootstrap.servers", kafka.address(), "transactional.id", "stock", "transaction.timeout.ms", 600_000);
        try (Stores stores = new Stores();
                Producer<String, String> producer =
                        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            IntStream.range(0, 12)
                    .forEach(i -> send(producer, "" + i % 6, "{\"id\": %s, \"left\": %s}".formatted(i % 6, i)));
            producer.commitTransaction();
            producer.beginTransaction();
            send(producer, "0", null);
            send(producer, "1", "{\"id\": 1, \"left\": -1}");
            producer.flush();
            producer.abortTransaction();
            producer.beginTransaction();
            List.of("2", "{\"id\": 3}", "{\"schema\": {}, \"payload\": {\"id\": 4}}", "99")
                    .forEach(key -> send(producer, key, null));
            send(producer, "6", "{\"id\": 6, \"left\": 0}");
            producer.commitTransaction();

            await().atMost(PATIENCE).until(() -> {
                run("publisher shop.stock --once").text();
                return rowsOf(stores, "shop.stock").containsKey("6");
            });
            run("mover shop.stock --from log --to files --leave 0s --every 0s --once")
                    .text();
            assertThat(rowsOf(stores, "shop.stock").values()).containsExactly("0 6", "1 7", "5 11", "6 0");
        }
        run("verify shop.stock").text();
    }

    @Test
    void aProposedDefinitionFollowsAChangeStreamWithABadRecord() throws IOException {
        String topic = kafka.createTopic("parcels", 2, Map.of("retention.ms", "-1"));
        run("table create shop.parcels --from-topic", topic).assertFailed(ExitCode.FAILED, "found none");
        String change = """
                {"op": "%s", "before": {"id": %d}, "after": %s, "source": {"lsn": %d}}""";
        try (Producer<String, String> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()), new StringSerializer(), new StringSerializer())) {
            List<String> values = List.of(
                    change.formatted("u", 1, "{\"id\": 1, \"it's: #1\": \"new\"}", 20),
                    change.formatted("c", 2, "{\"id\": 2}", 30),
                    change.formatted("u", 1, "{\"id\": 1, \"it's: #1\": \"old\"}", 10),
                    change.formatted("d", 2, "null", 40),
                    "torn");
            for (int i = 0; i < values.size(); i++) {
                var unused =
                        producer.send(new ProducerRecord<>("parcels", "{\"id\": " + (1 + i % 2) + "}", values.get(i)));
            }
        }

        String definition = run("table create shop.parcels --from-topic", topic).out();
        run(
                        "table create --store-dir",
                        dir.resolve("stores"),
                        "-f",
                        Files.writeString(dir.resolve("parcels.yaml"), definition))
                .text();
        run("publisher shop.parcels --once").text();

        try (Stores stores = new Stores()) {
            assertThat(rowsOf(stores, "shop.parcels").values()).containsExactly("1 new");
        }
        assertThat(run("bad-records shop.parcels").text()).contains("torn");
    }

    private static void send(Producer<String, String> producer, String key, @Nullable String value) {
        var unused = producer.send(new ProducerRecord<>("stock", key, value));
    }

    /** Runs transactions, of which some roll back, until the table has taken in many changes. Each cut on the way must have each key once. */
    private static void changeUntilPublished(Connection db, Random random, Stores stores) {
        long goal = published() + 500;
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(100)).until(() -> {
            StringBuilder sql = new StringBuilder("BEGIN;");
            for (int i = 0; i < 12; i++) {
                String statement = switch (random.nextInt(6)) {
                    case 0 -> "DELETE FROM orders WHERE id = %1$s;";
                    case 1, 2 ->
                        "INSERT INTO orders VALUES (%1$s, %3$s) ON CONFLICT (id) DO UPDATE SET note = excluded.note;";
                    case 3 ->
                        "UPDATE orders SET (id, status, total, note, marks) = (%2$s, %3$s) WHERE id = %1$s AND %2$s NOT IN (SELECT id FROM orders);";
                    default ->
                        "UPDATE orders SET status = 'step %2$s', total = total - 0.75 WHERE id BETWEEN %1$s AND %1$s + 2;";
                };
                sql.append(
                        statement.formatted(random.nextInt(1 + random.nextInt(KEYS)), random.nextInt(KEYS), NEW_ROW));
            }
            execute(db, sql + (random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT"));
            if (random.nextInt(10) == 0) {
                rowsOf(stores, "shop.orders");
            }
            // Without saved offsets Debezium would take a new snapshot, and never send the deletes before that.
            return published() >= goal
                    && Files.exists(offsets())
                    && Files.readString(offsets(), StandardCharsets.ISO_8859_1).contains("lsn_commit");
        });
    }

    private static Path offsets() {
        return dir.resolve("connect").resolve("offsets");
    }

    private static Stream<String> differingKeys(Map<String, String> one, Map<String, String> other) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .filter(key -> !Objects.equals(one.get(key), other.get(key)));
    }

    private static long published() {
        return LongStream.of(table("shop.orders").source("log").lanes().end().toArray())
                .sum();
    }

    private static Map<String, String> rowsOf(Stores stores, String name) {
        Table table = table(name);
        List<Column> columns = table.schema().columns().stream()
                .filter(column -> !column.name().equals("lsn"))
                .toList();
        Map<String, String> rows = new TreeMap<>();
        for (Row row : TableScan.of(table).select(columns).rows(stores).toList()) {
            String text = row.values().stream()
                    .map(value -> value == null ? "null" : Values.text(value))
                    .collect(Collectors.joining(" "));
            assertThat(rows.put(String.valueOf(row.get(0)), text))
                    .as("another row with the key %s", row.get(0))
                    .isNull();
        }
        return rows;
    }

    private static Map<String, String> rowsOf(Connection db) throws SQLException {
        Map<String, String> rows = new TreeMap<>();
        try (Statement statement = db.createStatement();
                ResultSet found = statement.executeQuery(
                        "SELECT id, concat_ws(' ', id, status, total, note, to_json(marks)) FROM orders")) {
            while (found.next()) {
                rows.put(found.getString(1), found.getString(2));
            }
        }
        return rows;
    }

    private static Connection startForDebezium(PostgresServer postgres) throws SQLException {
        Properties login = new Properties();
        login.putAll(postgres.settings());
        String url = "jdbc:" + postgres.location() + "/postgres";
        postgres.start();
        try (Connection db = DriverManager.getConnection(url, login)) {
            execute(db, "ALTER SYSTEM SET wal_level = logical");
        }
        postgres.kill();
        postgres.start();
        return DriverManager.getConnection(url, login);
    }

    private static void execute(Connection db, String sql) throws SQLException {
        try (Statement statement = db.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The converters are Connect's usual ones, which send a schema with each record. After a kill it repeats what followed its last offsets. */
    private static ProcessBuilder connect(PostgresServer postgres) throws IOException {
        Path home = Files.createDirectories(dir.resolve("connect"));
        Path worker = Files.writeString(home.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:0
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                offset.storage.file.filename=%s
                offset.flush.interval.ms=10000
                plugin.discovery=service_load
                """.formatted(kafka.address(), offsets()));
        URI address = URI.create(postgres.location());
        Path connector = Files.writeString(home.resolve("orders.properties"), """
                name=orders
                connector.class=io.debezium.connector.postgresql.PostgresConnector
                plugin.name=pgoutput
                topic.prefix=shop
                database.hostname=%s
                database.port=%s
                database.dbname=postgres
                database.user=%s
                database.password=%s
                """.formatted(
                        address.getHost(),
                        address.getPort(),
                        postgres.settings().get("user"),
                        postgres.settings().get("password")));
        return new ProcessBuilder(
                        Jvm.JAVA.toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-cp",
                        Artifacts.classPath(ChangeStreamsLongIT.class, "debezium", home),
                        "org.apache.kafka.connect.cli.ConnectStandalone",
                        worker.toString(),
                        connector.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        home.resolve("connect.log").toFile()));
    }

    private static Process start(ProcessBuilder command) throws IOException {
        Process process = command.start();
        cluster.own(process.toHandle());
        return process;
    }

    private static Table table(String name) {
        return client.cut(TableName.parse(name)).join().table();
    }
}
