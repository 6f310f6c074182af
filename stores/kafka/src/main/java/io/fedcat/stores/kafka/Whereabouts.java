package io.fedcat.stores.kafka;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/** Which topic has a name, and which brokers lead its partitions. */
record Whereabouts(String identity, Uuid topicId, int partitions, List<Share> shares) {
    /** The partitions that one broker leads. */
    record Share(Node leader, List<Integer> lanes) {}

    /** It is empty while a partition has no leader. */
    static Optional<Whereabouts> of(String clusterId, TopicDescription topic) {
        Map<Node, List<Integer>> byLeader = new LinkedHashMap<>();
        for (TopicPartitionInfo partition : topic.partitions()) {
            Node leader = partition.leader();
            if (leader == null || leader.isEmpty()) {
                return Optional.empty();
            }
            byLeader.computeIfAbsent(leader, node -> new ArrayList<>()).add(partition.partition());
        }
        List<Share> shares = byLeader.entrySet().stream()
                .map(led -> new Share(led.getKey(), List.copyOf(led.getValue())))
                .toList();
        return shares.isEmpty()
                ? Optional.empty()
                : Optional.of(new Whereabouts(
                        Topic.identity(clusterId, topic.topicId()),
                        topic.topicId(),
                        topic.partitions().size(),
                        shares));
    }
}
