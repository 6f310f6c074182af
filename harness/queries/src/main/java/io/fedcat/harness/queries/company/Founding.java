package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.SideBySide;
import io.fedcat.local.Patience;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import software.amazon.awssdk.core.sync.RequestBody;

/** Makes the topics and their tables. It does what {@code table create} does, markers included, but for many at once. */
final class Founding {
    static final String LOG = "log";
    static final String ROWS = "rows";

    private static final String FILES = "files";
    private static final String MARKER = "fedcat-store-";

    /** A controller refuses a request that makes over 10,000 topics and partitions. */
    private static final int RECORDS_AT_ONCE = 8000;

    private static final int TABLES_IN_A_COMMIT = 50;
    private static final int UPLOADS = 32;
    private static final Pattern PROPOSED = Pattern.compile("leave: (\\w+), every: (\\w+)");

    private record Policy(String leave, String every) {}

    private final Premises premises;
    private final Workload workload;
    private final List<Topic> topics;
    private final String marker = UUID.randomUUID().toString();

    Founding(Premises premises, Workload workload, List<Topic> topics) {
        this.premises = premises;
        this.workload = workload;
        this.topics = topics;
    }

    /** All partitions of a topic have one leader, so that a dead broker has tables of its own. */
    static int brokerOf(Topic topic, Workload workload) {
        return topic.number % workload.brokers;
    }

    private void makeTopics() {
        int widest = topics.stream().mapToInt(Topic::lanes).max().orElseThrow();
        for (List<Topic> some : batches(RECORDS_AT_ONCE / (1 + widest))) {
            Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
            some.forEach(topic -> IntStream.range(0, topic.lanes())
                    .forEach(lane -> ends.put(new TopicPartition(topic.name(), lane), OffsetSpec.latest())));
            premises.admin
                    .createTopics(some.stream().map(this::describe).toList())
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            // Brokers make their logs after the controller has answered.
            boolean served = Patience.until(
                    Patience.LONG,
                    () -> premises.admin
                            .listOffsets(ends)
                            .all()
                            .toCompletionStage()
                            .handle((result, failure) -> failure == null)
                            .toCompletableFuture()
                            .join());
            if (!served) {
                throw new IllegalStateException("expected Kafka to serve the new topics; found that it does not");
            }
        }
    }

    /** Returns the policy that the product proposes, in words. */
    String makeAll() throws IOException, InterruptedException {
        Policy proposed = proposedPolicy();
        if (premises.postgres.isPresent()) {
            markRowStore(premises.postgres.get());
        }
        CompletableFuture<Void> inKafka =
                CompletableFuture.runAsync(this::makeTopics, task -> new Thread(task).start());
        SideBySide.each(topics, UPLOADS, this::markFileStore);
        inKafka.join();
        SideBySide.each(batches(TABLES_IN_A_COMMIT), 4, some -> {
            List<Map<String, Object>> changes =
                    some.stream().map(topic -> definition(topic, proposed)).toList();
            Commit commit = Json.read(Json.write(Map.of("author", "bench-queries", "changes", changes)), Commit.class);
            premises.catalog.submit(commit).join().orThrow();
        });
        return "leave %s, every %s".formatted(proposed.leave(), proposed.every());
    }

    private NewTopic describe(Topic topic) {
        List<Integer> replicas = IntStream.range(0, workload.replicas)
                .mapToObj(copy -> (brokerOf(topic, workload) + copy) % workload.brokers)
                .toList();
        return new NewTopic(
                topic.name(),
                IntStream.range(0, topic.lanes()).boxed().collect(Collectors.toMap(lane -> lane, lane -> replicas)));
    }

    /** The product is asked, so that a run measures what a user gets who takes its advice. */
    private Policy proposedPolicy() throws IOException {
        String sample = "sample";
        premises.kafka.topics().create(sample, 1, Map.of());
        try (Producer<byte[], byte[]> producer = Producers.connect(premises.kafka.addresses())) {
            var unused = producer.send(new ProducerRecord<>(sample, "{\"id\": 1}".getBytes(StandardCharsets.UTF_8)));
        }
        String proposal = premises.product.run(
                "table", "create", "any.sample", "--from-topic", premises.kafkaLocation() + "/" + sample);
        Matcher policy = PROPOSED.matcher(proposal);
        if (!policy.find()) {
            throw new IOException("expected a move policy in the proposed definition; found " + proposal);
        }
        return new Policy(policy.group(1), policy.group(2));
    }

    private void markRowStore(PostgresServer server) throws IOException {
        Properties login = new Properties();
        login.putAll(server.settings());
        try (Connection database = DriverManager.getConnection("jdbc:" + server.location() + "/postgres", login);
                Statement statement = database.createStatement()) {
            statement.execute("CREATE SCHEMA \"" + MARKER + marker + "\"");
        } catch (SQLException e) {
            throw new IOException("could not mark the row store", e);
        }
    }

    private void markFileStore(Topic topic) {
        premises.bucket
                .client()
                .putObject(
                        put -> put.bucket(URI.create(premises.s3.location()).getHost())
                                .key(topic.name() + "/" + MARKER + marker),
                        RequestBody.empty());
    }

    private Map<String, Object> definition(Topic topic, Policy proposed) {
        String key = topic.isKeyed() ? "account" : "event_id";
        List<Map<String, Object>> columns = Records.fieldsOf(topic).stream()
                .map(field -> Map.<String, Object>of(
                        "name",
                        field.name(),
                        "type",
                        field.type(),
                        "key",
                        field.name().equals(key)))
                .toList();
        List<Map<String, Object>> sources = new ArrayList<>();
        sources.add(Map.of(
                "name",
                LOG,
                "kind",
                LOG,
                "lanes",
                topic.lanes(),
                "location",
                premises.kafkaLocation() + "/" + topic.name(),
                "bad_records",
                topic.setsAside ? "set_aside" : "stop",
                "move",
                move(topic, topic.hasRowStore ? ROWS : FILES, proposed)));
        if (topic.hasRowStore) {
            sources.add(Map.of(
                    "name",
                    ROWS,
                    "kind",
                    ROWS,
                    "lanes",
                    1,
                    "location",
                    premises.postgres.orElseThrow().location() + "/postgres",
                    "identity",
                    marker,
                    "move",
                    move(topic, FILES, proposed)));
        }
        sources.add(Map.of(
                "name",
                FILES,
                "kind",
                FILES,
                "location",
                premises.s3.location() + "/" + topic.name(),
                "identity",
                marker));
        Map<String, Object> change = new HashMap<>(
                Map.of("type", "create_table", "table", topic.table, "columns", columns, "sources", sources));
        if (topic.isKeyed()) {
            change.put(
                    "upsert",
                    Map.of("order_by", List.of("event_id"), "remember_deletes", UpsertSpec.USUALLY_REMEMBERED));
        }
        return change;
    }

    private MovePolicy move(Topic topic, String to, Policy proposed) {
        return new MovePolicy(
                to, spedUp(topic.group.leave, proposed.leave()), spedUp(topic.group.every, proposed.every()));
    }

    private TimeSpan spedUp(String chosen, String proposed) {
        return new TimeSpan(TimeSpan.parse(chosen.isEmpty() ? proposed : chosen).ms() / workload.policySpeedUp);
    }

    private List<List<Topic>> batches(int size) {
        return IntStream.iterate(0, from -> from < topics.size(), from -> from + size)
                .mapToObj(from -> topics.subList(from, Math.min(topics.size(), from + size)))
                .toList();
    }
}
