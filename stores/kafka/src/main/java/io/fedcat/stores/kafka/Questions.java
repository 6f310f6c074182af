package io.fedcat.stores.kafka;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** The questions that every log asks of an admin client, {@link Gathered} from all the threads of a process. */
final class Questions {
    private static final String CLUSTER = "cluster";

    private final Admin admin;
    private final Gathered<String, String> clusterIds;
    private final Gathered<String, TopicDescription> topics;
    private final Gathered<ConfigResource, Config> settings;
    private final Map<List<?>, Gathered<TopicPartition, ListOffsetsResultInfo>> offsets = new ConcurrentHashMap<>();

    Questions(Admin admin) {
        this.admin = admin;
        this.clusterIds =
                new Gathered<>(any -> Map.of(CLUSTER, admin.describeCluster().clusterId()));
        this.topics = new Gathered<>(names -> admin.describeTopics(names).topicNameValues());
        this.settings = new Gathered<>(names -> admin.describeConfigs(names).values());
    }

    boolean areTo(Admin other) {
        return admin.equals(other);
    }

    Future<String> clusterId() {
        return one(clusterIds, CLUSTER);
    }

    Future<TopicDescription> describe(String topic) {
        return one(topics, topic);
    }

    Future<Config> settingsOf(String topic) {
        return one(settings, new ConfigResource(ConfigResource.Type.TOPIC, topic));
    }

    /** In the order of the partitions. A search by time goes alone, since no other has the same time. */
    Future<List<ListOffsetsResultInfo>> offsets(
            List<TopicPartition> partitions, OffsetSpec which, IsolationLevel isolation) {
        Gathered<TopicPartition, ListOffsetsResultInfo> gathered = which instanceof OffsetSpec.TimestampSpec
                ? gatheringOffsets(which, isolation)
                : offsets.computeIfAbsent(
                        List.of(which.getClass(), isolation), absent -> gatheringOffsets(which, isolation));
        return gathered.ask(partitions);
    }

    private Gathered<TopicPartition, ListOffsetsResultInfo> gatheringOffsets(
            OffsetSpec which, IsolationLevel isolation) {
        return new Gathered<>(partitions -> {
            ListOffsetsResult result = admin.listOffsets(
                    partitions.stream().collect(toMap(partition -> partition, partition -> which)),
                    new ListOffsetsOptions(isolation));
            return partitions.stream().collect(toMap(partition -> partition, result::partitionResult));
        });
    }

    private static <K, V> CompletableFuture<V> one(Gathered<K, V> gathered, K key) {
        return gathered.ask(List.of(key)).thenApply(answers -> answers.get(0));
    }
}
