package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed tables on a real Kafka, which get their changes from Debezium on PostgreSQL, or from a producer with transactions. */
@Tag(LocalCluster.REAL_NODES)
class ChangeStreamsLongIT extends OnKafkaConnect {
    private static final int KEYS = 400;

    private static final String DEFAULTS = """
            connector.class=io.debezium.connector.postgresql.PostgresConnector
            plugin.name=pgoutput
            topic.prefix=shop""";

    /** They do not compress, so PostgreSQL stores them apart, and leaves them out of the updates that keep them. */
    private static final String NEW_ROW =
            "'new', 1.25, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100)),"
                    + " (SELECT array_agg((random() * 2e9)::int) FROM generate_series(1, 600))";

    @Test
    void theTableBecomesEqualToPostgresqlsThoughDebeziumThePoolAndKafkaAreKilled() throws IOException, SQLException {
        createOrders();
        run("schema add-column shop.orders note string").text();
        run("schema add-column shop.orders marks list<int>").text();
        try (PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
                Stores stores = new Stores();
                Connection db = startForDebezium(postgres)) {
            execute(
                    db,
                    "CREATE TABLE orders (id bigint PRIMARY KEY, status text, total numeric(12,2), note text, marks int[])");
            execute(db, "INSERT INTO orders SELECT i, %s FROM generate_series(0, %s, 2) i".formatted(NEW_ROW, KEYS));
            ProcessBuilder connect = connect(postgres, DEFAULTS);
            Process debezium = start(connect);
            FedcatProcess pool = startPool();
            try {
                Random random = new Random(1);
                for (String victim : List.of("debezium", "pool", "kafka", "debezium", "nobody")) {
                    changeUntilPublished(db, random, stores);
                    if (victim.equals("debezium")) {
                        Exits.kill(debezium);
                        debezium = start(connect);
                    } else if (victim.equals("pool")) {
                        pool.close();
                        pool = startPool();
                    } else if (victim.equals("kafka")) {
                        kafka.kill();
                        kafka.start();
                    }
                }
                execute(db, "INSERT INTO orders VALUES (-1, %s)".formatted(NEW_ROW));
                Map<String, String> expected = rowsOf(db, "id, status, total, note, to_json(marks)");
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
        createKeyed("stock", 1, "{name: id, type: long, key: true}, {name: left, type: int}", "{}");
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
    void aTombstoneFindsItsRowHoweverItsKeyIsWritten() throws IOException {
        createKeyed("skus", 1, "{name: id, type: string, key: true}", "{}");
        String braces = "{6b29fc40}";
        String likeJson = "{\"id\":\"b\"}";
        String wrapped = "\"e\"";
        try (Producer<String, String> producer = producer()) {
            Stream.of("a", "b", "c", "d", "e", braces, likeJson)
                    .forEach(id -> send(producer, "skus", 0, id, rowWithId(id)));
            send(producer, "skus", 0, rowWithId(wrapped), rowWithId(wrapped));
            Stream.of(braces, likeJson, likeJson, "\"c\"", "{\"schema\": {}, \"payload\": \"d\"}", wrapped)
                    .forEach(key -> send(producer, "skus", 0, key, null));
        }
        assertThat(publishedRows("skus")).containsExactly(wrapped, "a", "b");
    }

    @Test
    void aTombstoneInJsonHasABinaryKeyInBase64() throws IOException {
        createKeyed("seals", 1, "{name: id, type: binary, key: true}", "{}");
        try (Producer<String, String> producer = producer()) {
            Stream.of("AQI=", "AQM=").forEach(id -> send(producer, "seals", 0, "any", rowWithId(id)));
            send(producer, "seals", 0, "\"AQI=\"", null);
        }
        assertThat(publishedRows("seals")).containsExactly("AQM=");
    }

    @Test
    void aKeysOlderRecordInAnAddedPartitionLoses() throws Exception {
        createKeyed("grown", 1, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
            admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
        }
        long now = System.currentTimeMillis();
        try (Producer<String, String> producer = producer()) {
            send(producer, new ProducerRecord<>("grown", 1, now - 1, "1", "{\"id\": 1, \"status\": \"old\"}"));
            send(producer, new ProducerRecord<>("grown", 0, now, "1", "{\"id\": 1, \"status\": \"new\"}"));
        }
        assertThat(publishedRows("grown")).containsExactly("1 new");
    }

    @Test
    void aStoppedLanesBacklogHoldsNoOtherLaneBack() throws IOException {
        createKeyed("halted", 2, "{name: id, type: long, key: true}", "{}");
        String bad = rowWithId("x".repeat(200_000));
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer();
                Stores stores = new Stores()) {
            IntStream.range(0, 400)
                    .mapToObj(i -> new ProducerRecord<>("halted", 0, now + i, "0", bad))
                    .forEach(record -> send(producer, record));
            send(producer, "halted", 1, "1", rowWithId("1"));
            producer.flush();
            run("publisher --once shop.halted");
            assertThat(rowsOf(stores, "shop.halted")).containsOnlyKeys("1");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRecordWaitsForItsKeysOlderOneInAStoppedLane(int stopped) throws IOException {
        String name = "overtaken" + stopped;
        createKeyed(name, 3, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        String row = "{\"id\": %s, \"status\": \"%s\"}";
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer();
                Stores stores = new Stores()) {
            send(producer, new ProducerRecord<>(name, stopped, now, "torn", "torn"));
            send(producer, new ProducerRecord<>(name, stopped, now + 1, "a", row.formatted(1, "old")));
            send(producer, new ProducerRecord<>(name, 1 - stopped, now + 2, "b", row.formatted(1, "new")));
            send(producer, new ProducerRecord<>(name, 2, now + 3, "c", row.formatted(2, "other")));
            producer.flush();
            run("publisher --once shop." + name);
            assertThat(rowsOf(stores, "shop." + name)).containsKey("2");
        }
        run("bad-records --set-aside shop." + name).text();
        assertThat(publishedRows(name)).containsExactly("1 new", "2 other");
    }

    @Test
    void aDamagedBatchHoldsBackOnlyTheKeysThatWaitBehindIt() throws IOException {
        createKeyed("rotten", 3, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        String row = "{\"id\": %s, \"status\": \"%s\"}";
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer()) {
            for (int copy = 0; copy < 5; copy++) {
                send(producer, new ProducerRecord<>("rotten", 1, now, "3", row.formatted(3, "sound")));
            }
            producer.flush();
            send(producer, new ProducerRecord<>("rotten", 1, now + 1, "1", row.formatted(1, "old")));
            for (int copy = 0; copy < 20; copy++) {
                send(producer, new ProducerRecord<>("rotten", 1, now + 1, "4", row.formatted(4, "last")));
            }
            send(producer, new ProducerRecord<>("rotten", 0, now + 2, "1", row.formatted(1, "new")));
            send(producer, new ProducerRecord<>("rotten", 2, now + 3, "2", row.formatted(2, "other")));
        }
        assertThat(publishedWhileDamaged("rotten")).containsOnlyKeys("2");
        assertThat(publishedRows("rotten")).containsExactly("1 new", "2 other", "3 sound", "4 last");
    }

    @Test
    void aMendedRecordReplacesOnlyOlderOnesOfOtherLanes() throws IOException {
        createKeyed("mended", 2, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        String row = "{\"id\": %s, \"status\": \"%s\"}";
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer()) {
            for (String id : List.of("1", "2", "3", "4")) {
                send(producer, new ProducerRecord<>("mended", 1, now, id, row.formatted(id, "sound")));
            }
            send(producer, new ProducerRecord<>("mended", 0, now - 1, "1", row.formatted(1, "older")));
            send(producer, new ProducerRecord<>("mended", 0, now + 1, "2", row.formatted(2, "newer")));
            send(producer, new ProducerRecord<>("mended", 0, now + 1, "3", (String) null));
        }
        assertThat(publishedWhileDamaged("mended")).containsOnlyKeys("1", "2");
        assertThat(publishedRows("mended")).containsExactly("1 sound", "2 newer", "4 sound");
    }

    @Test
    void aMendedRecordIsSetAsideIfMoreHavePassedItThanAreRemembered() throws IOException {
        createKeyed("passed", 2, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        run("table upsert --remember-deletes 4 shop.passed").text();
        try (Producer<String, String> producer = producer()) {
            send(producer, "passed", 1, "1", "{\"id\": 1, \"status\": \"sound\"}");
            Stream.of("1", "2", "3").forEach(id -> send(producer, "passed", 0, id, rowWithId(id)));
        }
        assertThat(publishedWhileDamaged("passed")).hasSize(3);
        assertThat(publishedRows("passed")).containsExactly("1 null", "2 null", "3 null");
        assertThat(table("shop.passed").edits().setAside()).isOne();
    }

    /** Damages the batches of partition 1 that have the word "sound", and mends them afterwards. */
    private static Map<String, String> publishedWhileDamaged(String name) throws IOException {
        try (Stream<Path> files = Files.walk(dir, 3);
                Stores stores = new Stores()) {
            Path segment = files.filter(file -> file.endsWith(name + "-1"))
                    .findAny()
                    .orElseThrow()
                    .resolve("0".repeat(20) + ".log");
            String sound = Files.readString(segment, ISO_8859_1);
            Files.writeString(segment, sound.replace("sound", "round"), ISO_8859_1, StandardOpenOption.WRITE);
            run("publisher --once shop." + name);
            Map<String, String> rows = rowsOf(stores, "shop." + name);
            Files.writeString(segment, sound, ISO_8859_1, StandardOpenOption.WRITE);
            return rows;
        }
    }

    @Test
    void aRecordWaitsForItsKeysOlderOneThatDoesNotFitYet() throws IOException {
        createKeyed("narrow", 2, "{name: id, type: long, key: true}, {name: amount, type: int}", "{}");
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer()) {
            send(producer, new ProducerRecord<>("narrow", 1, now, "1", "{\"id\": 1, \"amount\": 5000000000}"));
            send(producer, new ProducerRecord<>("narrow", 0, now + 1, "1", "{\"id\": 1, \"amount\": 7}"));
        }
        run("publisher --once shop.narrow");
        run("schema widen-column shop.narrow amount long").text();
        assertThat(publishedRows("narrow")).containsExactly("1 7");
    }

    @Test
    void aClientThatWouldMissDeletesCannotKeyAPlainTable() throws Exception {
        String table = "shop.fenced";
        createKeyed("fenced", 1, "{name: id, type: long, key: true}", "{}");
        run("table upsert --off --forget-deletes", table).text();
        SetUpsert keying = new SetUpsert(
                TableName.parse(table),
                table(table).schema().id(),
                new UpsertSpec(List.of(), null, 0),
                LaneVector.zeros(1));
        for (int level = 17; level <= 18; level++) {
            HttpRequest request = HttpRequest.newBuilder(
                            cluster.nodes().get(0).url().resolve("/v1/commits"))
                    .header("Fedcat-Level", "" + level)
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(Commit.of("ana", keying))))
                    .build();
            assertThat(HttpClient.newBuilder()
                            .version(HttpClient.Version.HTTP_1_1)
                            .build()
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains(level == 17 ? "Upgrade this client" : "expected an edit");
        }
    }

    @Test
    void keyingAppliesATombstoneByItsOrder() throws Exception {
        createKeyed("headed", 1, "{name: id, type: long, key: true}, {name: v, type: long}", "{v: record_header(v)}");
        run("table upsert shop.headed --off --forget-deletes").text();
        try (Producer<String, String> producer = producer()) {
            Stream.of("1", "2").forEach(id -> send(producer, withVersion(id, rowWithId(id), "3")));
            send(producer, withVersion("1", null, "2"));
            Stream.of("2", "3").forEach(id -> send(producer, withVersion(id, null, "4")));
            producer.flush();
            assertThat(publishedRows("headed")).hasSize(2);
            run("mover shop.headed --from log --to files --leave 0s --every 0s --once")
                    .text();
            run("table upsert shop.headed --drop-duplicates --order-by v").text();
            Stream.of("2", "3").forEach(id -> send(producer, withVersion(id, rowWithId(id), "3")));
        }
        assertThat(publishedRows("headed")).singleElement().asString().startsWith("1");
        assertThat(table("shop.headed").edits().setAside()).isZero();
    }

    private static ProducerRecord<String, String> withVersion(String key, @Nullable String value, String version) {
        ProducerRecord<String, String> record = new ProducerRecord<>("headed", 0, key, value);
        record.headers().add("v", version.getBytes(StandardCharsets.UTF_8));
        return record;
    }

    @Test
    void keyingMissesNoTrimmedTombstoneUnasked() throws Exception {
        createKeyed("paused", 1, "{name: id, type: long, key: true}", "{}");
        run("table upsert shop.paused --off --forget-deletes").text();
        try (Producer<String, String> producer = producer();
                Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
            Stream.of("1", "2").forEach(id -> send(producer, "paused", 0, id, rowWithId(id)));
            send(producer, "paused", 0, "2", null);
            producer.flush();
            run("publisher --once shop.paused").text();
            run("mover shop.paused --from log --to files --leave 0s --every 0s --once")
                    .text();
            admin.deleteRecords(Map.of(new TopicPartition("paused", 0), RecordsToDelete.beforeOffset(3)))
                    .all()
                    .get();
        }
        assertThat(run("table upsert shop.paused --drop-duplicates").err())
                .contains("no longer has all its records", "--rows-as-they-are");
        assertThat(table("shop.paused").keyed()).isFalse();
        run("table upsert shop.paused --rows-as-they-are").text();
        assertThat(publishedRows("paused")).containsExactly("1", "2");
        run("verify shop.paused").text();
    }

    @ParameterizedTest
    @ValueSource(strings = {"long", "string"})
    void norOneWhoseKeyIsUnclear(String type) throws IOException {
        String name = "unclear_" + type;
        createKeyed(name, 1, "{name: id, type: %s, key: true}".formatted(type), "{}");
        run("table upsert --off --forget-deletes shop." + name).text();
        try (Producer<String, String> producer = producer()) {
            send(producer, name, 0, "{\"sku\": 1}", rowWithId("1"));
            send(producer, name, 0, "{\"sku\": 1}", null);
        }
        assertThat(publishedRows(name)).containsExactly("1");
        assertThat(run("table upsert --drop-duplicates shop." + name).err())
                .contains("whose key is unclear", "--rows-as-they-are");
    }

    @Test
    void aTombstoneMayNameTheKeyColumns() throws IOException {
        createKeyed(
                "lines",
                1,
                "{name: item_id, type: long, key: true}, {name: order_id, type: long, key: true}",
                "{item_id: item.id, order_id: order.id}");
        try (Producer<String, String> producer = producer()) {
            Stream.of(1, 2)
                    .forEach(item -> send(
                            producer,
                            "lines",
                            0,
                            "any",
                            "{\"order\": {\"id\": 1}, \"item\": {\"id\": %s}}".formatted(item)));
            send(producer, "lines", 0, "{\"order_id\": 1, \"item_id\": 2}", null);
        }
        assertThat(publishedRows("lines")).containsExactly("1 1");
    }

    /** The longer backlog takes several rounds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void aKeysOlderRecordInAnotherPartitionLoses(int backlog) throws IOException {
        String name = "moved" + backlog;
        createKeyed(name, 2, "{name: id, type: long, key: true}, {name: status, type: string}", "{}");
        String filler = "{\"id\": 0, \"status\": \"\", \"unread\": \"%s\"}".formatted("x".repeat(200_000));
        long now = System.currentTimeMillis() - 1000;
        try (Producer<String, String> producer = producer()) {
            IntStream.range(0, backlog)
                    .mapToObj(i -> new ProducerRecord<>(name, 1, now - backlog + i, "0", filler))
                    .forEach(record -> send(producer, record));
            send(producer, new ProducerRecord<>(name, 1, now, "1", "{\"id\": 1, \"status\": \"old\"}"));
            send(producer, new ProducerRecord<>(name, 1, now, "2", "{\"id\": 2, \"status\": \"old\"}"));
            send(producer, new ProducerRecord<>(name, 0, now + 1, "1", "{\"id\": 1, \"status\": \"new\"}"));
            send(producer, new ProducerRecord<>(name, 0, now + 1, "2", (String) null));
        }
        assertThat(publishedRows(name)).filteredOn(row -> !row.startsWith("0")).containsExactly("1 new");
        run("mover --from log --to files --leave 0s --every 0s --once shop." + name)
                .text();
        run("verify shop." + name).text();
    }

    @Test
    void anUpdateOfManyLongRowsFitsASmallHeap() throws IOException {
        run(
                        "table create --store-dir",
                        dir.resolve("stores"),
                        "-f",
                        Files.writeString(
                                dir.resolve("long.yaml"),
                                Files.readString(Path.of("..", "examples", "orders.yaml"))
                                        .replace("orders", "long")
                                        .replaceFirst(".*move: .*\n", "")))
                .text();
        int rows = 3000;
        ingestLong(rows, 1, "x".repeat(100_000));
        run("mover shop.long --from log --to files --leave 0s --every 0s --once")
                .text();
        try (Stores stores = new Stores()) {
            Table table = table("shop.long");
            stores.log(table, table.source("log"))
                    .append(
                            0,
                            longRows(rows, 2, "__debezium_unavailable_value")
                                    .map(row -> "{\"op\": \"u\", \"after\": %1$s, \"source\": %1$s}"
                                            .formatted(row)
                                            .getBytes(StandardCharsets.UTF_8))
                                    .toList());
        }
        try (FedcatProcess publisher = new FedcatProcess(cluster, "publisher shop.long", "-Xmx256m")) {
            await().atMost(PATIENCE).until(() -> table("shop.long").edits().written() == rows);
        }
        assertThat(run("sql --csv", "SELECT min(lsn), min(length(status)) FROM shop.long")
                        .text())
                .contains("2,100000");

        Path deletes = Files.write(
                dir.resolve("deletes.jsonl"),
                IntStream.range(0, rows)
                        .mapToObj("{\"key\": {\"id\": %s}, \"delete\": true}"::formatted)
                        .toList());
        try (FedcatProcess corrector = new FedcatProcess(cluster, "correct shop.long " + deletes, "-Xmx256m")) {
            assertThat(corrector.awaitExit()).as(corrector.output()).isZero();
        }
    }

    private static void ingestLong(int rows, int lsn, String status) throws IOException {
        Path input = Files.write(dir.resolve("long.jsonl"), (Iterable<String>)
                () -> longRows(rows, lsn, status).iterator());
        run("ingest shop.long", input).text();
        Files.delete(input);
    }

    private static Stream<String> longRows(int rows, int lsn, String status) {
        return IntStream.range(0, rows)
                .mapToObj(id -> "{\"id\": %s, \"lsn\": %s, \"status\": \"%s\"}".formatted(id, lsn, status));
    }

    @Test
    void aProposedDefinitionFollowsAChangeStreamWithABadRecord() throws IOException {
        String topic = kafka.createTopic("parcels", 2, Map.of("retention.ms", "-1"));
        run("table create shop.parcels --from-topic", topic).assertFailed(ExitCode.FAILED, "found none");
        String change = """
                {"op": "%s", "before": {"id": %d}, "after": %s, "source": {"lsn": %d}}""";
        try (Producer<String, String> producer = producer()) {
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
            assertThat(rowsOf(stores, "shop.parcels").values()).containsExactly("1 new null");
        }
        assertThat(run("bad-records shop.parcels").text()).contains("torn");
    }

    private static void send(Producer<String, String> producer, String key, @Nullable String value) {
        send(producer, "stock", 0, key, value);
    }

    private static void send(
            Producer<String, String> producer, String topic, int lane, String key, @Nullable String value) {
        send(producer, new ProducerRecord<>(topic, lane, key, value));
    }

    private static void send(Producer<String, String> producer, ProducerRecord<String, String> record) {
        var unused = producer.send(record);
    }

    private static Producer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()), new StringSerializer(), new StringSerializer());
    }

    private static String rowWithId(String id) {
        return new String(Json.write(Map.of("id", id)), StandardCharsets.UTF_8);
    }

    private static void createKeyed(String name, int lanes, String columns, String mapping) throws IOException {
        run("table create -f", Files.writeString(dir.resolve(name + ".yaml"), """
                table: shop.%s
                upsert: {}
                columns: [%s]
                sources: [{name: log, kind: log, lanes: %s, location: "%s", mapping: %s}, {name: files, kind: files, location: "%s"}]
                """.formatted(
                                name,
                                columns,
                                lanes,
                                kafka.createTopic(name, lanes, Map.of("retention.ms", "-1")),
                                mapping,
                                dir.resolve(name))))
                .text();
    }

    private static List<String> publishedRows(String name) {
        run("publisher --once shop." + name).text();
        try (Stores stores = new Stores()) {
            return List.copyOf(rowsOf(stores, "shop." + name).values());
        }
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
            return published() >= goal && hasSavedOffsets();
        });
    }

    private static long published() {
        return LongStream.of(table("shop.orders").source("log").lanes().end().toArray())
                .sum();
    }
}
