package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** What the brokers say of one topic. It counts only records below every open transaction. */
record Topic(Clients clients, String name) {
    TopicPartition partition(int lane) {
        return new TopicPartition(name, lane);
    }

    /** @throws MissingDataException if there is no such topic */
    TopicDescription describe() {
        try {
            return requireNonNull(clients.await(
                            "describe " + name,
                            clients.admin().describeTopics(List.of(name)).allTopicNames())
                    .get(name));
        } catch (StoreException e) {
            throw e.getCause() instanceof UnknownTopicOrPartitionException
                    ? new MissingDataException(
                            "expected the Kafka topic '%s'; found none. Create it first".formatted(name))
                    : e;
        }
    }

    int partitions() {
        return describe().partitions().size();
    }

    /** How many partitions it has, which must be enough for a table's lanes. */
    int partitionsFor(int lanes) {
        int partitions = partitions();
        if (partitions < lanes) {
            throw new MissingDataException(
                    "expected a partition of '%s' for each of %d lanes; found %d".formatted(name, lanes, partitions));
        }
        return partitions;
    }

    Config config() {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        return requireNonNull(clients.await(
                        "read the settings of " + name,
                        clients.admin().describeConfigs(List.of(topic)).all())
                .get(topic));
    }

    LaneVector starts(int lanes) {
        return LaneVector.of(offsets(0, lanes, OffsetSpec.earliest()));
    }

    LaneVector ends(int lanes) {
        return LaneVector.of(offsets(0, lanes, OffsetSpec.latest()));
    }

    /** It is negative if there is no such record. */
    long offset(int lane, OffsetSpec which) {
        return offsets(lane, lane + 1, which)[0];
    }

    void deleteBelow(Map<Integer, Long> offsets) {
        Map<TopicPartition, RecordsToDelete> deletions = offsets.entrySet().stream()
                .collect(
                        toMap(lane -> partition(lane.getKey()), lane -> RecordsToDelete.beforeOffset(lane.getValue())));
        clients.await("trim " + name, clients.admin().deleteRecords(deletions).all());
    }

    private long[] offsets(int fromLane, int toLane, OffsetSpec which) {
        List<TopicPartition> partitions =
                IntStream.range(fromLane, toLane).mapToObj(this::partition).toList();
        Map<TopicPartition, ListOffsetsResultInfo> found = clients.await(
                "list the offsets of " + name,
                clients.admin()
                        .listOffsets(
                                partitions.stream().collect(toMap(partition -> partition, partition -> which)),
                                new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                        .all());
        return partitions.stream()
                .mapToLong(partition -> requireNonNull(found.get(partition)).offset())
                .toArray();
    }
}
