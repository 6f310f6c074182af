package io.fedcat.stores.kafka;

import static io.fedcat.stores.contract.LogStoreContract.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.row.Row;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.KafkaCluster;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.LogWatch.Finding;
import io.fedcat.stores.LogWatch.News;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The watcher and the shared clients, on three real brokers. No partition has a second replica. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class WatcherLongIT {
    private static final int LAST_BROKER = 2;

    @TempDir
    private static Path dir;

    private static KafkaCluster cluster;
    private static Admin admin;

    private final Stores stores = new Stores(StoreSettings.NONE);

    @BeforeAll
    static void start() {
        cluster = new KafkaCluster(dir, Map.of());
        cluster.start();
        admin = Admin.create(Map.of("bootstrap.servers", cluster.addresses()));
    }

    @AfterAll
    static void stop() {
        try (KafkaCluster servers = cluster) {
            admin.close(Duration.ZERO);
        }
    }

    @AfterEach
    void closeTheStores() {
        stores.close();
    }

    @Test
    void twoHundredTablesOfOneTopicOrManyTakeNoMoreThreadsThanAFew() throws Exception {
        List<String> topics = createTopics(100, 0);
        long before = kafkaThreads();

        List<Watched> tables = Stream.concat(topics.stream(), topics.stream())
                .map(topic -> new Watched(topic, 1))
                .toList();
        tables.forEach(Watched::publishByCheck);
        tables.subList(0, topics.size()).forEach(table -> table.log.append(0, ids(0, 2)));

        tables.forEach(table -> table.publishFromWatch(2));
        assertThat(kafkaThreads() - before).isLessThan(10);
        stores.close();
        eventually(() -> kafkaThreads() <= before);
    }

    @Test
    void whatItFetchesIsWhatACheckAndAReaderFind() throws Exception {
        Watched table = new Watched(createTopics(1, 0, 1, LAST_BROKER).get(0), 3);
        Random random = new Random(1);
        try (Producer<byte[], byte[]> producer = transactional()) {
            for (int round = 0; round < 20; round++) {
                table.heed();
                producer.beginTransaction();
                for (byte[] record : ids(0, 1 + random.nextInt(50))) {
                    producer.send(new ProducerRecord<>(table.topic, random.nextInt(3), null, record));
                }
                producer.flush();
                table.log.append(random.nextInt(3), ids(100, 101 + random.nextInt(3)));
                if (random.nextBoolean()) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
                eventually(() -> table.log.ends(3).equals(table.log.written(3)));
                LaneBounds expected = table.checked();
                while (!table.published.end().equals(expected.end())) {
                    table.publishFromWatch();
                }

                assertThat(table.published).isEqualTo(expected);
            }
        }
    }

    @Test
    void growthIsToldUntilItIsPublished() throws Exception {
        Watched table = new Watched(createTopics(1, 0).get(0), 1);
        table.log.append(0, ids(0, 3));

        for (int lost = 0; lost < 3; lost++) {
            table.awaitNews(News.GROWN);
            table.heed();
        }

        table.publishByCheck();
        eventually(() -> table.heed() == Finding.NOTHING);
        assertThat(table.watch.ends()).contains(LaneVector.of(3));
    }

    @Test
    void aLimitedRetentionFromBeforeTheWatchIsToldToo() {
        String topic = UUID.randomUUID().toString();
        cluster.topics().create(topic, 1, Map.of("retention.ms", "600000"));

        Watched limited = new Watched(topic, 1);

        eventually(() -> limited.news.contains(News.CHANGED));
    }

    @Test
    void whateverElseHappensToAnIdleTopicIsToldOnlyToItsOwnTable() throws Exception {
        List<Watched> tables =
                createTopics(8, 0).stream().map(this::withPublishedRecords).toList();
        Watched sound = tables.get(0);
        Watched widened = tables.get(1);
        // The first sweep takes the settings as they are.
        configure(tables.get(2), "cleanup.policy", "compact");
        tables.get(2).awaitNews(News.CHANGED);

        admin.createPartitions(Map.of(widened.topic, NewPartitions.increaseTo(2)))
                .all()
                .get();
        configure(tables.get(3), "retention.ms", "600000");
        admin.deleteTopics(List.of(tables.get(4).topic, tables.get(5).topic))
                .all()
                .get();
        cluster.topics().create(tables.get(5).topic, 1, Map.of());
        tables.get(5).log.append(0, ids(0, 3));
        admin.deleteRecords(Map.of(new TopicPartition(tables.get(6).topic, 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        try (Producer<byte[], byte[]> producer = transactional()) {
            producer.beginTransaction();
            producer.send(
                    new ProducerRecord<>(tables.get(7).topic, 0, null, ids(3, 4).get(0)));
            producer.flush();

            eventually(() -> tables.subList(3, 8).stream().allMatch(table -> table.news.contains(News.CHANGED)));
            producer.abortTransaction();
        }

        widened.awaitNews(News.GROWN);
        assertThat(widened.log.tailOf(widened.heed(), widened.published)).isEmpty();
        assertThat(sound.news).doesNotContain(News.CHANGED);
        sound.heed();
        sound.log.append(0, ids(3, 5));
        sound.publishFromWatch(2);
    }

    @Test
    void aDeadBrokerHoldsUpOnlyItsOwnTopicsAndOneThatWasPutBackIsNotBelieved() throws Exception {
        KafkaBroker broker = cluster.brokers().get(LAST_BROKER);
        Path data = dir.resolve("broker-" + LAST_BROKER).resolve("data");
        Watched elsewhere = withPublishedRecords(createTopics(1, 0).get(0));
        Watched kept = withPublishedRecords(createTopics(1, LAST_BROKER).get(0));
        Watched lost = withPublishedRecords(createTopics(1, LAST_BROKER).get(0));
        Path partition = data.resolve(lost.topic + "-0");
        Path copy = dir.resolve("copy");
        copyTree(partition, copy);
        lost.log.append(0, ids(3, 6));
        lost.publishByCheck();

        broker.kill();
        try {
            kept.awaitNews(News.CHANGED);
            assertThat(kept.watch.ends()).isEmpty();
            elsewhere.log.append(0, ids(3, 4));
            elsewhere.publishFromWatch(1);
            Disk.deleteTree(partition);
            Files.move(copy, partition);
        } finally {
            broker.start();
        }

        eventually(() -> kept.heed() == Finding.NOTHING);
        kept.log.append(0, ids(3, 4));
        kept.publishFromWatch(1);
        lost.log.append(0, ids(100, 110));
        eventually(() -> {
            Finding found = lost.heed();
            assertThat(lost.log.tailOf(found, lost.published)).isEmpty();
            return found instanceof Look look && look.lane(0).records != null;
        });
    }

    /** A table, with as much of a publisher as a watch needs. */
    private final class Watched {
        final String topic;
        final Fixture fixture;
        final LogStore log;
        final LogWatch watch;
        final Set<News> news = ConcurrentHashMap.newKeySet();
        LaneBounds published;
        long version;

        Watched(String topic, int lanes) {
            this.topic = topic;
            this.fixture = Fixture.of(SourceKind.LOG, "kafka://" + cluster.addresses() + "/" + topic)
                    .as("test.t" + UUID.randomUUID().toString().replace("-", ""), 1);
            this.published = new LaneBounds(LaneVector.zeros(lanes), LaneVector.zeros(lanes), LaneVector.EMPTY);
            this.version = fixture.table().changedAt();
            this.log = stores.log(fixture.table(), fixture.source());
            this.watch =
                    stores.watches().watch(fixture.table(), fixture.source().with(published), news::add);
        }

        void awaitNews(News expected) {
            news.clear();
            eventually(() -> news.contains(expected));
        }

        Finding heed() {
            Finding found = watch.beginRound(true);
            watch.endRound();
            return found;
        }

        LaneBounds checked() {
            LogEnds ends = log.check(published);
            return new LaneBounds(published.start(), ends.end(), ends.revision(), ends.identity());
        }

        void publishByCheck() {
            published = checked();
            watch.published(published, ++version);
            heed();
        }

        /** A look may come between two records of one append. */
        void publishFromWatch(int expected) {
            int rows = 0;
            while (rows < expected) {
                rows += publishFromWatch().size();
            }
            assertThat(rows).isEqualTo(expected);
        }

        /** Returns the new rows, which must be those that a reader finds. */
        List<Row> publishFromWatch() {
            LogTail tail = await().pollInSameThread()
                    .pollDelay(Duration.ZERO)
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> log.tailOf(heed(), published), Optional::isPresent)
                    .orElseThrow();
            List<Row> rows = tail.grown().stream()
                    .flatMap(range -> tail.reader(fixture.all()).apply(range).rows().toList().stream())
                    .toList();
            assertThat(rows)
                    .isEqualTo(tail.grown().stream()
                            .flatMap(range -> log.read(range, fixture.all()).toList().stream())
                            .toList());
            LaneBounds grown = LaneRange.appended(published, tail.grown());
            published = new LaneBounds(grown.start(), grown.end(), grown.revision(), tail.identity());
            watch.published(published, ++version);
            return rows;
        }
    }

    private Watched withPublishedRecords(String topic) {
        Watched table = new Watched(topic, 1);
        table.log.append(0, ids(0, 3));
        table.publishByCheck();
        eventually(() -> table.heed() == Finding.NOTHING);
        table.news.clear();
        return table;
    }

    /** @param leaders the broker of each partition */
    private static List<String> createTopics(int count, int... leaders) throws Exception {
        Map<Integer, List<Integer>> replicas = new ConcurrentHashMap<>();
        IntStream.range(0, leaders.length).forEach(lane -> replicas.put(lane, List.of(leaders[lane])));
        List<String> names =
                Stream.generate(() -> UUID.randomUUID().toString()).limit(count).toList();
        admin.createTopics(names.stream()
                        .map(name -> new NewTopic(name, replicas).configs(Map.of("min.insync.replicas", "1")))
                        .toList())
                .all()
                .get();
        return names;
    }

    private static void configure(Watched table, String name, String value) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, table.topic),
                        List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private static Producer<byte[], byte[]> transactional() {
        Producer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        cluster.addresses(),
                        "transactional.id",
                        UUID.randomUUID().toString(),
                        "compression.type",
                        "gzip"),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        producer.initTransactions();
        return producer;
    }

    private static long kafkaThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains("kafka"))
                .count();
    }

    private static void eventually(Callable<Boolean> condition) {
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(condition);
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
