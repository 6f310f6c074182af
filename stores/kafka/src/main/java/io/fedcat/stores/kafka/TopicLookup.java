package io.fedcat.stores.kafka;

import io.fedcat.stores.StoreAnswers;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Asks a broker about thousands of topics in one request, at a fraction of what an admin client spends on each. Any thread may use it. */
final class TopicLookup {
    /** One reply for so many stays far below the {@link DecodingLimit}, unless each has hundreds of partitions. */
    static final int PAGE = 500;

    private static final int TRIES = 3;

    /** The id and the replicas count only without an error. */
    record Found(Errors error, String topicId, int replicas) {
        /** Also if its name is too long for a topic. It is false if the login may not ask. */
        boolean isAbsent() {
            return error == Errors.UNKNOWN_TOPIC_OR_PARTITION || error == Errors.INVALID_TOPIC_EXCEPTION;
        }

        boolean exists() {
            return error == Errors.NONE;
        }
    }

    private final Clients clients;
    private volatile List<Node> brokers = List.of();

    TopicLookup(Clients clients) {
        this.clients = clients;
    }

    int brokers() {
        return known().size();
    }

    /** It has each of the names. */
    Map<String, Found> of(Collection<String> names) {
        List<String> asked = names.stream().distinct().toList();
        Map<String, Found> found = new HashMap<>();
        asked.forEach(name -> found.put(name, new Found(Errors.UNKNOWN_SERVER_ERROR, "", 0)));
        for (int first = 0; first < asked.size(); first += PAGE) {
            for (var topic : ask(asked.subList(first, Math.min(asked.size(), first + PAGE)))
                    .data()
                    .topics()) {
                int replicas = topic.partitions().stream()
                        .mapToInt(partition -> partition.replicaNodes().size())
                        .min()
                        .orElse(1);
                found.replace(
                        topic.name(),
                        new Found(
                                Errors.forCode(topic.errorCode()),
                                topic.topicId().toString(),
                                replicas));
            }
        }
        return found;
    }

    private MetadataResponse ask(List<String> names) {
        for (int tried = 1; ; tried++) {
            List<Node> all = known();
            Node node = all.get(ThreadLocalRandom.current().nextInt(all.size()));
            try {
                MetadataResponse reply = (MetadataResponse)
                        clients.withConnections(lines -> lines.send(node, new MetadataRequest.Builder(names, false)));
                StoreAnswers.noteOne();
                brokers = List.copyOf(reply.brokers());
                return reply;
            } catch (KafkaException e) {
                brokers = all.stream().filter(other -> !other.equals(node)).toList();
                if (tried == TRIES || Thread.currentThread().isInterrupted()) {
                    throw clients.failure("look topics up", e);
                }
            }
        }
    }

    private List<Node> known() {
        List<Node> all = brokers;
        if (all.isEmpty()) {
            all = List.copyOf(clients.ask(
                    "list the brokers", admin -> admin.describeCluster().nodes()));
            if (all.isEmpty()) {
                throw clients.failure("list the brokers", new KafkaException("found none"));
            }
            brokers = all;
        }
        return all;
    }
}
