package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Pace;
import io.fedcat.workers.move.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What happens to a table when others change its topic, on three real brokers. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class TopicChangesLongIT extends OnALog {
    private static KafkaCluster kafka;
    private static Admin admin;

    private final String topic = "kafka://" + kafka.addresses() + "/" + name;
    private final TopicPartition partition = new TopicPartition(name, 0);

    @BeforeAll
    static void startKafka() {
        kafka = new KafkaCluster(
                dir.resolve("kafka"), Map.of("log.cleaner.backoff.ms", "200", "default.replication.factor", "1"));
        kafka.start();
        admin = Admin.create(Map.of("bootstrap.servers", kafka.addresses()));
    }

    @AfterAll
    static void stopKafka() {
        try (KafkaCluster brokers = kafka) {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    void trimmingIsAskedForAndSparesWhatTheTableNeverTook() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        produce(0, 1000);
        create(topic, "lanes: 1, start: [990]");
        run("publisher @ --once").text();
        move().text();
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(firstOffset()).isZero();

        run("table relocate @ log", topic + "?trim=true").text();
        run("table trim @ --yes").text();
        assertThat(run("collector @ --once --json").text()).contains("never took its positions 0 to 990");
        assertThat(firstOffset()).isZero();

        deleteBelow(990);
        run("collector @ --once").text();
        assertThat(firstOffset()).isEqualTo(1000);
        assertThat(ids()).isEqualTo(range(990, 1000));
    }

    /** The catalog does not list a table that has published nothing, so that one stands for a table of another catalog. */
    @Test
    void aNewTableTrimsNothingOfATopicWhoseHoldsAndRosterWereLost() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        TopicChangesLongIT slow = new TopicChangesLongIT();
        slow.create(topic, "lanes: 1");
        slow.run("table trim @ --yes").text();
        List<String> boards = List.of("fedcat-holds." + name, "fedcat-roster." + name);
        admin.deleteTopics(boards).all().get();
        for (KafkaBroker broker : kafka.brokers()) {
            try (Admin one = Admin.create(Map.of("bootstrap.servers", broker.address()))) {
                await().atMost(PATIENCE)
                        .until(() ->
                                Collections.disjoint(one.listTopics().names().get(), boards));
            }
        }
        produce(0, 100);
        create(topic + "?trim=true", "lanes: 1");
        run("publisher @ --once").text();
        move().text();
        awaitHorizon();

        assertThat(run("collector @ --once --json").text()).contains("fedcat table trim " + table + " log");
        assertThat(run("table trim @").assertFailed(ExitCode.REFUSED, "--yes").out())
                .contains(table)
                .doesNotContain(slow.table);
        run("collector @ --once").text();
        assertThat(firstOffset()).isZero();

        slow.run("publisher @ --once").text();
        assertThat(slow.ids()).isEqualTo(range(0, 100));
        assertThat(run("table trim @ log --yes").text()).contains(table, slow.table);
        slow.move().text();
        slow.awaitHorizon();
        slow.run("collector @ --once").text();
        run("collector @ --once").text();
        assertThat(firstOffset()).isEqualTo(100);
        assertThat(slow.ids()).isEqualTo(range(0, 100));
    }

    /** The example of docs/tables.md. */
    @Test
    void aTopicWithKeysHeadersAndTombstonesReadsTheSameAfterItHasMovedAndBeenTrimmed() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        send(Map.of(), producer -> {
            ProducerRecord<String, String> order = new ProducerRecord<>(name, "42", """
                    {"status": "loaded", "meta": {"ts": 1799300001000}, "fee": "BNI=", "items": [{"sku": "A1"}]}""");
            order.headers().add("trace", "7f3a".getBytes(UTF_8));
            producer.send(order);
            producer.send(new ProducerRecord<>(name, "42", null));
        });
        String definition = Files.readString(Path.of("../docs/tables.md"))
                .split("```yaml\\n|```\\n\\n```sh", -1)[1]
                .replace("shop.orders", table)
                .replace("kafka://broker:9092/orders", '"' + topic + "?trim=true\"")
                .replace("lanes: 8", "lanes: 1")
                .replace("s3://lake/orders", dir.resolve(name + "-files").toString());
        run("table create -f", file(".yaml", definition)).text();
        run("table trim @ --yes").text();
        run("publisher @ --once").text();
        String query = "SELECT order_id, status, epoch_ms(placed_at), fee, items ->> '$[0].sku', trace FROM " + table;

        assertThat(run("sql --csv", query).text().lines().skip(1))
                .containsExactly("42,loaded,1799300001000,12.34,A1,7f3a");
        move().text();
        awaitHorizon();
        run("collector @ --once").text();

        assertThat(firstOffset()).isEqualTo(2);
        assertThat(run("sql --csv", query).text().lines().skip(1))
                .containsExactly("42,loaded,1799300001000,12.34,A1,7f3a");
        run("verify @").text();
    }

    @Test
    void noLaneIsAddedWithoutAPartitionAndOneThatIsThereStopsNothing() {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 2, start: [0, 0]");

        run("table add-lanes @ log 1").assertFailed(ExitCode.USAGE, "Add partitions to the topic");

        ingest("log", 0, 10).text();
        assertThat(ids()).isEqualTo(range(0, 10));
    }

    @Test
    void theHoldsAreAsWellReplicatedAsTheLogOrNothingIsTrimmed() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 1");
        ingest("log", 0, 10).text();
        run("table trim @ --yes").text();
        List<String> holds = List.of("fedcat-holds", "fedcat-holds." + name);
        assertThat(admin.describeTopics(holds).allTopicNames().get().values())
                .allMatch(found -> found.partitions().get(0).replicas().size() == 3);

        TopicChangesLongIT frail = new TopicChangesLongIT();
        Map<String, String> compact = Map.of("cleanup.policy", "compact", "min.insync.replicas", "1");
        admin.createTopics(List.of(new NewTopic("fedcat-holds." + frail.name, 1, (short) 1).configs(compact)))
                .all()
                .get();
        kafka.topics().create(frail.name, 1, Map.of());
        frail.create(frail.topic + "?trim=true", "lanes: 1");
        frail.run("table trim @ --yes").text();
        frail.ingest("log", 0, 10).text();
        frail.move().text();
        frail.awaitHorizon();
        assertThat(frail.run("collector @ --once --json").text()).contains("Reassign");
        assertThat(frail.firstOffset()).isZero();
    }

    @Test
    void nothingIsIngestedIntoATopicThatDeletesRecordsUnlessThatIsAccepted() {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 1");
        kafka.topics().configure(name, Map.of("retention.ms", "3600000"));
        // The brokers learn of a new setting in turn.
        for (KafkaBroker broker : kafka.brokers()) {
            broker.topics().configure(name, Map.of("retention.ms", "3600000"));
        }

        ingest("log", 0, 10).assertFailed(ExitCode.FAILED, "retention.ms=3600000");
        run("table relocate @ log", topic + "?retention=accept").text();
        ingest("log", 0, 10).text();
        assertThat(ids()).isEqualTo(range(0, 10));
    }

    @ParameterizedTest
    @CsvSource({"-1, 1h", "1000000000, 30s"})
    void rowsAreProposedToWaitAnHourUnlessTheTopicDeletesBySize(String bytes, String every) {
        kafka.topics().create(name, 1, Map.of("retention.bytes", bytes));
        produce(0, 3);

        assertThat(run("table create @ --from-topic", topic + "?retention=accept")
                        .out())
                .contains("every: " + every + "}");
    }

    @Test
    void aPoolsMoverDoesNotRestUntilTheTopicHasDeletedItsRecords() {
        kafka.topics().create(name, 1, Map.of("retention.ms", "20000"));
        create(topic + "?retention=accept", "lanes: 1");
        TableName id = TableName.parse(table);
        Route hourly = Route.of("log", "files").every(Duration.ofHours(1));

        try (FedcatClient client = connect();
                Stores stores = new Stores();
                Mover mover = Mover.paced(WorkerContext.of(client, stores, id, "mover"), hourly, new Pace(hourly))) {
            for (int from : List.of(0, 10)) {
                produce(from, from + 10);
                run("publisher @ --once").text();
                await().atMost(PATIENCE).until(() -> {
                    mover.round();
                    return client.cut(id)
                                    .join()
                                    .table()
                                    .source("log")
                                    .lanes()
                                    .start()
                                    .get(0)
                            == from + 10;
                });
            }
        }

        assertThat(ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aTopicUnderAnotherBrokersNameIsTheSameTopic() {
        kafka.topics().create(name, 1, Map.of());
        produce(0, 10);
        create(topic, "lanes: 1");
        run("publisher @ --once").text();
        String alias = kafka.brokers().get(1).location() + "/" + name;

        attach("twin", alias, 0, "").assertFailed(ExitCode.REFUSED, "same log");
        run("table relocate @ log", kafka.topics().create(name + "2", 1, Map.of()))
                .assertFailed(ExitCode.FAILED, "found another");
        run("table relocate @ log", alias).text();
        move().text();
        run("table detach @ log").text();
        attach("again", topic, 0, "").assertFailed(ExitCode.REFUSED, "twice");
        assertThat(ids()).isEqualTo(range(0, 10));
    }

    @Test
    void aTopicThatIsCreatedAgainIsAnErrorAndLosesNoRecord() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        createTrimmed();
        ingest("log", 0, 10).text();
        move().text();
        awaitHorizon();
        run("collector @ --once").text();
        ingest("log", 10, 20).text();

        admin.deleteTopics(List.of(name)).all().get();
        await().atMost(PATIENCE).until(() -> query().err().contains("found none"));
        kafka.topics().create(name, 1, Map.of());
        produce(100, 130);
        assertAllFail("found another");
        assertThat(firstOffset()).isZero();

        run("table detach @ log --discard").text();
        attach("fresh", topic, 0, "").text();
        run("publisher @ --once").text();
        assertThat(ids()).hasSize(40).containsAll(range(0, 10)).containsAll(range(100, 130));
        run("verify @").text();
    }

    @Test
    void recordsThatSomebodyElseDeletesAreAnError() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 1");
        ingest("log", 0, 10).text();

        deleteBelow(4);
        assertAllFail("below 4 were deleted");

        run("table detach @ log --discard").text();
        attach("log", topic, 4, "").text();
        run("publisher @ --once").text();
        assertThat(ids()).isEqualTo(range(4, 10));
    }

    @Test
    void compactionIsAnErrorEvenAfterItIsSwitchedOffAgain() {
        kafka.topics().create(name, 1, Map.of("segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        create(topic, "lanes: 1");
        produce(0, 100);
        run("publisher @ --once").text();

        kafka.topics().configure(name, Map.of("cleanup.policy", "compact"));
        // Only a segment that has been rolled is compacted, and only an append rolls one.
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(300)).until(() -> {
            send(Map.of(), producer -> producer.send(new ProducerRecord<>(name, 0, "last", "{\"id\": 100}")));
            return firstStoredOffset() > 0;
        });
        assertAllFail("compact");
        kafka.topics().configure(name, Map.of("cleanup.policy", "delete"));

        query().assertFailed(ExitCode.FAILED, "compaction has removed");
        move().assertFailed(ExitCode.FAILED, "compaction has removed");
        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "faults").out())
                .contains("compaction has removed");
        await().atMost(PATIENCE)
                .until(() -> run("table relocate @ log", topic + "?gaps=ignore").exitCode() == 0);
        move().text();
        assertThat(ids()).isEqualTo(range(95, 100));
    }

    @Test
    void verifyTellsTheMarkersOfTransactionsFromRowsThatAMoverLost() throws IOException {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 1");
        ingest("log", 0, 10).text();
        move().text();
        ingest("log", 10, 20).text();
        assertThat(run("verify @ --no-deletions").text()).contains("No gap");

        loseOffsets11To15();

        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "faults").out())
                .contains("gap: 4 rows", "positions [11, 15)");
    }

    @Test
    void verifyTellsMarkersFromLostRowsOnceTheTopicIsTrimmedToo() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        createTrimmed();
        ingest("log", 0, 10).text();
        move().text();
        ingest("log", 10, 20).text();
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(run("verify @ --no-deletions").text()).contains("No gap");

        loseOffsets11To15();
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(firstOffset())
                .as("the records that were not copied are kept")
                .isEqualTo(11);
        run("backup discard @ --yes").assertFailed(ExitCode.REFUSED, "--give-up 4");
        assertThat(run("backup discard @ --yes --give-up 4").text()).contains("handed off");
        run("collector @ --once").text();

        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "faults").out())
                .contains("gap: 4 rows", "has trimmed");
    }

    @Test
    void verifyMissesNoRowThatIsLostAfterAHandOffThatCouldNotCount() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        createTrimmed();
        produce(0, 20);
        run("publisher @ --once").text();
        handOffToNowhere(0, 11, RowCounts.UNCOUNTED);
        loseOffsets11To15();
        admin.deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(15)))
                .all()
                .get();

        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "faults").out())
                .contains("gap: 4 rows", "has trimmed", "[0, 11)");
    }

    @Test
    void aRecordFromTheFutureDoesNotStopItsLane() {
        kafka.topics().create(name, 1, Map.of("message.timestamp.after.max.ms", String.valueOf(Long.MAX_VALUE)));
        create(topic, "lanes: 1");
        long future = Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
        send(Map.of(), producer -> producer.send(new ProducerRecord<>(name, 0, future, "key", "{\"id\": 0}")));

        // The second time, the record has moved and is still in the topic.
        for (long end : List.of(10L, 20L)) {
            produce(end == 10 ? 1 : 10, end);
            run("publisher @ --once").text();
            move().text();
            assertThat(start()).isEqualTo(end);
        }
        produce(20, 30);
        run("publisher @ --once").text();
        run("mover @ --once --from log --to files --every 0s --leave 1h").text();
        assertThat(start()).as("young records stay").isEqualTo(20);
    }

    /** A second topic, with transactions and a replica on every broker, goes through the same elections and loses nothing. */
    @Test
    void anUncleanElectionIsAnErrorAlsoOnceTheLogHasGrownAgain() throws Exception {
        Map<String, String> risky = Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true");
        admin.createTopics(List.of(new NewTopic(name, Map.of(0, List.of(0, 1))).configs(risky)))
                .all()
                .get();
        kafka.topics().create(name, 1, risky);
        createTrimmed();
        ingest("log", 0, 10).text();
        TopicChangesLongIT safe = new TopicChangesLongIT();
        kafka.topics().create(safe.name, 3, Map.of());
        safe.create(safe.topic, "lanes: 3");
        safe.produceInTransactions(0, 30);
        safe.awaitPublished(30);

        kafka.brokers().get(1).kill();
        produce(10, 20);
        run("publisher @ --once").text();
        assertThat(ids()).isEqualTo(range(0, 20));
        kafka.brokers().get(0).kill();
        try {
            kafka.brokers().get(1).start();
            await().atMost(PATIENCE).until(() -> kafka.topics().leader(name, 0) == 1);
        } finally {
            kafka.brokers().get(0).start();
        }

        // The ingest's ten records, and the marker of its transaction.
        assertAllFail("ends at 11");
        produce(100, 130);
        assertAllFail("a later leader's records from 11 on");
        assertThat(firstOffset()).isZero();
        run("table detach @ log --discard").text();
        attach("log", topic, 0, "--allow-overlap").text();
        run("publisher @ --once").text();
        assertThat(ids()).hasSize(40).containsAll(range(0, 10)).containsAll(range(100, 130));

        kafka.topics().awaitInSync(safe.name);
        assertThat(safe.ids()).isEqualTo(range(0, 30));
        safe.produceInTransactions(30, 60);
        safe.awaitPublished(60);
        safe.move().text();
        safe.run("verify @").text();
    }

    private void createTrimmed() {
        create(topic + "?trim=true", "lanes: 1");
        run("table trim @ --yes").text();
    }

    private void awaitPublished(long rows) {
        await().atMost(PATIENCE).until(() -> {
            run("publisher @ --once").text();
            return ids().equals(range(0, rows));
        });
    }

    /** There are five keys. */
    private void produce(long from, long to) {
        send(Map.of(), producer -> range(from, to).forEach(id -> producer.send(record(0, id))));
    }

    /** An aborted copy of each row comes before it. */
    private void produceInTransactions(long from, long to) {
        send(Map.of("transactional.id", name), producer -> {
            producer.initTransactions();
            for (Runnable end : List.<Runnable>of(producer::abortTransaction, producer::commitTransaction)) {
                producer.beginTransaction();
                range(from, to).forEach(id -> producer.send(record((int) (id % 3), id)));
                producer.flush();
                end.run();
            }
        });
    }

    private ProducerRecord<String, String> record(int lane, long id) {
        return new ProducerRecord<>(name, lane, "key" + id % 5, "{\"id\": " + id + "}");
    }

    private static void send(Map<String, Object> settings, java.util.function.Consumer<Producer<String, String>> work) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", kafka.addresses());
        try (Producer<String, String> producer =
                new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            work.accept(producer);
        }
    }

    private long start() {
        return run("table show @ --json").json().at("/sources/0/bounds/start/0").asLong();
    }

    private void deleteBelow(long offset) throws ExecutionException, InterruptedException {
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .all()
                .get();
    }

    private long firstOffset() throws ExecutionException, InterruptedException {
        return admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition)
                .get()
                .offset();
    }

    private long firstStoredOffset() {
        Map<String, Object> config = Map.of("bootstrap.servers", kafka.addresses(), "auto.offset.reset", "earliest");
        try (Consumer<String, String> consumer =
                new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            return consumer.poll(PATIENCE).iterator().next().offset();
        }
    }

    private void loseOffsets11To15() throws IOException {
        handOffToNowhere(11, 15, 0);
    }

    private void handOffToNowhere(long from, long to, long skipped) throws IOException {
        String token = run("claim acquire @ log move --json")
                .json()
                .at("/receipt/claim/token")
                .asText();
        Path lie = Files.writeString(dir.resolve(name + "-lie.yaml"), """
                author: a faulty mover
                changes:
                  - {type: hand_off, table: %s, source: log, token: %s, schema_id: %s, skipped: %s,
                     ranges: [{lane: 0, from: %s, to: %s}], into: {type: nowhere}}
                """.formatted(
                        table, token, run("table show @ --json").json().at("/schema/id"), skipped, from, to));
        run("commit -f", lie).text();
        run("claim release " + token).text();
    }

    @Test
    void badRecordsHideNoLostRowsFromVerify() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        create(topic, "lanes: 1, bad_records: set_aside");
        produce(0, 5);
        awaitPublished(5);
        move().text();
        Table moved = Json.readReply(run("table show @ --json").text().getBytes(UTF_8), Table.class);
        send(Map.of(), producer -> range(0, 5).forEach(id -> producer.send(new ProducerRecord<>(name, "garbage"))));
        produce(5, 6);
        awaitPublished(6);
        move().text();
        deleteBelow(11);
        assertThat(run("verify @").text()).contains("No gap");

        try (Stores stores = new Stores();
                Stream<Split> files = TableScan.of(moved).splits(stores)) {
            Files.delete(Path.of(
                    ((Split.OfFile) files.findAny().orElseThrow()).file().path()));
        }
        run("salvage @ --accept-loss").text();

        assertThat(run("verify @").assertFailed(ExitCode.FAILED, "has faults").out())
                .contains("gap: 5 rows");
    }

    @Test
    void badRecordsAreSetAsideWithTheirKeysAndHeadersAndOutliveTheTrim() throws Exception {
        kafka.topics().create(name, 1, Map.of());
        create(topic + "?trim=true", "lanes: 1");
        run("table trim @ --yes").text();
        ProducerRecord<String, String> bad = new ProducerRecord<>(name, "42", "{\"id\": \"seven\"}");
        bad.headers().add("trace", "7f3a".getBytes(UTF_8));
        send(Map.of(), producer -> {
            producer.send(bad);
            producer.send(new ProducerRecord<>(name, "{\"id\": 0}"));
        });
        run("publisher @ --once").text();
        assertThat(run("sql", "SELECT id FROM " + table).err())
                .contains("fedcat bad-records " + table + " --set-aside");
        assertThat(run("bad-records @ --set-aside").text()).contains("1 bad record");
        send(Map.of(), producer -> {
            producer.send(bad);
            producer.send(new ProducerRecord<>(name, "{\"id\": 1}"));
        });
        run("publisher @ --once").text();
        assertThat(ids()).isEqualTo(range(0, 2));
        move().text();
        awaitHorizon();
        run("collector @ --once").text();
        assertThat(firstOffset()).isEqualTo(4);
        assertThat(ids()).isEqualTo(range(0, 2));
        run("verify @").text();

        List<String> listed = run("bad-records @").text().lines().toList();
        assertThat(listed).hasSize(2).allSatisfy(line -> assertThat(line).contains("\"key\":\"42\"", "7f3a", "seven"));
        Path moved = dir.resolve(name + "-bad.jsonl");
        run("bad-records @ --move-to", moved.toString()).text();
        assertThat(Files.readAllLines(moved)).isEqualTo(listed);
        assertThat(run("bad-records @").text()).isEmpty();
    }
}
