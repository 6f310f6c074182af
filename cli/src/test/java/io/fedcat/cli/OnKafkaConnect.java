package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.Jvm;
import io.fedcat.local.stores.Artifacts;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.File;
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
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** A real Kafka, and the means to run Debezium on a real PostgreSQL. */
@SuppressWarnings("NullAway.Init") // JUnit fills the field.
abstract class OnKafkaConnect extends OnOneNode {
    static final Duration PATIENCE = Duration.ofMinutes(4);

    static KafkaBroker kafka;

    @BeforeAll
    static void startKafka() {
        kafka = new KafkaBroker(dir.resolve("kafka"));
        kafka.start();
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    static Path offsets() {
        return dir.resolve("connect").resolve("offsets");
    }

    static Stream<String> differingKeys(Map<String, String> one, Map<String, String> other) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .filter(key -> !Objects.equals(one.get(key), other.get(key)));
    }

    static Map<String, String> rowsOf(Stores stores, String name) {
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

    static Map<String, String> rowsOf(Connection db, String columns) throws SQLException {
        Map<String, String> rows = new TreeMap<>();
        try (Statement statement = db.createStatement();
                ResultSet found =
                        statement.executeQuery("SELECT id, concat_ws(' ', %s) FROM orders".formatted(columns))) {
            while (found.next()) {
                rows.put(found.getString(1), found.getString(2));
            }
        }
        return rows;
    }

    static Connection startForDebezium(PostgresServer postgres) throws SQLException {
        postgres.start();
        try (Connection db = connectTo(postgres)) {
            execute(db, "ALTER SYSTEM SET wal_level = logical");
        }
        postgres.kill();
        postgres.start();
        return connectTo(postgres);
    }

    static Connection connectTo(PostgresServer postgres) throws SQLException {
        Properties login = new Properties();
        login.putAll(postgres.settings());
        return DriverManager.getConnection("jdbc:" + postgres.location() + "/postgres", login);
    }

    static void execute(Connection db, String sql) throws SQLException {
        try (Statement statement = db.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The converters are Connect's usual ones, which send a schema with each record. After a kill it repeats what followed its last offsets. */
    static ProcessBuilder connect(PostgresServer postgres, String settings, String... moreJars) throws IOException {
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
                %s
                database.hostname=%s
                database.port=%s
                database.dbname=postgres
                database.user=%s
                database.password=%s
                """.formatted(
                        settings,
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
                        Stream.concat(
                                        Stream.of(Artifacts.classPath(ChangeStreamsLongIT.class, "debezium", home)),
                                        Stream.of(moreJars))
                                .collect(Collectors.joining(File.pathSeparator)),
                        "org.apache.kafka.connect.cli.ConnectStandalone",
                        worker.toString(),
                        connector.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        home.resolve("connect.log").toFile()));
    }

    static Process start(ProcessBuilder command) throws IOException {
        Process process = command.start();
        cluster.own(process.toHandle());
        return process;
    }

    static Table table(String name) {
        return client.cut(TableName.parse(name)).join().table();
    }

    /** The guide's example, on a topic of three partitions. It does not vouch for the converter. */
    static void createOrders() throws IOException {
        String definition = Files.readString(Path.of("..", "examples", "orders.yaml"))
                .replace("shop/orders/log", kafka.createTopic("shop.public.orders", 3, Map.of("retention.ms", "-1")))
                .replace(", nulls: kept", "")
                .replace("lanes: 1", "lanes: 3")
                .replace("10s", "1s");
        run(
                        "table create --store-dir",
                        dir.resolve("stores"),
                        "-f",
                        Files.writeString(dir.resolve("orders.yaml"), definition))
                .text();
    }

    static FedcatProcess startPool() throws IOException {
        Stream<String> settings = Stream.ofNullable(System.getProperty(StoreSettings.PROPERTY))
                .map(file -> "-D%s=%s".formatted(StoreSettings.PROPERTY, file));
        return new FedcatProcess(
                cluster,
                "workers --claim-ttl 3s",
                Stream.concat(Stream.of("-XX:TieredStopAtLevel=1"), settings).toArray(String[]::new));
    }

    /** Without them Debezium would take a new snapshot, and never send the deletes before that. */
    static boolean hasSavedOffsets() throws IOException {
        return Files.exists(offsets())
                && Files.readString(offsets(), StandardCharsets.ISO_8859_1).contains("lsn_commit");
    }
}
