package io.fedcat.harness.queries.tidewater;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Feeds a keyed table through Kafka, times how soon the SQL server shows an upsert, and then kills the pool with its index. */
@Command(
        name = "upserts",
        description = "Time how soon SQL shows the upserts of a keyed table, also after its pool is killed.",
        showDefaultValues = true)
public final class UpsertsBenchmark extends Benchmark {
    private static final String TOPIC = "orders";
    private static final String POOL = "pool";
    private static final Duration GIVE_UP = Duration.ofMinutes(10);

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

    private record Acknowledged(int lane, long position, long atNanos) {}

    private final List<UpsertLane> lanes = new ArrayList<>();
    private final List<String> wrong = new ArrayList<>();
    private volatile Acknowledged newest = new Acknowledged(0, 0, 0);
    private volatile boolean feeding = true;
    private long checked;

    @Override
    protected Report run(Testbed testbed) throws IOException {
        KafkaBroker kafka = new KafkaBroker(testbed.dir().resolve("kafka"));
        kafka.sizeForLoad();
        testbed.start(kafka);
        Port port = Port.reserveAny();
        testbed.onClose(port::close);
        Product product = deploy(testbed, kafka, port);
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                kafka.address(),
                "linger.ms",
                20,
                "batch.size",
                128 << 10,
                "compression.type",
                "lz4");
        try (Producer<byte[], byte[]> producer =
                        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
                SqlServerClient sql = new SqlServerClient(
                        URI.create("grpc://" + Port.HOST + ":" + port.number()), Credentials.NONE)) {
            testbed.say("loading the keys");
            IntStream.range(0, UpsertLane.COUNT)
                    .forEach(lane -> lanes.add(new UpsertLane(lane, keys / UpsertLane.COUNT)));
            IntStream.range(0, keys / UpsertLane.COUNT).forEach(key -> sendToEachLane(producer));
            producer.flush();
            IntStream.range(0, UpsertLane.COUNT)
                    .forEach(lane ->
                            chase(sql, new Acknowledged(lane, keys / UpsertLane.COUNT - 1, System.nanoTime())));
            CompletableFuture<?> feed =
                    CompletableFuture.runAsync(() -> feed(producer), task -> new Thread(task).start());
            try {
                return measure(testbed, product, sql);
            } finally {
                feeding = false;
                feed.join();
            }
        }
    }

    private Product deploy(Testbed testbed, KafkaBroker kafka, Port sqlPort) throws IOException {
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
                        UpsertLane.COUNT, kafka.createTopic(TOPIC, UpsertLane.COUNT, Map.of()), dir.resolve("files")));
        product.run("table", "create", "-f", definition.toString());
        product.startService(POOL, jvmOptions, "workers", "--name", POOL);
        product.startService("sql", jvmOptions, "sql-server", "--listen", Port.HOST + ":" + sqlPort.number());
        if (!Patience.until(Patience.LONG, sqlPort::isListenedOn)) {
            throw new IOException("expected the SQL server to start. Keep its log with --logs");
        }
        return product;
    }

    private Report measure(Testbed testbed, Product product, SqlServerClient sql) throws IOException {
        testbed.say("warming up");
        chaseFor(sql, warmUpSeconds);
        testbed.say("measuring");
        Meter meter = new Meter(product::processes);
        Map<String, Meter.Use> before = meter.read();
        long began = System.nanoTime();
        Figure fresh = Figure.of("From an acknowledgement to an answer with the upsert", chaseFor(sql, seconds));
        double elapsed = Crew.since(began).toMillis() / 1e3;
        List<Amount> amounts = new ArrayList<>();
        meter.read()
                .forEach((name, use) -> amounts.add(new Amount(
                        "Used by " + name,
                        (use.cpuSeconds() - requireNonNull(before.get(name)).cpuSeconds()) / elapsed,
                        "cores",
                        null)));
        Duration firstScan = scan(sql);

        testbed.say("killing the pool");
        long killed = System.nanoTime();
        product.process(POOL).destroyForcibly();
        product.process(POOL).onExit().join();
        product.restart(POOL);
        chase(sql, nextAcknowledged());
        // That upsert is from the outage. This one comes after the backlog.
        chase(sql, nextAcknowledged());
        amounts.add(new Amount(
                        "From the kill until it has caught up",
                        Crew.since(killed).toMillis() / 1e3,
                        "s",
                        null)
                .atMost(60));
        return new Report(
                "%s skewed upserts a second into %s keys, through Kafka into local files.".formatted(rate, keys),
                List.of(
                        fresh.withTarget("a p99 of 1000 ms", fresh.p99Ms() <= 1000),
                        Figure.of("A scan of all rows", List.of(firstScan, scan(sql), scan(sql)))),
                amounts,
                Map.of(),
                checked,
                wrong);
    }

    private void feed(Producer<byte[], byte[]> producer) {
        long began = System.nanoTime();
        for (long sent = 0; feeding; sent += UpsertLane.COUNT) {
            while (sent * 1000 > Crew.since(began).toMillis() * rate) {
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            }
            sendToEachLane(producer);
        }
    }

    private void sendToEachLane(Producer<byte[], byte[]> producer) {
        for (int lane = 0; lane < UpsertLane.COUNT; lane++) {
            var unused = producer.send(
                    new ProducerRecord<>(TOPIC, lane, null, lanes.get(lane).nextRecord()), (saved, failure) -> {
                        if (failure == null) {
                            newest = new Acknowledged(saved.partition(), saved.offset(), System.nanoTime());
                        }
                    });
        }
    }

    private Acknowledged nextAcknowledged() {
        long began = System.nanoTime();
        if (!Patience.until(GIVE_UP, () -> newest.atNanos - began > 0)) {
            throw new IllegalStateException("expected Kafka to acknowledge records; found that it has stopped");
        }
        return newest;
    }

    /** A chase that lasts long stands for all the upserts of that time, so it counts once for each tenth of a second. */
    private List<Duration> chaseFor(SqlServerClient sql, int forSeconds) {
        List<Duration> times = new ArrayList<>();
        for (long began = System.nanoTime(); Crew.since(began).toSeconds() < forSeconds; ) {
            Duration time = chase(sql, nextAcknowledged());
            times.addAll(Collections.nCopies(1 + (int) (time.toMillis() / 100), time));
        }
        return times;
    }

    /** Asks for a record's key until the answer has that record or a later one. */
    private Duration chase(SqlServerClient sql, Acknowledged record) {
        UpsertLane lane = lanes.get(record.lane);
        long id = lane.idAt(record.position);
        boolean isNew = record.position < keys / UpsertLane.COUNT;
        boolean shown = Patience.until(GIVE_UP, () -> {
            List<long[]> rows = ask(sql, "SELECT seq FROM shop.orders WHERE id = " + id);
            if (rows.size() == 1 ? lane.idAt(rows.get(0)[0]) != id : !(isNew && rows.isEmpty())) {
                wrong.add("expected one of the records of key %s; found %s"
                        .formatted(id, Arrays.deepToString(rows.toArray())));
            }
            return rows.stream().anyMatch(row -> row[0] >= record.position);
        });
        if (!shown) {
            throw new IllegalStateException(
                    "expected an answer to show %s; found none in %s".formatted(record, GIVE_UP));
        }
        return Crew.since(record.atNanos);
    }

    private Duration scan(SqlServerClient sql) {
        long began = System.nanoTime();
        List<long[]> rows = ask(
                sql,
                "SELECT id %% %s, max(seq), count(*), sum(seq)::bigint FROM shop.orders GROUP BY 1"
                        .formatted(UpsertLane.COUNT));
        if (rows.size() != UpsertLane.COUNT
                || !rows.stream().allMatch(row -> lanes.get((int) row[0]).leaves(row[1], row[2], row[3]))) {
            wrong.add("expected each key's latest record; found " + Arrays.deepToString(rows.toArray()));
        }
        return Crew.since(began);
    }

    private List<long[]> ask(SqlServerClient sql, String query) {
        List<long[]> rows = new ArrayList<>();
        try (RemoteResult result = sql.query(query, null)) {
            for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                rows.add(row.stream()
                        .mapToLong(value -> ((Number) requireNonNull(value)).longValue())
                        .toArray());
            }
        }
        checked++;
        return rows;
    }
}
