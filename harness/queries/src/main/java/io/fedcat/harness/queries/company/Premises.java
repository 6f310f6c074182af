package io.fedcat.harness.queries.company;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.local.stores.MinioServer;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServer;
import io.fedcat.model.codec.Json;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.kafka.clients.admin.Admin;

/** The servers of a company: Kafka, a schema registry, S3 and PostgreSQL, and fedcat's catalog, pools, front and SQL server. */
final class Premises {
    static final String POOL = "pool";
    static final String FRONT = "front";
    static final String SQL = "sql";

    private static final Pattern SCHEMA = Pattern.compile("/schemas/ids/([1-9][0-9]{0,8})");
    private static final int UNKNOWN_TO_THE_REGISTRY = 40403;
    private static final int ADMIN_TIMEOUT_MS = 300_000;

    final KafkaCluster kafka;
    final Admin admin;
    final StoreServer s3;
    final SlowS3 slowS3;
    final Optional<PostgresServer> postgres;
    final Product product;
    final FedcatClient catalog;
    final Port frontPort = Port.reserveAny();
    final Port sqlPort = Port.reserveAny();

    /** Reaches the bucket without delays, and uncounted. */
    final S3FileIO bucket = new S3FileIO();

    private final CompanyBenchmark options;
    private final Workload workload;

    Premises(Testbed testbed, CompanyBenchmark options, Workload workload, List<Topic> topics) throws IOException {
        this.options = options;
        this.workload = workload;
        Path dir = testbed.dir();
        testbed.onClose(frontPort::close);
        testbed.onClose(sqlPort::close);
        kafka = new KafkaCluster(dir.resolve("kafka"), workload.brokers, brokerSettings(workload));
        testbed.onClose(kafka::close);
        s3 = options.minio == null
                ? new S3Server(dir.resolve("s3"))
                : new MinioServer(dir.resolve("s3"), options.minio);
        postgres = topics.stream()
                .filter(topic -> topic.hasRowStore)
                .findAny()
                .map(any -> new PostgresServer(dir.resolve("postgres")));
        servers().forEach(StoreServer::sizeForLoad);
        testbed.say("starting " + servers());
        testbed.start(servers().toArray(StoreServer[]::new));
        admin = Admin.create(Map.of(
                "bootstrap.servers",
                kafka.addresses(),
                "default.api.timeout.ms",
                ADMIN_TIMEOUT_MS,
                "request.timeout.ms",
                ADMIN_TIMEOUT_MS));
        testbed.onClose(() -> admin.close(Duration.ZERO));
        bucket.initialize(s3.settings());
        testbed.onClose(bucket::close);
        slowS3 = new SlowS3(testbed.eventLoop(), URI.create("http://" + s3.address()));
        slowS3.delay(workload.delays());

        testbed.say("starting the catalog");
        Map<String, Map<String, String>> settings = new HashMap<>();
        settings.put(
                kafkaLocation(),
                Map.of(
                        "schema.registry.url",
                        startRegistry(testbed.eventLoop(), topics),
                        "schema.registry.renamed.fields",
                        "none",
                        "avro.schema.directory",
                        "none"));
        settings.put(s3.location(), slowS3.inFrontOf(s3.settings()));
        postgres.ifPresent(server -> settings.put(server.location(), server.settings()));
        Path settingsFile = Files.write(Files.createTempFile(dir, "stores-", ".json"), Json.write(settings));
        product = new Product(
                options.launcher, dir, options.logs == null ? dir.resolve("logs") : options.logs, settingsFile);
        testbed.onClose(product::close);
        catalog = FedcatClient.connect(product.startCatalog(
                Duration.ofSeconds(workload.retentionSeconds),
                "--nodes",
                Integer.toString(workload.nodes),
                "--heap",
                workload.nodeHeap));
        testbed.onClose(catalog::close);
    }

    String kafkaLocation() {
        return "kafka://" + kafka.addresses();
    }

    URI sqlUrl() {
        return URI.create("grpc://" + Port.HOST + ":" + sqlPort.number());
    }

    void startReaders() throws IOException {
        product.startService(FRONT, options.jvmOptions, "iceberg-rest", "--port", Integer.toString(frontPort.number()));
        product.startService(SQL, options.jvmOptions, "sql-server", "--listen", sqlUrl().getAuthority());
        if (!Patience.until(Patience.LONG, () -> frontPort.isListenedOn() && sqlPort.isListenedOn())) {
            throw new IOException("expected the front and the SQL server to start. Keep their logs with --logs");
        }
    }

    void startPools() throws IOException {
        for (int pool = 1; pool <= workload.pools; pool++) {
            product.startService(POOL + pool, options.jvmOptions, "workers", "--name", POOL + pool);
        }
    }

    /** Every process but the load's, by name. */
    Map<String, ProcessHandle> processes() {
        Map<String, ProcessHandle> all = new TreeMap<>(product.processes());
        servers()
                .forEach(server -> server.process()
                        .ifPresent(process -> all.put(server.toString().replace(" ", ""), process)));
        return all;
    }

    boolean storesAreUp() {
        return servers().stream()
                .allMatch(server ->
                        server.process().filter(ProcessHandle::isAlive).isPresent());
    }

    private List<StoreServer> servers() {
        List<StoreServer> all = new ArrayList<>(kafka.brokers());
        all.add(s3);
        postgres.ifPresent(all::add);
        return all;
    }

    /** The topics that fedcat adds get up to three replicas, as in a real cluster. */
    private static Map<String, String> brokerSettings(Workload workload) {
        String replicas = Integer.toString(Math.min(3, workload.brokers));
        return Map.of(
                "default.replication.factor", replicas,
                "offsets.topic.replication.factor", replicas,
                "transaction.state.log.replication.factor", replicas,
                "transaction.state.log.min.isr", "1",
                "min.insync.replicas", "1",
                "log.index.size.max.bytes", "65536",
                // A broker that is making thousands of logs must not pass for dead.
                "broker.session.timeout.ms", "18000");
    }

    private static String startRegistry(Vertx vertx, List<Topic> topics) {
        int port = vertx.createHttpServer()
                .requestHandler(request -> answer(request, topics))
                .listen(0, Port.HOST)
                .await()
                .actualPort();
        return "http://" + Port.HOST + ":" + port;
    }

    private static void answer(HttpServerRequest request, List<Topic> topics) {
        Matcher path = SCHEMA.matcher(request.path());
        int id = path.matches() ? Integer.parseInt(path.group(1)) : Integer.MAX_VALUE;
        Object reply = id <= topics.size()
                ? Records.schemaOf(topics.get(id - 1))
                : Map.of("error_code", UNKNOWN_TO_THE_REGISTRY);
        request.response().setStatusCode(id <= topics.size() ? 200 : 404).end(Buffer.buffer(Json.write(reply)));
    }
}
