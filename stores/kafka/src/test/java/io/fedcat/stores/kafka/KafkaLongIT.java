package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.LogStoreContract;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The contract, and what only Kafka can do, on a real broker. Each test has a topic of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class KafkaLongIT extends LogStoreContract {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    private static Path dir;

    private static KafkaBroker broker;
    private static Admin admin;

    private final String topic = UUID.randomUUID().toString();
    private final String untrimmed = broker.createTopic(topic, 2, Map.of());
    private final String location = untrimmed + "?trim=true";
    private final Fixture events = Fixture.of(SourceKind.LOG, location);
    private final LogStore log = anotherProcess().log(events.table(), events.source());

    @BeforeAll
    static void start() {
        broker = new KafkaBroker(dir);
        broker.start();
        admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
    }

    @AfterAll
    static void stop() {
        try (KafkaBroker server = broker) {
            admin.close(Duration.ZERO);
        }
    }

    @Override
    protected String location() {
        return location;
    }

    @Test
    void showsOnlyCommittedRecordsAndNothingBehindAnOpenTransaction() {
        try (Producer<byte[], byte[]> producer = producer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            begin(producer, 0, 2);
            producer.commitTransaction();
            begin(producer, 2, 4);
            producer.abortTransaction();
            begin(producer, 4, 5);
            log.append(0, ids(5, 6));

            assertThat(log.ends(2).get(0)).isEqualTo(6);
            assertThat(read(0, 6)).extracting(row -> row.get(0)).containsExactly(0L, 1L);
            assertThat(read(2, 6)).isEmpty();

            producer.commitTransaction();
        }
        await().atMost(PATIENCE).until(() -> log.ends(2).get(0) == 9);
        assertThat(read(0, 9)).extracting(Row::position).containsExactly(0L, 1L, 6L, 7L);
    }

    @Test
    void prefetchedRangesNeedNoFurtherRequest() throws Exception {
        log.append(0, ids(0, 5));
        try (Producer<byte[], byte[]> producer = producer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            begin(producer, 5, 6);
            producer.commitTransaction();
        }
        await().atMost(PATIENCE).until(() -> log.ends(2).get(0) == 7);
        log.append(1, ids(10, 14));
        List<LaneRange> ranges = List.of(new LaneRange(0, 3, 7, 1), new LaneRange(1, 1, 3, 1));

        Function<LaneRange, RowReader> read = log.prefetch(ranges, events.all());
        admin.deleteTopics(List.of(topic)).all().get();

        assertThat(RowReader.concat(ranges, read).toList())
                .extracting(row -> row.get(0))
                .containsExactly(3L, 4L, 5L, 11L, 12L);
    }

    @Test
    void aPrefetchShowsNoAbortedRecordAndHidesNoLoss() {
        try (Producer<byte[], byte[]> producer = producer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            begin(producer, 0, 2);
            producer.abortTransaction();
        }
        log.append(0, ids(2, 3));
        await().atMost(PATIENCE).until(() -> log.ends(2).get(0) == 4);
        log.append(1, ids(10, 12));

        assertThat(prefetched(new LaneRange(0, 0, 4, 1)))
                .extracting(row -> row.get(0))
                .containsExactly(2L);
        assertThatExceptionOfType(MissingDataException.class)
                .as("a range beyond the end")
                .isThrownBy(() -> prefetched(new LaneRange(1, 0, 3, 1)));
        assertThatExceptionOfType(MissingDataException.class)
                .as("a range that a leader published whose records are lost")
                .isThrownBy(() -> prefetched(new LaneRange(1, 0, 2, 6)));
    }

    @Test
    void findsPartitionsThatWereAdded() throws Exception {
        log.append(0, ids(0, 1));
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
        await().atMost(PATIENCE).until(() -> log.ends(2).size() == 3);

        assertThat(log.append(2, ids(0, 4))).isEqualTo(4);
        assertThat(log.ends(2)).isEqualTo(LaneVector.of(1, 0, 4));
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> log.ends(4));
    }

    @Test
    void whatKafkaItselfHasDeletedFailsToReadAndIsNotAttached() throws Exception {
        log.append(0, ids(0, 10));
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(4)))
                .all()
                .get();

        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> read(3, 10));
        assertThat(log.join(1, 2)).isEqualTo(LaneVector.of(4, 0));
        assertThat(inspect(location).start()).isEqualTo(LaneVector.of(4, 0));
    }

    @Test
    void attachingWarnsOfRetentionAndRefusesCompaction() {
        assertThat(inspect(location).warnings()).anyMatch(warning -> warning.contains("retention.ms=604800000"));
        assertThat(inspect(broker.createTopic(topic + "-kept", 1, Map.of("retention.ms", "-1")))
                        .warnings())
                .noneMatch(warning -> warning.contains("retention"));
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> inspect(broker.createTopic(topic + "-keyed", 1, Map.of("cleanup.policy", "compact"))))
                .withMessageContaining("compacted");
    }

    @Test
    void aTableTrimsOnlyIfAskedToAndLetsOthersDoSo() {
        Fixture guest = Fixture.of(SourceKind.LOG, untrimmed).as("test.guest", 2);
        log.append(0, ids(0, 10));

        LaneVector moved = LaneVector.of(10);
        anotherProcess().log(guest.table(), guest.source()).collect(guest.retaining(moved, LaneVector.EMPTY));
        assertThat(read(0, 10)).hasSize(10);
        assertThat(log.collect(events.retaining(moved, LaneVector.EMPTY))).isPositive();
    }

    @Test
    void aTombstoneDoesNotFit() {
        try (Producer<byte[], byte[]> producer = producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, 0, "key".getBytes(UTF_8), null));
        }
        assertThatExceptionOfType(MisfitException.class).isThrownBy(() -> read(0, 1));
    }

    @Test
    void callsOutlastACrashOfTheBroker() {
        log.append(0, ids(0, 3));

        broker.kill();
        CompletableFuture<List<Row>> read = CompletableFuture.supplyAsync(() -> read(0, 3));
        CompletableFuture<Long> end = CompletableFuture.supplyAsync(() -> log.append(0, ids(3, 5)));
        broker.start();

        assertThat(read.join()).hasSize(3);
        assertThat(end.join()).isEqualTo(5);
    }

    private List<Row> read(long from, long to) {
        return log.read(LaneRange.of(0, from, to), events.all()).toList();
    }

    private List<Row> prefetched(LaneRange range) {
        return log.prefetch(List.of(range), events.all()).apply(range).toList();
    }

    private void begin(Producer<byte[], byte[]> producer, long fromId, long toId) {
        producer.beginTransaction();
        ids(fromId, toId).forEach(value -> producer.send(new ProducerRecord<>(topic, 0, null, value)));
        producer.flush();
    }

    private static ExistingLog inspect(String location) {
        return Stores.inspectLog(location).orElseThrow();
    }

    private static Producer<byte[], byte[]> producer(Map<String, Object> settings) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", broker.address());
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
