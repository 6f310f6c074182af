package io.fedcat.harness.engines.differential;

import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.engines.Engine;
import io.fedcat.harness.engines.HostSettings;
import io.fedcat.harness.engines.SparkEngine;
import io.fedcat.harness.engines.StockSpark;
import io.fedcat.harness.engines.TrinoEngine;
import io.fedcat.harness.engines.TrinoThroughFront;
import io.fedcat.local.Directories;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.codec.Json;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/** The catalog, the stores' servers and the engines that all scenarios share. */
final class Deployment implements AutoCloseable {
    /** The collector can free only what is older than this. */
    private static final Duration RETENTION = Duration.ofSeconds(15);

    /** Each is legal, and changes what a session reads or how its statements are understood. */
    private static final List<String> POSTGRES_SETTINGS = List.of(
            "extra_float_digits = 0",
            "DateStyle = 'German, DMY'",
            "TimeZone = 'Pacific/Chatham'",
            "bytea_output = escape",
            "default_transaction_isolation = serializable",
            "standard_conforming_strings = off",
            "transform_null_equals = on",
            "array_nulls = off",
            "search_path = ''",
            "enable_indexscan = off");

    private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

    private final Path dir;
    private final LocalCluster catalog;
    private final FedcatClient client;
    private final KafkaCluster kafka;
    private final PostgresServer postgres;
    private final S3Server s3;
    private final StandIns standIns = new StandIns();
    private final Map<Dialect, Engine> engines = new ConcurrentSkipListMap<>();

    private final List<Process> services = new CopyOnWriteArrayList<>();

    private volatile String frontUrl = "";
    private volatile String sqlServer = "";
    private volatile Optional<Engine> throughFront = Optional.empty();

    Deployment() throws IOException {
        dir = Files.createTempDirectory("fedcat-differential-");
        catalog = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .heap("256m")
                .retention(RETENTION)
                .start();
        client = catalog.connect();
        kafka = new KafkaCluster(dir.resolve("kafka"), Map.of());
        postgres = new PostgresServer(dir.resolve("postgres"));
        s3 = new S3Server(dir.resolve("s3"));
    }

    /** Starts only S3, the front and stock Spark. */
    void startForPlannedScans() throws Exception {
        FedcatCommand.Running front = startFront();
        s3.start();
        frontUrl = "http://" + addressOf(front);
        Engine spark = new StockSpark(catalog, frontUrl, s3.settings(), dir.resolve("spark"));
        engines.put(Dialect.SPARK, spark);
        spark.query("SET TIME ZONE 'America/New_York'");
    }

    String frontUrl() {
        return frontUrl;
    }

    private FedcatCommand.Running startFront() throws IOException {
        FedcatCommand.install(dir.resolve("fedcat"));
        Map<String, String> schemas = Map.of(
                "schema.registry.url",
                standIns.url(),
                "schema.registry.renamed.fields",
                "none",
                "avro.schema.directory",
                Files.createDirectories(avroSchemas()).toString());
        Files.write(
                storeSettings(),
                Json.write(Map.of(
                        "kafka://" + kafka.addresses(),
                        schemas,
                        postgres.location(),
                        postgres.settings(),
                        s3.location(),
                        s3.settings())));

        FedcatCommand.Running front = fedcat(HostSettings.NO_LOCALE).start("iceberg-rest", "--port=0");
        services.add(front.process());
        return front;
    }

    void start() throws Exception {
        FedcatCommand.Running front = startFront();
        ExecutorService threads = Executors.newCachedThreadPool();
        List<Callable<Object>> starts = new ArrayList<>(List.of(
                Executors.callable(kafka::start),
                Executors.callable(postgres::start),
                Executors.callable(s3::start),
                this::startSpark,
                this::startSqlServer));
        if (TrinoEngine.isAvailable()) {
            starts.add(() -> startTrino(front));
        }
        for (Future<Object> start : threads.invokeAll(starts)) {
            start.get();
        }
        threads.shutdown();
        frontUrl = "http://" + addressOf(front);
        configurePostgres();
    }

    FedcatClient client() {
        return client;
    }

    KafkaCluster kafka() {
        return kafka;
    }

    PostgresServer postgres() {
        return postgres;
    }

    S3Server s3() {
        return s3;
    }

    /** Spark and, if this machine can run it, Trino. */
    Map<Dialect, Engine> engines() {
        return engines;
    }

    /** Trino's own Iceberg connector, if this machine can run Trino. */
    Optional<Engine> throughFront() {
        return throughFront;
    }

    /** A new client of the SQL server. Close it. */
    Engine connectJdbc(Setup setup) {
        try {
            return new JdbcClient(catalog, sqlServer, setup.host(), dir.resolve("jdbc-" + setup + ".log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Close it. */
    PythonReaders startPython(Setup setup) {
        Map<String, String> settings = new HashMap<>(s3.settings());
        settings.put("s3.region", settings.get("client.region"));
        settings.put("uri", frontUrl);
        try {
            return new PythonReaders(catalog, settings, setup.host(), dir.resolve("python-" + setup + ".log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    StandIns standIns() {
        return standIns;
    }

    Stores openStores() {
        return new Stores(StoreSettings.read(storeSettings()));
    }

    FedcatCommand fedcat(HostSettings host) {
        return new FedcatCommand(dir.resolve("fedcat"), catalog, storeSettings(), host);
    }

    Path avroSchemas() {
        return dir.resolve("avro");
    }

    /** A directory for the local stores of one table. */
    Path homeOf(String table) {
        return dir.resolve("tables").resolve(table);
    }

    @Override
    public void close() {
        engines.values().forEach(Engine::close);
        services.forEach(Exits::kill);
        client.close();
        catalog.close();
        kafka.close();
        postgres.close();
        s3.close();
        standIns.close();
        Directories.delete(dir);
    }

    private Object startSpark() throws IOException {
        Engine spark = new SparkEngine(catalog, storeSettings(), dir.resolve("spark"));
        engines.put(Dialect.SPARK, spark);
        return spark.query("SET TIME ZONE 'America/New_York'");
    }

    private Object startTrino(FedcatCommand.Running front) throws IOException {
        TrinoThroughFront.installConnector(dir.resolve("trino"));
        TrinoEngine trino = new TrinoEngine(catalog, storeSettings(), dir.resolve("trino"));
        engines.put(Dialect.TRINO, trino);
        String url = "http://" + addressOf(front);
        throughFront = Optional.of(new TrinoThroughFront(trino, url, s3.settings()));
        return trino;
    }

    private Object startSqlServer() throws IOException {
        FedcatCommand.Running started = fedcat(HostSettings.TURKISH_ON_LORD_HOWE)
                .start("sql-server", "--listen=127.0.0.1:0", "--query-threads=2");
        services.add(started.process());
        sqlServer = addressOf(started);
        return sqlServer;
    }

    private static String addressOf(FedcatCommand.Running service) {
        String announced = await("a service's address")
                .atMost(Duration.ofMinutes(2))
                .until(() -> Files.readString(service.output()), output -> output.endsWith("\n"));
        return ADDRESS.matcher(announced).results().findFirst().orElseThrow().group();
    }

    private Path storeSettings() {
        return dir.resolve("stores.json");
    }

    private void configurePostgres() throws SQLException {
        Properties login = new Properties();
        login.putAll(postgres.settings());
        try (Connection connection = DriverManager.getConnection("jdbc:" + postgres.location() + "/postgres", login);
                Statement statement = connection.createStatement()) {
            for (String setting : POSTGRES_SETTINGS) {
                statement.execute("ALTER DATABASE postgres SET " + setting);
            }
        }
    }
}
