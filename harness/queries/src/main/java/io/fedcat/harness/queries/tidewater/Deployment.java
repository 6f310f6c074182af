package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.MinioServer;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServer;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.TableName;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Tidewater's table on Kafka, PostgreSQL and S3, with a catalog of three nodes, its pools, a front and a SQL server. */
final class Deployment {
    static final TableName TABLE = TableName.parse("tidewater.shipment_events");
    static final String TOPIC = "events";
    static final String LOG = "log";
    static final String ROWS = "rows";
    static final String POOL = "pool";
    static final String FRONT = "front";
    static final String SQL = "sql";

    /** The options that say what runs. */
    static final class Options {
        @Option(names = "--fedcat", paramLabel = "FILE", description = "The bin/fedcat of the build to measure.")
        Path launcher = Product.ownLauncher();

        @Option(
                names = "--minio",
                paramLabel = "FILE",
                description = "Serve S3 with this MinIO program. Otherwise Maven fetches S3Proxy, which is slower.")
        @Nullable
        Path minio;

        @Option(
                names = "--s3-delays",
                negatable = true,
                fallbackValue = "true",
                description = "Add 30 ms to each read from S3 and 70 ms to each write, and count them.")
        boolean s3Delays = true;

        @Option(
                names = "--s3-tail",
                description = "Draw those delays from a lognormal, whose p99 is five times its median.")
        boolean s3Tail;

        @Option(names = "--pools", paramLabel = "N", description = "How many processes of 'fedcat workers'.")
        int pools = 1;

        @Option(
                names = "--fronts",
                paramLabel = "N",
                description = "How many fronts share the calls, as behind a load balancer.")
        int fronts = 1;

        @Option(
                names = "--sql-servers",
                paramLabel = "N",
                description = "How many SQL servers the client knows. It uses the first that answers.")
        int sqlServers = 1;

        @Option(
                names = "--pool-cores",
                paramLabel = "LIST",
                split = ":",
                description = "Each pool's own cores, for taskset, as in 0-1:2-3. Keep the benchmark itself off them.")
        List<String> poolCores = new ArrayList<>();

        @Option(
                names = "--jvm-options",
                paramLabel = "TEXT",
                description = "For the pools, the front and the SQL server. NAME stands for each one's name.")
        String jvmOptions = "-Xmx2g";

        @Option(
                names = "--leave",
                paramLabel = "SECONDS",
                description = "How long events stay in the log. Rows stay four times as long in the row store.")
        int leaveSeconds = 10;

        @Option(names = "--retention", paramLabel = "SECONDS", description = "How long a cut stays pinned.")
        int retentionSeconds = 30;

        @Option(names = "--logs", paramLabel = "DIR", description = "Keep the services' logs there.")
        @Nullable
        Path logs;

        SlowS3.Delays delays() {
            return SlowS3.Delays.of(s3Delays, s3Tail);
        }

        Duration stayInRowStore() {
            return Duration.ofSeconds(4L * leaveSeconds);
        }
    }

    final KafkaBroker kafka;
    final Product product;
    final Optional<SlowS3> slowS3;
    final Path storeSettings;
    final String catalogUrls;
    final List<Port> frontPorts;

    /** Reads the bucket without delays. */
    final S3FileIO bucket;

    private final PostgresServer postgres;
    final StoreServer s3;
    private final List<Port> sqlPorts;

    /**
     * It makes the table. Call {@link #start} next.
     *
     * @param needsProxy whether S3 is to be reached through {@link #slowS3} even without delays
     */
    Deployment(Testbed testbed, Vertx vertx, Options options, Traffic traffic, boolean needsProxy) throws IOException {
        Path dir = testbed.dir();
        frontPorts = Stream.generate(Port::reserveAny).limit(options.fronts).toList();
        frontPorts.forEach(port -> testbed.onClose(port::close));
        sqlPorts = Stream.generate(Port::reserveAny).limit(options.sqlServers).toList();
        sqlPorts.forEach(port -> testbed.onClose(port::close));
        kafka = new KafkaBroker(
                dir.resolve("kafka"),
                Map.of("log.retention.check.interval.ms", "5000", "socket.receive.buffer.bytes", "-1"));
        postgres = new PostgresServer(dir.resolve("postgres"));
        s3 = options.minio == null
                ? new S3Server(dir.resolve("s3"))
                : new MinioServer(dir.resolve("s3"), options.minio);
        servers().forEach(StoreServer::sizeForLoad);
        testbed.say("starting Kafka, PostgreSQL and " + s3);
        testbed.start(kafka, postgres, s3);
        S3FileIO files = new S3FileIO();
        files.initialize(s3.settings());
        testbed.onClose(files::close);
        bucket = files;
        slowS3 = Optional.of(s3)
                .filter(any -> options.s3Delays || needsProxy)
                .map(any -> new SlowS3(vertx, URI.create("http://" + s3.address())));
        storeSettings = writeStoreSettings(dir, traffic);

        testbed.say("starting fedcat");
        product = new Product(
                options.launcher, dir, options.logs == null ? dir.resolve("logs") : options.logs, storeSettings);
        testbed.onClose(product::close);
        catalogUrls = product.startCatalog(Duration.ofSeconds(options.retentionSeconds));
        createTable(dir, options, traffic);
    }

    List<URI> sqlUrls() {
        return sqlPorts.stream()
                .map(port -> URI.create("grpc://" + Port.HOST + ":" + port.number()))
                .toList();
    }

    String s3Name() {
        return s3.toString();
    }

    /** Every process but the load's, by name. */
    Map<String, ProcessHandle> processes() {
        Map<String, ProcessHandle> all = new TreeMap<>(product.processes());
        servers().forEach(server -> server.process().ifPresent(process -> all.put(server.toString(), process)));
        return all;
    }

    private List<StoreServer> servers() {
        return List.of(kafka, postgres, s3);
    }

    private Path writeStoreSettings(Path dir, Traffic traffic) throws IOException {
        Path schemas = Files.createDirectories(dir.resolve("schemas"));
        Files.writeString(
                schemas.resolve("event.avsc"),
                RecordEncoder.avroSchema(Event.columns(traffic.extraColumns)).toString());
        Map<String, String> ofBucket =
                slowS3.map(proxy -> proxy.inFrontOf(s3.settings())).orElseGet(s3::settings);
        return Files.write(
                Files.createTempFile(dir, "stores-", ".json"),
                Json.write(Map.of(
                        kafka.location(), Map.of("avro.schema.directory", schemas.toString()),
                        postgres.location(), postgres.settings(),
                        s3.location(), ofBucket)));
    }

    private void createTable(Path dir, Options options, Traffic traffic) throws IOException {
        String topic = kafka.createTopic(
                TOPIC, Timetable.PARTITIONS, Map.of("segment.bytes", "8388608", "file.delete.delay.ms", "1000"));
        StringBuilder definition = new StringBuilder("table: " + TABLE + "\ncolumns:\n");
        for (Event.Column column : Event.columns(traffic.extraColumns)) {
            definition.append("  - {name: %s, type: %s, key: %s}\n"
                    .formatted(column.name(), column.type(), column.name().equals("event_id")));
        }
        definition.append("""
                sources:
                  - {name: log, kind: log, lanes: %s, location: "%s?trim=true",%s move: {to: %s, leave: %ss, every: 30s}}
                  - {name: rows, kind: rows, lanes: 16, location: "%s/postgres", move: {to: files, leave: %ss, every: 30s}}
                  - {name: files, kind: files, location: "%s/events"}
                """.formatted(
                        Timetable.PARTITIONS,
                        topic,
                        traffic.badPercent > 0 ? " bad_records: set_aside," : "",
                        traffic.route,
                        options.leaveSeconds,
                        postgres.location(),
                        options.stayInRowStore().toSeconds(),
                        s3.location()));
        product.run(
                "table",
                "create",
                "-f",
                Files.writeString(dir.resolve("table.yaml"), definition).toString());
    }

    /** Gives S3 its delays, and starts the services. */
    void start(Options options) throws IOException {
        slowS3.ifPresent(proxy -> proxy.delay(options.delays()));
        for (int pool = 1; pool <= options.pools; pool++) {
            List<String> pinned = pool > options.poolCores.size()
                    ? List.of()
                    : List.of("taskset", "-c", options.poolCores.get(pool - 1));
            product.startService(pinned, POOL + pool, options.jvmOptions, "workers", "--name", POOL + pool);
        }
        for (int front = 1; front <= options.fronts; front++) {
            String port = Integer.toString(frontPorts.get(front - 1).number());
            product.startService(FRONT + front, options.jvmOptions, "iceberg-rest", "--port", port);
        }
        for (int server = 0; server < options.sqlServers; server++) {
            product.startService(
                    server == 0 ? SQL : SQL + (server + 1),
                    options.jvmOptions,
                    "sql-server",
                    "--listen",
                    sqlUrls().get(server).getAuthority());
        }
        if (!Patience.until(
                Patience.LONG,
                () -> Stream.concat(frontPorts.stream(), sqlPorts.stream()).allMatch(Port::isListenedOn))) {
            throw new IOException("expected the front and the SQL server to start. Keep their logs with --logs");
        }
    }
}
