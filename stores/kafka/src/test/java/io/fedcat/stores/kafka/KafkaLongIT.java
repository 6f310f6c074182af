package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.LogStoreContract;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Only a table that joins the log makes this topic, and the contract collects for tables that never did. */
    @BeforeEach
    void createTheHoldsTopic() {
        broker.createTopic("fedcat-holds." + topic, 1, Map.of("cleanup.policy", "compact"));
        log.permitTrimming(holders -> true);
    }

    @Override
    protected String location() {
        return location;
    }

    @Test
    void anAnswerCountsAsProgressOfTheThreadThatAsked() {
        long before = StoreAnswers.ofThisThread().count();

        log.join(1, 2);

        assertThat(StoreAnswers.ofThisThread().count()).isGreaterThan(before);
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

        Function<LaneRange, RowReader> read = log.prefetch(ranges, events.all()).andThen(BatchReader::rows);
        admin.deleteTopics(List.of(topic)).all().get();

        assertThat(RowReader.concat(ranges, read).toList())
                .extracting(row -> row.get(0))
                .containsExactly(3L, 4L, 5L, 11L, 12L);
    }

    @Test
    void everyWayOfFetchingHeedsASchemaThatAHeaderNames() throws Exception {
        try (Producer<byte[], byte[]> producer = producer(Map.of())) {
            ProducerRecord<byte[], byte[]> record =
                    new ProducerRecord<>(topic, 0, null, ids(0, 1).get(0));
            record.headers().add(RecordDecoder.SCHEMA_HEADER, new byte[] {9});
            producer.send(record).get();
        }

        assertThatThrownBy(() -> read(0, 1)).hasMessageContaining(RecordDecoder.SCHEMA_HEADER);
        assertThatThrownBy(() -> prefetched(new LaneRange(0, 0, 1, 1)))
                .hasMessageContaining(RecordDecoder.SCHEMA_HEADER);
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
        LaneBounds withALostPartition =
                new LaneBounds(LaneVector.zeros(4), LaneVector.of(1, 0, 4, 1), LaneVector.EMPTY);
        assertThatExceptionOfType(MissingDataException.class).isThrownBy(() -> log.check(withALostPartition));
    }

    @Test
    void lanesThatHaveNoPartitionStayEmptyAndStopNoOther() {
        log.append(1, ids(0, 3));

        assertThat(log.join(1, 4)).isEqualTo(LaneVector.zeros(4));
        LogEnds ends = log.check(new LaneBounds(LaneVector.zeros(4), LaneVector.zeros(4), LaneVector.EMPTY));
        assertThat(ends.end()).isEqualTo(LaneVector.of(0, 3, 0, 0)).isEqualTo(log.ends(4));
        assertThat(log.writableLanes(4)).isEqualTo(2);
        LaneBounds moved = new LaneBounds(ends.end(), ends.end(), ends.revision());
        assertThat(log.collect(events.retaining(ends.end(), LaneVector.EMPTY), moved))
                .isPositive();
        assertThat(log.firstPositions(4)).isEqualTo(ends.end());
    }

    @Test
    void aRecordThatHasMovedDoesNotMakeThoseFromTheFutureYoung() {
        Instant now = Instant.now();
        try (Producer<byte[], byte[]> producer = producer(Map.of())) {
            for (int minutesAhead : new int[] {0, 50, 0}) {
                long time = now.plus(Duration.ofMinutes(minutesAhead)).toEpochMilli();
                producer.send(
                        new ProducerRecord<>(topic, 0, time, null, ids(0, 1).get(0)));
            }
        }

        assertThat(log.positionAt(LaneRange.of(0, 1, 3), now)).isEqualTo(2);
        assertThat(log.positionsAt(List.of(LaneRange.of(0, 1, 3)), now))
                .as("for a mover")
                .containsExactly(2);
        assertThat(log.positionsAt(List.of(LaneRange.of(0, 1, 3)), now.plusMillis(1)))
                .containsExactly(3);
    }

    @Test
    void theRecordsBeforeABatchThatFailsItsCrcAreGivenOut() throws IOException {
        log.append(0, ids(0, 3));
        Path segment = dir.resolve("data").resolve(topic + "-0").resolve("0".repeat(20) + ".log");
        log.append(0, ids(3, 4));
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {'!'}), file.size() - 2);
        }

        try (RowReader rows = log.read(LaneRange.of(0, 0, 4), events.all())) {
            assertThat(Stream.generate(rows::next).limit(3)).doesNotContainNull();
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(rows::next)
                    .matches(failure -> failure instanceof RecordFailure at && at.position() == 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void aBatchThatExpandsBeyondTheLimitFailsAtItsPosition(int records) {
        log.append(0, ids(0, 3));
        sendCompressed(records, 70 / records, 100 << 20);
        LaneRange all = new LaneRange(0, 0, 3 + records, publish().revisionOf(0));

        try (RowReader rows =
                log.prefetch(List.of(all), events.all()).apply(all).rows()) {
            assertThat(Stream.generate(rows::next).limit(3)).doesNotContainNull();
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(rows::next)
                    .withStackTraceContaining("fetch.max.bytes")
                    .matches(failure -> failure instanceof RecordFailure at && at.position() == 3);
        }
    }

    @Test
    void batchesThatOnlyTogetherExpandBeyondTheLimitAreAllRead() {
        sendCompressed(70, 1, 1);

        assertThat(log.read(LaneRange.of(0, 0, 70), events.all()).toList()).hasSize(70);
    }

    private void sendCompressed(int records, int mebibytesEach, int batchBytes) {
        byte[] record = ("{\"id\": 1" + " ".repeat(mebibytesEach << 20) + "}").getBytes(StandardCharsets.UTF_8);
        try (Producer<byte[], byte[]> producer = producer(Map.of(
                "compression.type", "zstd",
                "linger.ms", "30000",
                "batch.size", Integer.toString(batchBytes),
                "buffer.memory", Integer.toString(200 << 20),
                "max.request.size", Integer.toString(200 << 20)))) {
            for (int i = 0; i < records; i++) {
                producer.send(new ProducerRecord<>(topic, 0, null, record));
            }
        }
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
    void attachingRefusesALimitedRetentionAndCompaction() {
        for (String limit : List.of("retention.ms", "retention.bytes")) {
            String limited = broker.createTopic(topic + limit, 1, Map.of(limit, "604800000"));
            assertThatExceptionOfType(StoreException.class)
                    .isThrownBy(() -> inspect(limited))
                    .withMessageContaining(limit + "=604800000");
            assertThat(inspect(limited + "?retention=accept").warnings())
                    .anyMatch(warning -> warning.contains(limit + "=604800000"));
        }
        assertThat(inspect(broker.createTopic(topic + "-kept", 1, Map.of("retention.ms", "-1")))
                        .warnings())
                .noneMatch(warning -> warning.contains("retention"));
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> inspect(broker.createTopic(topic + "-keyed", 1, Map.of("cleanup.policy", "compact"))))
                .withMessageContaining("compacted");
    }

    @Test
    void aRecordIsDueAtHalfOfTheTopicsRetention() {
        broker.topics().configure(topic, Map.of("retention.ms", "3600000"));
        try (Producer<byte[], byte[]> producer = producer(Map.of())) {
            for (int minutesAgo : new int[] {40, 20}) {
                long time = Instant.now().minus(Duration.ofMinutes(minutesAgo)).toEpochMilli();
                producer.send(
                        new ProducerRecord<>(topic, 0, time, null, ids(0, 1).get(0)));
            }
        }

        assertThat(log.positionAt(LaneRange.of(0, 0, 2), Instant.EPOCH)).isEqualTo(1);
        assertThat(log.retentionRisk()).get().asString().contains("retention.ms=3600000");
        assertThat(publish().end().get(0)).as("a publisher goes on").isEqualTo(2);
    }

    /** The broker reaches the same leader epoch as before, so only the batch's checksum tells the two logs apart. */
    @Test
    void aBrokerThatIsPutBackFromACopyIsNoticedOnceTheLogHasGrownAgain() throws Exception {
        Path data = dir.resolve("data");
        Path copy = dir.resolve("copy");
        log.append(0, ids(0, 10));
        broker.kill();
        copyTree(data, copy);
        broker.start();
        log.append(0, ids(10, 20));
        LaneBounds published = publish();
        LaneRange whole = new LaneRange(0, 10, 20, published.revisionOf(0));
        assertThat(prefetched(whole)).hasSize(10);

        broker.kill();
        Disk.deleteTree(data);
        Files.move(copy, data);
        broker.start();
        LogStore restored = anotherProcess().log(events.table(), events.source());
        restored.append(0, ids(100, 110));

        for (ThrowingCallable use : List.<ThrowingCallable>of(
                () -> restored.check(published),
                () -> restored.read(whole.upTo(15), events.all()).toList(),
                () -> restored.prefetch(List.of(whole), events.all())
                        .apply(whole)
                        .rows()
                        .toList())) {
            assertThatExceptionOfType(MissingDataException.class)
                    .isThrownBy(use)
                    .withMessageContaining("truncated");
        }
    }

    @Test
    void aQuietLanesMarkOfAnEarlierReleaseGetsAChecksum() {
        log.append(0, ids(0, 10));
        LaneBounds now = publish();
        long epochAlone = BatchMark.of(now.revisionOf(0)).epoch() + 1L;
        LaneBounds earlier =
                new LaneBounds(now.start(), now.end(), now.revision().with(0, epochAlone), now.identity());

        assertThat(log.check(earlier).revision().get(0)).isEqualTo(now.revisionOf(0));
    }

    @Test
    void aLaneThatWasTrimmedEmptyGetsAMarkWithWhichASalvageCanPublishIt() {
        log.append(0, ids(0, 10));
        LaneBounds published = publish();
        log.collect(events.retaining(LaneVector.of(10), LaneVector.EMPTY));
        LaneBounds unmarked = new LaneBounds(
                published.end(), published.end(), published.revision().with(0, 0), published.identity());

        LaneVector marks = log.check(unmarked).revision();
        assertThat(marks.get(0)).isPositive();
        log.append(0, ids(10, 12));
        assertThat(log.check(new LaneBounds(published.end(), published.end(), marks, published.identity()))
                        .end()
                        .get(0))
                .isEqualTo(12);
    }

    @Test
    void aMarkStillPassesOnceItsBatchIsTrimmed() {
        log.append(0, ids(0, 10));
        LaneBounds published = publish();
        log.collect(events.retaining(LaneVector.of(10), LaneVector.EMPTY));
        log.append(0, ids(10, 12));

        assertThat(log.check(published.withStart(published.end())).end().get(0)).isEqualTo(12);
    }

    /** A reader makes this check after it has fetched the records, and 'verify' reads some that no pin keeps from a collector. */
    @Test
    void offsetsThatAreTrimmedBeforeTheCheckForCompactionAreMissingData() {
        log.append(0, ids(0, 10));
        try (Clients clients = new Clients(Address.of(new Location(untrimmed), TopicOptions.NAMES), Map.of())) {
            TopicChecks checks = new TopicChecks(
                    new Topic(clients, topic), new LogErrors(Tenancy.of(events.table(), events.source())));
            checks.requireUncompacted(0, 4, 6);

            log.collect(events.retaining(LaneVector.of(10), LaneVector.EMPTY));

            assertThatExceptionOfType(MissingDataException.class)
                    .isThrownBy(() -> checks.requireUncompacted(0, 4, 6))
                    .withMessageContaining("offset 4");
        }
    }

    @Test
    void holdsThatAreGoneAreNotMadeAgainAndNothingIsTrimmed() throws Exception {
        log.append(0, ids(0, 10));
        admin.deleteTopics(List.of("fedcat-holds." + topic)).all().get();
        await().atMost(PATIENCE).until(() -> !admin.listTopics().names().get().contains("fedcat-holds." + topic));

        for (ThrowingCallable use : List.<ThrowingCallable>of(
                () -> log.rejoin(1, 2), () -> log.collect(events.retaining(LaneVector.of(10), LaneVector.EMPTY)))) {
            assertThatExceptionOfType(MissingDataException.class)
                    .isThrownBy(use)
                    .withMessageContaining("it is gone");
        }
        broker.createTopic("fedcat-holds." + topic, 1, Map.of());
        assertThatExceptionOfType(StoreException.class)
                .isThrownBy(() -> log.join(1, 2))
                .withMessageContaining("cleanup.policy=compact");
        assertThat(read(0, 10)).hasSize(10);
    }

    @Test
    void holdsThatArePutBackIntoANewTopicBringNoPermit() throws Exception {
        log.append(0, ids(0, 10));
        log.join(1, 2);
        Map<String, byte[]> notes = log.board().read();
        loseTheHolds();
        LogStore later = anotherProcess().log(events.table(), events.source());
        notes.forEach(later.board()::post);
        Retention moved = events.retaining(LaneVector.of(10), LaneVector.EMPTY);

        later.collect(moved);
        assertThat(later.firstPositions(1).get(0)).isZero();
        assertThat(later.withheld(moved)).singleElement().asString().contains("table trim");

        later.permitTrimming(holders -> true);
        later.collect(moved);
        assertThat(later.firstPositions(1).get(0)).isEqualTo(10);
    }

    @Test
    void aTableLearnsOfATrimUnderWayThoughTheHoldsAreLost() throws Exception {
        log.append(0, ids(0, 10));
        log.holds().move(events.table().name(), 1, LaneVector.of(10), LaneBounds.NONE);
        assertThat(log.holds().trimmable(LaneVector.of(10))).isEqualTo(LaneVector.of(10));

        loseTheHolds();

        assertThat(anotherProcess().log(events.table(), events.source()).join(2, 1))
                .isEqualTo(LaneVector.of(10));
    }

    @Test
    void anUnchangedBoardCostsOneRequestAndEveryChangeShowsAtOnce() throws Exception {
        Board board = log.board();
        Board ofAnother = anotherProcess().log(events.table(), events.source()).board();
        ofAnother.post("first", new byte[1]);
        assertThat(board.read()).containsKey("first");
        StoreAnswers answers = StoreAnswers.ofThisThread();
        await().pollInSameThread().atMost(PATIENCE).until(() -> {
            long before = answers.count();
            assertThat(board.read()).containsKey("first");
            return answers.count() == before + 1;
        });

        loseTheHolds();
        anotherProcess().log(events.table(), events.source()).board().post("other", new byte[1]);
        assertThatThrownBy(board::read).hasMessageContaining("created again");

        Board anew = log.board();
        assertThat(anew.read()).containsOnlyKeys("other");
        anotherProcess().log(events.table(), events.source()).board().post("more", new byte[1]);
        assertThat(anew.read()).containsOnlyKeys("other", "more");

        ConfigResource holds = new ConfigResource(ConfigResource.Type.TOPIC, "fedcat-holds." + topic);
        AlterConfigOp deleting =
                new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(holds, List.of(deleting))).all().get();
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> admin.deleteRecords(
                                Map.of(new TopicPartition(holds.name(), 0), RecordsToDelete.beforeOffset(1)))
                        .all()
                        .get());
        assertThatThrownBy(anew::read).hasMessageContaining("cleanup.policy");
    }

    private void loseTheHolds() throws Exception {
        admin.deleteTopics(List.of("fedcat-holds." + topic)).all().get();
        await().atMost(PATIENCE).until(() -> !admin.listTopics().names().get().contains("fedcat-holds." + topic));
        broker.createTopic("fedcat-holds." + topic, 1, Map.of("cleanup.policy", "compact"));
    }

    @Test
    void aFloorIsTakenDownOnceTheTopicIsTrimmedToIt() {
        log.append(0, ids(0, 10));

        log.collect(events.retaining(LaneVector.of(10), LaneVector.EMPTY));

        try (Clients clients = new Clients(Address.of(new Location(untrimmed), TopicOptions.NAMES), Map.of())) {
            Topic trimmed = new Topic(clients, topic);
            assertThat(new TopicBoard(trimmed, trimmed.describe().topicId(), new BoardReadings(trimmed.clients()))
                            .read()
                            .keySet())
                    .isNotEmpty()
                    .noneMatch(name -> name.startsWith("floor"));
        }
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
    void aTombstoneIsNoRow() {
        log.append(0, ids(0, 1));
        try (Producer<byte[], byte[]> producer = producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, 0, "key".getBytes(UTF_8), null));
        }
        log.append(0, ids(2, 3));

        assertThat(read(0, 3)).extracting(Row::position).containsExactly(0L, 2L);
        assertThat(read(1, 2)).isEmpty();
        assertThat(prefetched(new LaneRange(0, 0, 3, 1)))
                .extracting(Row::position)
                .containsExactly(0L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void tailsGiveEachCommittedRecordOnceAndTheMarksOfACheck(String codec) {
        List<Long> expected = new ArrayList<>();
        try (Producer<byte[], byte[]> producer =
                producer(Map.of("transactional.id", topic, "compression.type", codec))) {
            producer.initTransactions();
            for (int from = 0; from < 1200; from += 100) {
                begin(producer, from, from + 100);
                if (from % 300 == 100) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                    LongStream.range(from, from + 100).forEach(expected::add);
                }
            }
        }
        await().atMost(PATIENCE).until(() -> log.ends(2).get(0) == 1212);

        LaneBounds published = new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.zeros(2));
        List<Object> found = new ArrayList<>();
        int rounds = 0;
        for (; published.end().get(0) < 1212; rounds++) {
            LogTail tail = log.tail(published, List.of(0, 1), 12_000);
            LaneRange grown = tail.grown().get(0);
            assertThat(tail.grown()).hasSize(1);
            tail.reader(events.all()).apply(grown).rows().toList().forEach(row -> found.add(row.get(0)));
            published =
                    new LaneBounds(published.start(), LaneVector.of(grown.to(), 0), LaneVector.of(grown.revision(), 0));
            log.check(published);
        }

        assertThat(found).isEqualTo(expected);
        assertThat(rounds).isGreaterThan(1);
        assertThat(log.check(published).revision()).isEqualTo(published.revision());
        assertThat(log.tail(published, List.of(0, 1), 12_000).grown()).isEmpty();
    }

    @Test
    void aHotLaneGetsMostOfATail() {
        Fixture skewed = Fixture.of(SourceKind.LOG, broker.createTopic(topic + "-skewed", 4, Map.of()));
        LogStore lanes = anotherProcess().log(skewed.table(), skewed.source());
        List<Integer> all = List.of(0, 1, 2, 3);
        all.forEach(lane -> lanes.append(lane, Collections.nCopies(lane == 0 ? 40 : 1, new byte[200_000])));
        LaneBounds published = new LaneBounds(LaneVector.zeros(4), LaneVector.zeros(4), LaneVector.zeros(4));

        assertThat(lanes.tail(published, all, 4 << 20).grown())
                .hasSize(4)
                .first()
                .matches(hot -> hot.length() >= 14 && hot.length() < 20);
    }

    @Test
    void aTailGoesOnInTheBrokersNextFile() {
        Fixture small =
                Fixture.of(SourceKind.LOG, broker.createTopic(topic + "-small", 2, Map.of("segment.bytes", "1048576")));
        LogStore files = anotherProcess().log(small.table(), small.source());
        LaneBounds published = new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.zeros(2));

        // A file has room for two. So the first tail meets a file's end, and the last begins at one.
        for (int records : List.of(3, 1, 2)) {
            long end = files.append(0, Collections.nCopies(records, new byte[400_000]));
            LogTail tail = files.tail(published, List.of(0, 1), 32 << 20);
            published = LaneRange.appended(published, tail.grown());

            assertThat(published.end().get(0)).isEqualTo(end);
            assertThat(files.check(published).revision()).isEqualTo(published.revision());
        }

        files.append(0, List.of(new byte[400_000]));
        files.append(1, Collections.nCopies(2, new byte[500_000]));
        assertThat(files.tail(published, List.of(0, 1), 2 << 20).grown())
                .as("beside a lane that fills the reply")
                .extracting(LaneRange::to)
                .containsExactly(7L, 2L);
    }

    @Test
    void aTailOfABacklogIsOneReplyHoweverMuchRoomItHas() {
        byte[] large = new byte[100_000];
        log.append(0, Collections.nCopies(400, large));
        log.append(1, Collections.nCopies(400, large));

        LogTail tail = log.tail(
                new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.zeros(2)), List.of(0, 1), 64 << 20);
        long taken = tail.grown().stream().mapToLong(LaneRange::length).sum();

        assertThat(taken * large.length).isBetween(1L, 32L << 20);
        assertThat(tail.left()).isEqualTo(800 - taken);
    }

    @Test
    void aTailRefusesOtherRecordsAtThePublishedEndAndPassesABatchThatIsTooLarge() {
        log.append(0, ids(0, 3));
        LogEnds ends = log.check(new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.EMPTY));
        log.append(0, ids(3, 500));
        long otherChecksum = ends.revision().get(0) ^ (1 << 25);

        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> log.tail(
                        new LaneBounds(LaneVector.zeros(2), ends.end(), LaneVector.of(otherChecksum, 0)),
                        List.of(0),
                        1 << 20))
                .withMessageContaining("truncated");
        assertThatExceptionOfType(MissingDataException.class)
                .as("a range that stops before the marked end")
                .isThrownBy(() -> prefetched(new LaneRange(0, 0, 1, otherChecksum)));
        assertThat(log.tail(new LaneBounds(LaneVector.zeros(2), ends.end(), ends.revision()), List.of(0), 200)
                        .grown())
                .extracting(LaneRange::to)
                .containsExactly(500L);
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

    @Test
    void callsOutlastAStepOfTheClockWhileTheBrokerIsDown(@TempDir Path scratch) throws IOException {
        Optional<Path> faketime = Stream.of("x86_64", "aarch64")
                .map(machine -> Path.of("/usr/lib/" + machine + "-linux-gnu/faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
        assumeTrue(faketime.isPresent(), "this needs libfaketime");
        log.append(0, ids(0, 3));
        Path clock = Files.writeString(scratch.resolve("clock"), "+0");
        Path down = scratch.resolve("down");
        List<String> underClock = List.of(
                "env",
                "LD_PRELOAD=" + faketime.orElseThrow(),
                "FAKETIME_TIMESTAMP_FILE=" + clock,
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0");

        try (ChildProcess child = new ChildProcess(
                underClock, scratch, SteppingUser.class, location, clock.toString(), down.toString())) {
            assertThat(child.readLine()).isEqualTo("connected");
            broker.kill();
            try {
                Files.createFile(down);
                assertThat(child.readLine()).isEqualTo("stepped");
            } finally {
                broker.start();
            }

            assertThat(child.readLine()).isEqualTo("read 3, appended up to 2");
        }
    }

    /** Sets its own clock back while its clients are waiting for the broker. */
    static final class SteppingUser {
        private SteppingUser() {}

        public static void main(String[] arguments) throws Exception {
            Fixture events = Fixture.of(SourceKind.LOG, arguments[0]);
            LogStore log = new Stores().log(events.table(), events.source());
            Supplier<Integer> read =
                    () -> log.read(LaneRange.of(0, 0, 3), events.all()).toList().size();
            log.append(1, ids(0, 1));
            System.out.println(read.get() > 0 ? "connected" : "empty");
            await().atMost(PATIENCE).until(() -> Files.exists(Path.of(arguments[2])));
            CompletableFuture<Integer> rows = CompletableFuture.supplyAsync(read);
            // The clients note the time of a connection that fails. The test passes however few have failed by now.
            Thread.sleep(1000);
            Instant before = Instant.now();
            Path clock = Path.of(arguments[1]);
            Files.move(Files.writeString(clock.resolveSibling("next"), "-3000"), clock, StandardCopyOption.ATOMIC_MOVE);
            while (!Instant.now().isBefore(before)) {
                Thread.sleep(20);
            }
            System.out.println("stepped");
            int count = rows.get(3, TimeUnit.MINUTES);
            System.out.println("read " + count + ", appended up to " + log.append(1, ids(1, 2)));
        }
    }

    /** The bounds that a first publish would record. */
    private LaneBounds publish() {
        LogEnds ends = log.check(new LaneBounds(LaneVector.zeros(2), LaneVector.zeros(2), LaneVector.EMPTY));
        return new LaneBounds(LaneVector.zeros(2), ends.end(), ends.revision());
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private List<Row> read(long from, long to) {
        return log.read(LaneRange.of(0, from, to), events.all()).toList();
    }

    private List<Row> prefetched(LaneRange range) {
        return log.prefetch(List.of(range), events.all()).apply(range).rows().toList();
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
