package io.fedcat.harness.queries.tidewater;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.PeerCatalog;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.live.Trino;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.MinioServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServer;
import io.vertx.core.json.JsonArray;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Feeds a keyed table through Kafka, and times how soon an engine shows an upsert, and how long it scans. */
@Command(
        name = "upserts",
        description = "Time how soon SQL shows the upserts of a keyed table, also after its pool is killed.",
        showDefaultValues = true)
public final class UpsertsBenchmark extends Benchmark {
    private static final String POOL = "pool";
    private static final String FLINK = "flink";
    private static final String FRONT = "front";

    @Option(names = "--fedcat", paramLabel = "FILE", description = "The bin/fedcat of the build to measure.")
    Path launcher = new Deployment.Options().launcher;

    @Option(names = "--keys", paramLabel = "N", description = "How many the table has.")
    int keys = 30_000_000;

    @Option(names = "--upserts", paramLabel = "N", description = "Upserts a second.")
    int rate = 100_000;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long they run first.")
    int warmUpSeconds = 20;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    int seconds = 60;

    @Option(
            names = "--jvm-options",
            paramLabel = "TEXT",
            description = "For the pool and the SQL server. NAME stands for each one's name.")
    String jvmOptions = "-Xmx4g";

    @Option(names = "--logs", paramLabel = "DIR", description = "Keep the services' logs there.")
    @Nullable
    Path logs;

    @Option(
            names = "--trino",
            paramLabel = "JDK",
            description =
                    "Ask stock Trino through the Iceberg REST front, in place of the SQL server. It needs a JDK 25. The files are then on S3, and the pool is not killed.")
    @Nullable
    Path trinoJdk;

    @Option(
            names = "--flink",
            description =
                    "With --trino: have Flink upsert the same topic into an Iceberg table, and only scan the two tables in turn.")
    boolean withFlink;

    @Option(
            names = "--minio",
            paramLabel = "FILE",
            description =
                    "With --trino: serve S3 with this MinIO program. Otherwise Maven fetches S3Proxy, which is slower.")
    @Nullable
    Path minio;

    private final List<Figure> figures = new ArrayList<>();
    private final List<Amount> amounts = new ArrayList<>();
    private final List<UpsertReader> readers = new ArrayList<>();

    private record Stage(Testbed testbed, KafkaBroker kafka, StoreServer s3, Product product, UpsertFeed feed) {}

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        Path jdk = trinoJdk;
        if (jdk == null && (withFlink || minio != null)) {
            throw new IOException("expected --flink and --minio only with --trino");
        }
        Path dir = testbed.dir();
        KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"));
        StoreServer s3 = minio == null ? new S3Server(dir.resolve("s3")) : new MinioServer(dir.resolve("s3"), minio);
        StoreServer[] servers = jdk == null ? new StoreServer[] {kafka} : new StoreServer[] {kafka, s3};
        Stream.of(servers).forEach(StoreServer::sizeForLoad);
        testbed.start(servers);
        Product product =
                deploy(testbed, kafka, jdk == null ? dir.resolve("files").toString() : s3.location() + "/orders");
        try (UpsertFeed feed = new UpsertFeed(kafka, keys)) {
            Stage stage = new Stage(testbed, kafka, s3, product, feed);
            if (jdk == null) {
                askSqlServer(stage);
            } else if (withFlink) {
                compareWithFlink(stage, jdk);
            } else {
                askTrino(stage, jdk);
            }
        }
        return new Report(
                "%s skewed upserts a second into %s keys, through Kafka into %s."
                        .formatted(rate, keys, jdk == null ? "local files" : s3 + ", read by stock Trino"),
                figures,
                amounts,
                Map.of(),
                readers.stream().mapToLong(UpsertReader::checked).sum(),
                readers.stream().flatMap(reader -> reader.wrong().stream()).toList());
    }

    private Product deploy(Testbed testbed, KafkaBroker kafka, String files) throws IOException {
        Path dir = testbed.dir();
        Product product =
                new Product(launcher, dir, logs == null ? dir.resolve("logs") : logs, testbed.writeStoreSettings());
        testbed.onClose(product::close);
        product.startCatalog(Duration.ofSeconds(60));
        Path definition = Files.writeString(dir.resolve("table.yaml"), """
                table: shop.orders
                upsert: {order_by: [seq]}
                columns: [{name: id, type: long, key: true}, {name: seq, type: long}, {name: status, type: string}, {name: cents, type: long}]
                sources:
                  - {name: log, kind: log, lanes: %s, location: "%s", move: {to: files, leave: 10s, every: 30s}}
                  - {name: files, kind: files, location: "%s"}
                """.formatted(
                        UpsertLane.COUNT, kafka.createTopic(UpsertFeed.TOPIC, UpsertLane.COUNT, Map.of()), files));
        product.run("table", "create", "--no-check", "-f", definition.toString());
        product.startService(POOL, jvmOptions, "workers", "--name", POOL);
        return product;
    }

    private void askSqlServer(Stage stage) throws IOException {
        Port port = reservePort(stage);
        String address = Port.HOST + ":" + port.number();
        stage.product.startService("sql", jvmOptions, "sql-server", "--listen", address);
        await("the SQL server to start", stage.product.process("sql"), port::isListenedOn);
        try (SqlServerClient sql = new SqlServerClient(URI.create("grpc://" + address), Credentials.NONE)) {
            UpsertReader reader = reader(stage, query -> rowsOf(sql, query));
            load(stage, reader);
            timeUpserts(stage, reader, 1000);
            Duration firstScan = reader.scan();

            stage.testbed.say("killing the pool");
            long killed = System.nanoTime();
            stage.product.process(POOL).destroyForcibly();
            stage.product.process(POOL).onExit().join();
            stage.product.restart(POOL);
            reader.chase(stage.feed.nextAcknowledged());
            // That upsert is from the outage. This one comes after the backlog.
            reader.chase(stage.feed.nextAcknowledged());
            double secondsTaken = Crew.since(killed).toMillis() / 1e3;
            amounts.add(new Amount("From the kill until it has caught up", secondsTaken, "s", null).atMost(60));
            figures.add(Figure.of("A scan of all rows", List.of(firstScan, reader.scan(), reader.scan())));
        }
    }

    private void askTrino(Stage stage, Path jdk) throws IOException {
        Trino trino = startTrino(stage, jdk, Map.of());
        UpsertReader reader = reader(stage, query -> rowsOf(trino, FRONT, query));
        load(stage, reader);
        timeUpserts(stage, reader, 2000);
        figures.add(Figure.of(
                "A scan of all rows", Stream.generate(reader::scan).limit(5).toList()));
    }

    /** Flink's table starts as a clean copy of the keys, so that only the upserts' own deletes slow its scans. */
    private void compareWithFlink(Stage stage, Path jdk) throws IOException, InterruptedException {
        FlinkUpserts flink =
                new FlinkUpserts(new PeerCatalog(stage.testbed.dir().resolve(FLINK), stage.s3), stage.kafka);
        List<String> command = flink.install(stage.feed.keysPerLane());
        Trino trino = startTrino(stage, jdk, Map.of(FLINK, flink.catalog().trinoProperties()));
        UpsertReader ours = reader(stage, query -> rowsOf(trino, FRONT, query));
        UpsertReader theirs = reader(stage, query -> rowsOf(trino, FLINK, query));
        load(stage, ours);
        stage.testbed.say("copying the keys into Flink's table");
        stage.product.startPeer(FLINK, command);
        ProcessHandle job = stage.product.process(FLINK);
        await("Flink to create its table", job, () -> flink.records().isPresent());
        trino.query(FLINK, "INSERT INTO shop.orders SELECT * FROM %s.shop.orders".formatted(FRONT));
        long loaded = flink.records().orElseThrow();

        stage.feed.start(rate);
        stage.testbed.say("warming up");
        scanInTurn(ours, theirs, warmUpSeconds / 2, "to warm up");
        figures.add(scanInTurn(ours, theirs, warmUpSeconds / 2, "before its first commit")
                .get(1));
        if (flink.records().orElseThrow() > loaded) {
            figures.clear();
        }
        await("Flink to commit upserts", job, () -> flink.records().orElseThrow() > loaded);
        List<Figure> scans = metered(stage, () -> scanInTurn(ours, theirs, seconds, "under the upserts"));
        boolean met = 2 * scans.get(0).medianMs() <= scans.get(1).medianMs();
        figures.add(scans.get(0).withTarget("half of Flink's median", met));
        figures.add(scans.get(1));
        long upserts = flink.records().orElseThrow() - loaded;
        amounts.add(new Amount("Upserts in Flink's table at the end", upserts / 1e6, "million", null));
    }

    private static List<Figure> scanInTurn(UpsertReader ours, UpsertReader theirs, int forSeconds, String when) {
        List<Duration> ofOurs = new ArrayList<>();
        List<Duration> ofTheirs = new ArrayList<>();
        long began = System.nanoTime();
        do {
            ofOurs.add(ours.scan());
            ofTheirs.add(theirs.scan());
        } while (Crew.since(began).toSeconds() < forSeconds);
        return List.of(
                Figure.of("A scan through the front " + when, ofOurs),
                Figure.of("A scan of Flink's table " + when, ofTheirs));
    }

    private Trino startTrino(Stage stage, Path jdk, Map<String, String> otherCatalogs) throws IOException {
        stage.testbed.say("starting the front and Trino");
        Port front = reservePort(stage);
        stage.product.startService(FRONT, jvmOptions, "iceberg-rest", "--port", Integer.toString(front.number()));
        Path home = stage.testbed.dir().resolve("trino");
        Trino trino = new Trino(home, reservePort(stage).number());
        Map<String, String> catalogs = new HashMap<>(otherCatalogs);
        catalogs.put(
                FRONT,
                "iceberg.catalog.type=rest\niceberg.rest-catalog.uri=http://%s:%s\n"
                        .formatted(Port.HOST, front.number()));
        for (Map.Entry<String, String> catalog : catalogs.entrySet()) {
            trino.addCatalog(catalog.getKey(), catalog.getValue(), stage.s3.settings());
        }
        String directories = "plugin.dir=%1$s/plugin\ncatalog.config-dir=%1$s/etc/catalog\n".formatted(home);
        stage.product.startPeer("trino", trino.install(jdk, "-Xmx12g", directories));
        await("the front to start", stage.product.process(FRONT), front::isListenedOn);
        await("Trino to start", stage.product.process("trino"), trino::answers);
        return trino;
    }

    private static void load(Stage stage, UpsertReader reader) {
        stage.testbed.say("loading the keys");
        reader.awaitEachKey();
    }

    private void timeUpserts(Stage stage, UpsertReader reader, int targetMs) {
        stage.feed.start(rate);
        stage.testbed.say("warming up");
        reader.chaseFor(warmUpSeconds);
        Figure fresh = Figure.of(
                "From an acknowledgement to an answer with the upsert", metered(stage, () -> reader.chaseFor(seconds)));
        figures.add(fresh.withTarget("a p99 of %s ms".formatted(targetMs), fresh.p99Ms() <= targetMs));
        figures.add(Figure.of("A query for one key", reader.lookups()));
    }

    private <T> T metered(Stage stage, Supplier<T> work) {
        stage.testbed.say("measuring");
        Meter meter = new Meter(stage.product::processes);
        Map<String, Meter.Use> before = meter.read();
        long began = System.nanoTime();
        T result = work.get();
        double elapsed = Crew.since(began).toMillis() / 1e3;
        meter.read()
                .forEach((name, use) -> amounts.add(new Amount(
                        "Used by " + name,
                        (use.cpuSeconds() - requireNonNull(before.get(name)).cpuSeconds()) / elapsed,
                        "cores",
                        null)));
        return result;
    }

    private UpsertReader reader(Stage stage, UpsertReader.Engine engine) {
        UpsertReader reader = new UpsertReader(stage.feed, engine);
        readers.add(reader);
        return reader;
    }

    private static Port reservePort(Stage stage) {
        Port port = Port.reserveAny();
        stage.testbed.onClose(port::close);
        return port;
    }

    private static void await(String what, ProcessHandle process, BooleanSupplier condition) throws IOException {
        for (long began = System.nanoTime(); !condition.getAsBoolean(); ) {
            if (!process.isAlive() || Crew.since(began).compareTo(UpsertFeed.GIVE_UP) > 0) {
                throw new IOException("expected %s. Keep its log with --logs".formatted(what));
            }
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
        }
    }

    private static List<List<?>> rowsOf(Trino trino, String catalog, String query)
            throws IOException, InterruptedException {
        return trino.query(catalog, query).stream()
                .<List<?>>map(JsonArray::getList)
                .toList();
    }

    private static List<List<?>> rowsOf(SqlServerClient sql, String query) {
        List<List<?>> rows = new ArrayList<>();
        try (RemoteResult result = sql.query(query, null)) {
            for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                rows.add(row);
            }
        }
        return rows;
    }
}
