package io.fedcat.harness.queries.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.client.Blocking;
import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.harness.queries.rig.SideBySide;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.local.Keyring;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.MinioServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServer;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka, S3 and a secured fedcat, with the firm's tables, keys and grants. */
final class Office {
    static final String SQL = "sql";

    private static final String LOG = "log";
    private static final String FILES = "files";
    private static final int ANALYSTS_IN_A_REQUEST = 8;

    final Product product;
    final SlowS3 slowS3;
    final Keyring keyring;
    final List<URI> sqlUrls = new ArrayList<>();

    private final Testbed testbed;
    private final AnalystsBenchmark options;
    private final Firm firm;
    private final KafkaBroker kafka;
    private final StoreServer s3;
    private final FedcatClient catalog;
    private final Producer<byte[], byte[]> producer;

    Office(Testbed testbed, AnalystsBenchmark options, Firm firm) throws IOException {
        this.testbed = testbed;
        this.options = options;
        this.firm = firm;
        Path dir = testbed.dir();
        kafka = new KafkaBroker(dir.resolve("kafka"));
        s3 = options.minio == null
                ? new S3Server(dir.resolve("s3"))
                : new MinioServer(dir.resolve("s3"), options.minio);
        kafka.sizeForLoad();
        s3.sizeForLoad();
        testbed.say("starting Kafka and " + s3);
        testbed.start(kafka, s3);
        slowS3 = new SlowS3(testbed.eventLoop(), URI.create("http://" + s3.address()));
        Path settings = Files.write(
                Files.createTempFile(Files.createDirectory(dir.resolve("settings")), "stores-", ".json"),
                Json.write(Map.of(s3.location(), slowS3.inFrontOf(s3.settings()))));
        product =
                new Product(options.launcher, dir, options.logs == null ? dir.resolve("logs") : options.logs, settings);
        testbed.onClose(product::close);
        testbed.say("starting the catalog");
        String urls = product.startCatalog(Duration.ofMinutes(10), "--secured");
        keyring = new Keyring(dir.resolve("catalog").resolve("security"));
        catalog = FedcatClient.connect(
                ClientOptions.parse(urls).withTimeout(Patience.LONG).withCredentials(keyring.credentials()));
        testbed.onClose(catalog::close);
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address(), "linger.ms", 5, "batch.size", 256 << 10),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        testbed.onClose(() -> producer.close(Duration.ZERO));
    }

    /** Returns once the tables have their first rows, and the servers listen. */
    void open() throws IOException, InterruptedException {
        testbed.say("making the tables and the keys");
        SideBySide.each(firm.tables(), 8, this::create);
        addKeys();
        start(
                List.of(),
                "pool",
                "workers",
                "--credential-file",
                keyring.operatorSecret().toString());
        firm.tables().forEach(table -> sendUpTo(table, table.firstRows));
        boolean moved = Patience.until(
                Patience.LONG,
                () -> firm.tables().stream()
                        .allMatch(table -> lanesOf(table).start().get(0) >= table.sent));
        if (!moved) {
            throw new IOException("expected the pool to move the first rows to files. Keep its log with --logs");
        }
        firm.tables().forEach(this::notePublished);
        slowS3.delay(SlowS3.Delays.of(true, options.s3Tail));
        testbed.say("starting the SQL servers");
        for (String cores : options.serverCores.isEmpty() ? List.of("") : options.serverCores) {
            startServer(cores.isEmpty() ? List.of() : List.of("taskset", "-c", cores));
        }
    }

    /** Only one thread at a time may call it for a table. */
    void sendUpTo(EventTable table, long rows) {
        int error = options.plantsAnError && table.number == 0 ? 1 : 0;
        for (long id = table.sent; id < rows; id++) {
            table.sent = id + 1;
            String event = "{\"id\":" + id + ",\"status\":\"" + EventTable.statusOf(id) + "\",\"amount\":"
                    + (table.amountOf(id) + error) + "}";
            var unused = producer.send(new ProducerRecord<>(table.topic(), event.getBytes(UTF_8)));
        }
    }

    void notePublished(EventTable table) {
        table.published = lanesOf(table).end().get(0);
    }

    /** Every process but the load's, by name. */
    Map<String, ProcessHandle> processes() {
        Map<String, ProcessHandle> all = new TreeMap<>(product.processes());
        Stream.of(kafka, s3)
                .forEach(server -> server.process().ifPresent(process -> all.put(server.toString(), process)));
        return all;
    }

    /** Those of the first server. */
    List<ProcessHandle> runners() {
        return product.process(SQL + 1).children().toList();
    }

    private LaneBounds lanesOf(EventTable table) {
        return Blocking.await(catalog.cut(table.name)).table().source(LOG).lanes();
    }

    private void create(EventTable table) {
        MovePolicy move = new MovePolicy(FILES, TimeSpan.parse("5s"), TimeSpan.parse("20s"));
        Blocking.await(catalog.submit(Commit.of(
                        "bench-queries",
                        new CreateTable(
                                table.name,
                                List.of(
                                        new ColumnSpec("id", ColumnType.parse("long"), true),
                                        new ColumnSpec("status", ColumnType.parse("string"), false),
                                        new ColumnSpec("amount", ColumnType.parse("long"), false)),
                                List.of(
                                        SourceSpec.log(LOG, kafka.createTopic(table.topic(), 1, Map.of()), 1)
                                                .moving(move),
                                        SourceSpec.files(FILES, s3.location() + "/" + table.topic()))))))
                .orThrow();
    }

    private void addKeys() throws InterruptedException {
        List<Firm.Analyst> all = firm.everybody();
        int atOnce = Math.max(1, Math.min(ANALYSTS_IN_A_REQUEST, Limits.CHANGES_PER_COMMIT / (options.namespaces + 2)));
        SideBySide.each(
                IntStream.iterate(0, from -> from < all.size(), from -> from + atOnce)
                        .mapToObj(from -> all.subList(from, Math.min(all.size(), from + atOnce)))
                        .toList(),
                8,
                some -> Blocking.await(catalog.submit(accessOf(some))).orThrow());
    }

    private static ChangeAccess accessOf(List<Firm.Analyst> some) {
        return new ChangeAccess(
                some.stream()
                        .map(each -> each.secret().keyFor(each.principal()))
                        .toList(),
                List.of(),
                some.stream()
                        .flatMap(each -> each.scopes().stream()
                                .map(scope -> new Grant(each.principal(), Privilege.READ, new Scope(scope))))
                        .toList(),
                List.of());
    }

    private void startServer(List<String> wrapper) throws IOException {
        Port port = Port.reserveAny();
        testbed.onClose(port::close);
        String name = SQL + (sqlUrls.size() + 1);
        SecurityConfig tls = keyring.certify(SQL, Member.parse(name + "@" + Port.HOST + ":1:2"));
        String address = Port.HOST + ":" + port.number();
        start(
                wrapper,
                name,
                "sql-server",
                "--listen",
                address,
                "--certificate",
                tls.certificate(),
                "--private-key",
                tls.privateKey());
        if (!Patience.until(Patience.LONG, port::isListenedOn)) {
            throw new IOException("expected the SQL server to start. Keep its log with --logs");
        }
        sqlUrls.add(URI.create("grpc+tls://" + address));
    }

    private void start(List<String> wrapper, String name, String... arguments) throws IOException {
        Stream<String> common = Stream.of(
                "--ca-file",
                keyring.authority().toString(),
                "--locations",
                kafka.location(),
                "--locations",
                s3.location());
        product.startService(
                wrapper,
                name,
                options.jvmOptions,
                Stream.concat(Stream.of(arguments), common).toArray(String[]::new));
    }
}
