package io.fedcat.local.stores;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.fedcat.local.LocalClusterException;
import io.fedcat.local.Patience;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Administers the topics of a local Kafka. Each method returns once its effect can be seen. */
public final class KafkaTopics {
    private final String addresses;
    private final int replicas;

    KafkaTopics(String addresses, int replicas) {
        this.addresses = addresses;
        this.replicas = replicas;
    }

    /** Creates a topic with a replica on every broker, and returns its location once every partition is served. */
    public String create(String name, int partitions, Map<String, String> config) {
        NewTopic topic = new NewTopic(name, partitions, (short) replicas).configs(config);
        Map<TopicPartition, OffsetSpec> ends = IntStream.range(0, partitions)
                .boxed()
                .collect(toMap(partition -> new TopicPartition(name, partition), partition -> OffsetSpec.latest()));
        await("serve the new topic " + name, admin -> {
            // The outcome does not matter: a request that is sent again finds that the topic exists.
            succeeds(admin.createTopics(List.of(topic)).all());
            return succeeds(admin.listOffsets(ends).all());
        });
        return "kafka://" + addresses + "/" + name;
    }

    /** Changes some of a topic's properties. */
    public void configure(String name, Map<String, String> config) {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        List<AlterConfigOp> changes = config.entrySet().stream()
                .map(entry ->
                        new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        await(
                "accept %s for the topic %s".formatted(config, name),
                admin -> succeeds(admin.incrementalAlterConfigs(Map.of(topic, changes))
                                .all())
                        && result(admin.describeConfigs(List.of(topic)).all())
                                .map(all -> all.get(topic))
                                .filter(shown -> config.entrySet().stream()
                                        .allMatch(entry -> entry.getValue()
                                                .equals(shown.get(entry.getKey())
                                                        .value())))
                                .isPresent());
    }

    /** Waits until every replica of the topic is in sync, after which any one broker may be killed. */
    public void awaitInSync(String name) {
        await(
                "have every replica of %s in sync".formatted(name),
                admin -> describe(admin, name)
                        .filter(topic -> topic.partitions().stream()
                                .allMatch(partition -> partition.isr().size() == replicas))
                        .isPresent());
    }

    /** The id of the broker that leads a partition. */
    public int leader(String name, int partition) {
        int[] leader = new int[1];
        await("name a leader for partition %d of %s".formatted(partition, name), admin -> {
            leader[0] = describe(admin, name)
                    .map(topic -> topic.partitions().get(partition).leader())
                    .map(Node::id)
                    .orElse(-1);
            return leader[0] >= 0;
        });
        return leader[0];
    }

    private static Optional<TopicDescription> describe(Admin admin, String name) {
        return result(requireNonNull(
                admin.describeTopics(List.of(name)).topicNameValues().get(name)));
    }

    private void await(String what, Predicate<Admin> condition) {
        Admin admin = Admin.create(Map.of("bootstrap.servers", addresses));
        try {
            if (!Patience.until(Patience.LONG, () -> condition.test(admin))) {
                throw new LocalClusterException("Kafka did not " + what);
            }
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private static boolean succeeds(KafkaFuture<?> call) {
        return result(call.thenApply(ignored -> true)).isPresent();
    }

    private static <T> Optional<T> result(KafkaFuture<T> call) {
        return call.toCompletionStage()
                .handle((result, failure) -> Optional.ofNullable(result))
                .toCompletableFuture()
                .join();
    }
}
