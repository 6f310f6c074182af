package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.pool.PoolOptions;
import io.fedcat.workers.pool.TablePattern;
import io.fedcat.workers.pool.WorkerPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers send fields before the table has columns for them. The broker is real, and the registry a stand-in. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class NewFieldsLongIT extends OnALog {
    private static final List<String> SCHEMAS = new CopyOnWriteArrayList<>();

    private static KafkaCluster kafka;
    private static HttpServer registry;

    private final String topic = "kafka://" + kafka.addresses() + "/" + name;

    @BeforeAll
    static void startServices() throws IOException {
        kafka = new KafkaCluster(dir.resolve("kafka"), Map.of("default.replication.factor", "1"));
        kafka.start();
        registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        registry.createContext("/schemas/ids/", exchange -> {
            try (exchange) {
                int id = Integer.parseInt(Path.of(exchange.getRequestURI().getPath())
                        .getFileName()
                        .toString());
                exchange.sendResponseHeaders(id < SCHEMAS.size() ? 200 : 404, 0);
                exchange.getResponseBody()
                        .write(Json.write(
                                id < SCHEMAS.size() ? Map.of("schema", SCHEMAS.get(id)) : Map.of("error_code", 40403)));
            }
        });
        registry.start();
        Map<String, String> settings = Map.of(
                "schema.registry.url",
                "http://127.0.0.1:" + registry.getAddress().getPort(),
                "schema.registry.unknown.schema.wait.ms",
                "7000",
                "schema.registry.renamed.fields",
                "none");
        System.setProperty(
                StoreSettings.PROPERTY,
                Files.write(dir.resolve("stores.json"), Json.write(Map.of("kafka://" + kafka.addresses(), settings)))
                        .toString());
    }

    @AfterAll
    static void stopServices() {
        System.clearProperty(StoreSettings.PROPERTY);
        registry.stop(0);
        kafka.close();
    }

    @BeforeEach
    void createTopic() {
        kafka.topics().create(name, 1, Map.of("retention.ms", "-1"));
    }

    @Test
    void aDeclaredFieldGetsItsColumnFirstUnlessItWasLeftOutOrDropped() {
        send(avro("id", "email", "age"));
        createAsProposedWithout("email");
        run("schema drop-column @ age").text();
        send(avro("id", "email", "age", "coupon"));
        run("publisher @ --once").text();

        assertRows("*", "id,coupon", "1,", "1,4");
        run("ingest @", file(".jsonl", "{\"id\": 9}")).assertFailed(ExitCode.FAILED, "--json-into-topic");
        run("ingest @ --json-into-topic", file(".jsonl", "{\"id\": 9}")).text();
    }

    @Test
    void pastTheLimitTheLogWaitsAndSaysWhy() {
        send(avro("id"));
        createAsProposedWithout("nothing");
        run("publisher @ --once").text();
        send(avro(IntStream.rangeClosed(0, NewFields.MOST_ADDED)
                .mapToObj(i -> "f" + i)
                .toArray(String[]::new)));

        run("publisher @ --once").assertFailed(ExitCode.FAILED, "fedcat table new-fields");
        assertThat(ids()).containsExactly(1L);
        run("table new-fields @ add --known f0").text();
        run("publisher @ --once").text();
        assertRows("count(f1) AS n", "n", "1");
    }

    @Test
    void otherKeysOfJsonAreKeptAsTheyWereWritten() {
        send(json("{'id': 1, 'email': 'e', 'age': 3}"));
        createAsProposedWithout("email");
        run("schema drop-column @ age").text();
        send(json("{'id': 2, 'email': 'e', 'age': 3, 'coupon': 1.10, 'in': {'a': [1, 'é'], 'b': 'x'}}"));
        run("publisher @ --once").text();
        run("schema add-column @ coupon double").text();
        send(json("{'id': 3, 'coupon': 2}"));
        run("publisher @ --once").text();
        run("ingest @", file(".jsonl", "{\"id\": 4}")).text();

        assertRows(
                "id, coupon, replace(replace(other_fields, chr(34), ''), ',', ';') AS rest",
                "id,coupon,rest",
                "1,,",
                "2,,{coupon:1.10;in:{a:[1; é];b:x}}",
                "3,2.0,",
                "4,,");

        run("schema drop-column @ coupon").assertFailed(ExitCode.REFUSED, "Drop 'other_fields' first");
        run("schema add-column @ old_fields string").text();
        run(
                        "sql",
                        "UPDATE %s SET old_fields = json_merge_patch(other_fields, '{\"coupon\": null}') WHERE other_fields IS NOT NULL"
                                .formatted(table))
                .text();
        run("schema drop-column @ other_fields").text();
        run("schema drop-column @ coupon").text();
        run("schema add-column @ other_fields string --field record_rest()").text();
        send(json("{'id': 5, 'coupon': 2, 'more': 1}"));
        run("publisher @ --once").text();
        assertRows(
                "id, json_keys(old_fields)::text AS old, json_keys(other_fields)::text AS rest",
                "id,old,rest",
                "1,,",
                "2,[in],",
                "3,,",
                "4,,",
                "5,,[more]");
    }

    @Test
    void aChangeStreamKeepsTheOtherKeysOfItsRows() {
        send(json("{'id': 1}"), json("{'op': 'c', 'after': {'id': 1, 'n': 1}, 'source': {'lsn': 1}}"));
        createAsProposedWithout("nothing");
        send(json("{'id': 1}"), json("{'op': 'u', 'after': {'id': 1, 'n': 2, 'coupon': 5}, 'source': {'lsn': 2}}"));
        run("publisher @ --once").text();

        assertRows("n, other_fields ->> 'coupon' AS coupon", "n,coupon", "2,5");
    }

    @Test
    void anyOtherTablesHealthNamesTheFieldsUntilTheyAreSettled() {
        create(topic, "lanes: 1");
        send(json("{'id': 1, 'coupon': 'x'}"));
        send(avro("id", "voucher"));
        withAPool(() -> {
            awaitHealth("incomplete", "reads: coupon, voucher.");
            run("schema add-column @ coupon string").text();
            awaitHealth("incomplete", "reads: voucher.");
            run("table new-fields @ ignore").text();
            awaitHealth("healthy", "");
        });
    }

    /** Few records are decoded by the mover, and many by the publisher, whose cached files the mover copies. */
    @ParameterizedTest
    @ValueSource(ints = {300, 80_000})
    void aRareFieldIsNamedThoughItsRecordMovedWhileNoPoolRan(int records) {
        create(topic, "lanes: 1");
        send(json("{'id': 0}"));
        run("publisher @ --once").text();
        send(json("{'id': 1, 'coupon': 'x'}"));
        send(avro("id", "voucher"));
        try (Producer<byte[], byte[]> producer = producer()) {
            IntStream.range(2, records)
                    .forEach(i -> producer.send(new ProducerRecord<>(name, json("{'id': %s}".formatted(i)))));
        }
        run("publisher @ --once").text();
        assertThat(run("mover @ --once --json --from log --to files --every 0s --leave 0s")
                        .text()
                        .contains("from the cache"))
                .isEqualTo(records > 1000);

        withAPool(() -> awaitHealth("incomplete", "reads: coupon, voucher."));
        withAPool(() -> {
            awaitHealth("incomplete", "reads: coupon, voucher.");
            run("table new-fields @ report --known coupon").text();
            awaitHealth("incomplete", "reads: voucher.");
            run("table new-fields @ ignore").text();
            awaitHealth("healthy", "");
        });
        try (FedcatClient client = connect()) {
            assertThat(client.progress(TableName.parse(table)).join().notes()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"lanes: 1", "lanes: 1, bad_records: set_aside", "keyed"})
    void aNumberThatAFloatWouldRoundWaitsForAWiderColumn(String log) {
        boolean isKeyed = log.equals("keyed");
        create(topic, isKeyed ? "lanes: 1" : log);
        run("schema add-column @ v float").text();
        if (isKeyed) {
            run("table upsert @").text();
        }
        send(json("{'id': 1, 'v': 16777217}"));
        send(withDouble(2, 0x1p24));
        run("publisher @ --once").text();
        send(withDouble(3, 0x1p24 + 1));

        run("publisher @ --once").assertFailed(ExitCode.FAILED, "Widen the column");
        assertThat(ids()).containsExactly(1L, 2L);
        run("schema widen-column @ v double").text();
        run("publisher @ --once").text();
        assertRows("id, v::BIGINT AS v", "id,v", "1,16777216", "2,16777216", "3,16777217");
    }

    @Test
    void fieldsPastTheLimitOfNamesOutlastThoseThatAreNamed() {
        create(topic, "lanes: 1");
        List<String> keys = IntStream.range(100, 250).mapToObj(i -> "k" + i).toList();
        send(json(keys.stream().collect(Collectors.joining("': 1, '", "{'id': 1, '", "': 1}"))));
        run("publisher @ --once").text();
        move().text();
        run("table new-fields @ report --known", String.join(",", keys.subList(0, 100)))
                .text();

        withAPool(() -> awaitHealth("incomplete", "reads: (others)."));
    }

    @Test
    void aPatternOfTopicsBecomesTablesWhoseGainedColumnsAreNoDifference() {
        send(avro("id"));
        try (Producer<byte[], byte[]> producer = producer()) {
            List<String> others = List.of(".Orders-EU", ".a-b", ".a_c", ".a-c");
            others.forEach(suffix -> kafka.topics().create(name + suffix, 1, Map.of()));
            others.forEach(suffix -> producer.send(new ProducerRecord<>(name + suffix, json("{'id': 1}"))));
        }
        kafka.topics().create(name + ".empty", 1, Map.of());
        Path files = dir.resolve(name + "-definitions");

        for (int again = 0; again < 2; again++) {
            Run proposal = run(
                            "table create --json --namespace test --from-topic",
                            topic + "*",
                            "--into",
                            files,
                            "--files-under",
                            dir.resolve("lake"))
                    .assertFailed(ExitCode.OUT_OF_REACH, "2 topics");
            assertThat(proposal.answer()
                            .get(again == 0 ? "written" : "existing")
                            .toString()
                            .replace(name, "N"))
                    .isEqualTo("[\"test.N\",\"test.N_a_b\",\"test.N_orders_eu\"]");
        }
        assertThat(run("apply", files).text()).contains("Created: 3.");
        send(avro("id", "voucher"));
        run("publisher @ --once").text();

        assertThat(run("apply", files).text()).contains("keeps the column 'voucher'", "As defined: 3.");
        assertRows("voucher", "voucher", "", "2");
    }

    @Test
    void aFloatIsNotRemappedToPublishedNumbersThatItWouldRound() {
        create(topic, "lanes: 1");
        run("schema add-column @ w float").text();
        send(withDouble(1, 0.1));
        run("publisher @ --once").text();

        run("schema remap-column @ w log v").assertFailed(ExitCode.FAILED, "Widen the column");
        run("schema remap-column @ w log unused").text();
    }

    @Test
    void garbageThatNamesManySchemasIsAwaitedOnce() {
        create(topic, "lanes: 1");
        send(avro("id"));
        try (Producer<byte[], byte[]> producer = producer()) {
            IntStream.range(0, 40)
                    .forEach(i -> producer.send(new ProducerRecord<>(name, new byte[] {0, 0, 0, 1, (byte) i})));
        }
        run("publisher @ --once").text();

        assertThat(run("bad-records @ --set-aside").text()).contains("40");
        assertThat(ids()).containsExactly(1L);
    }

    private void createAsProposedWithout(String column) {
        String definition =
                run("table create @ --from-topic", topic).out().replaceAll(".*name: " + column + ",.*\n", "");
        run("table create --store-dir", dir.resolve("stores"), "-f", file(".yaml", definition))
                .text();
    }

    /** Both before and after they have moved. */
    private void assertRows(String columns, String... lines) {
        String query = "SELECT %s FROM %s ORDER BY ALL NULLS FIRST".formatted(columns, table);
        assertThat(run("sql --csv", query).text().lines()).containsExactly(lines);
        move().text();
        assertThat(run("sql --csv", query).text().lines()).containsExactly(lines);
    }

    private void withAPool(Runnable steps) {
        try (FedcatClient client = connect();
                WorkerPool unused = WorkerPool.start(
                        client,
                        StoreSettings.ofThisProcess(),
                        PoolOptions.of("pool").withTables(TablePattern.parse(table)))) {
            steps.run();
        }
    }

    private void awaitHealth(String status, String problem) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(run("table health")
                                .out()
                                .lines()
                                .filter(line -> line.contains(table))
                                .collect(Collectors.joining()))
                        .contains(status, problem));
    }

    /** A record of a new schema, whose fields are the longs 1, 2, 3 and so on, up to 50 and again. */
    private static byte[] avro(String... fields) {
        ByteBuffer record = ByteBuffer.allocate(5 + fields.length).put((byte) 0).putInt(SCHEMAS.size());
        IntStream.range(0, fields.length).forEach(i -> record.put((byte) (2 + 2 * (i % 50))));
        SCHEMAS.add(new String(
                Json.write(Map.of(
                        "type",
                        "record",
                        "name",
                        "E",
                        "fields",
                        Stream.of(fields)
                                .map(field -> Map.of("name", field, "type", "long"))
                                .toList())),
                UTF_8));
        return record.array();
    }

    private static byte[] withDouble(int id, double value) {
        ByteBuffer record =
                ByteBuffer.allocate(14).put((byte) 0).putInt(SCHEMAS.size()).put((byte) (2 * id));
        SCHEMAS.add(
                "{'type': 'record', 'name': 'E', 'fields': [{'name': 'id', 'type': 'long'}, {'name': 'v', 'type': 'double'}]}"
                        .replace('\'', '"'));
        return record.order(ByteOrder.LITTLE_ENDIAN).putDouble(value).array();
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private void send(byte[] value) {
        send(null, value);
    }

    private void send(byte @Nullable [] key, byte[] value) {
        try (Producer<byte[], byte[]> producer = producer()) {
            var unused = producer.send(new ProducerRecord<>(name, key, value));
        }
    }

    private static Producer<byte[], byte[]> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.addresses()), new ByteArraySerializer(), new ByteArraySerializer());
    }
}
