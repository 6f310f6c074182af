package io.fedcat.stores.kafka;

import static java.util.stream.Collectors.toMap;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.LaneVector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * What the brokers say of one topic. It counts only records below every open transaction.
 *
 * @param propagation how long to keep asking a broker that does not know the topic. Brokers learn of a new one in turn.
 */
record Topic(Clients clients, String name, Duration propagation) {
    private static final Duration BACKOFF = Duration.ofMillis(50);

    Topic(Clients clients, String name) {
        this(clients, name, Duration.ofSeconds(1));
    }

    TopicPartition partition(int lane) {
        return new TopicPartition(name, lane);
    }

    /** @throws MissingDataException if there is no such topic */
    TopicDescription describe() {
        try {
            return ask("describe " + name, questions -> questions.describe(name));
        } catch (StoreException e) {
            throw e.getCause() instanceof UnknownTopicOrPartitionException
                    ? new MissingDataException(
                            "expected the Kafka topic '%s'; found none. Create it first".formatted(name))
                    : e;
        }
    }

    /** The cluster's id and the topic's. A topic that is deleted and created again has another. */
    String identityOf(TopicDescription description) {
        return identity(clients.clusterId(), description.topicId());
    }

    static String identity(String clusterId, Uuid topicId) {
        return clusterId + "/" + topicId;
    }

    int partitions() {
        return describe().partitions().size();
    }

    /** How many partitions it has, which must be enough for a table's lanes. */
    int partitionsFor(int lanes) {
        return partitionsFor(describe(), lanes);
    }

    int partitionsFor(TopicDescription description, int lanes) {
        int partitions = description.partitions().size();
        if (partitions < lanes) {
            throw new MissingDataException(
                    "expected a partition of '%s' for each of %d lanes; found %d".formatted(name, lanes, partitions));
        }
        return partitions;
    }

    Config config() {
        return ask("read the settings of " + name, questions -> questions.settingsOf(name));
    }

    LaneVector starts(int lanes) {
        return LaneVector.of(offsets(0, lanes, OffsetSpec.earliest()));
    }

    /** A lane for which there is no partition starts at 0. */
    LaneVector starts(TopicDescription description, int lanes) {
        return padded(starts(Math.min(lanes, description.partitions().size())), lanes);
    }

    /** With zeros for the lanes that a table has beyond the topic's partitions. */
    static LaneVector padded(LaneVector ofPartitions, int lanes) {
        return LaneVector.of(IntStream.range(0, Math.max(lanes, ofPartitions.size()))
                .mapToLong(lane -> lane < ofPartitions.size() ? ofPartitions.get(lane) : 0)
                .toArray());
    }

    LaneVector ends(int lanes) {
        return LaneVector.of(offsets(0, lanes, OffsetSpec.latest()));
    }

    /** Unlike all else here, these count the records of open transactions, and those behind them. */
    LaneVector highWatermarks(int lanes) {
        return LaneVector.of(
                list(IntStream.range(0, lanes), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED).stream()
                        .mapToLong(ListOffsetsResultInfo::offset)
                        .toArray());
    }

    /** It is negative if there is no such record. */
    long offset(int lane, OffsetSpec which) {
        return offsets(lane, lane + 1, which)[0];
    }

    void deleteBelow(Map<Integer, Long> offsets) {
        Map<TopicPartition, RecordsToDelete> deletions = offsets.entrySet().stream()
                .collect(
                        toMap(lane -> partition(lane.getKey()), lane -> RecordsToDelete.beforeOffset(lane.getValue())));
        clients.change("trim " + name, admin -> admin.deleteRecords(deletions).all());
    }

    /** By lane, the first record whose timestamp is at or after a time. Its offset is negative if there is none. */
    Map<Integer, ListOffsetsResultInfo> firstFrom(List<Integer> lanes, long timeMs) {
        return byLane(lanes, OffsetSpec.forTimestamp(Math.max(0, timeMs)));
    }

    /** The end of each of these partitions, with the epoch of the leader that gave it. */
    List<ListOffsetsResultInfo> latest(int fromLane, int toLane) {
        return list(fromLane, toLane, OffsetSpec.latest());
    }

    Map<Integer, ListOffsetsResultInfo> latest(List<Integer> lanes) {
        return byLane(lanes, OffsetSpec.latest());
    }

    private Map<Integer, ListOffsetsResultInfo> byLane(List<Integer> lanes, OffsetSpec which) {
        List<Integer> distinct = lanes.stream().distinct().toList();
        List<ListOffsetsResultInfo> found =
                list(distinct.stream().mapToInt(lane -> lane), which, IsolationLevel.READ_COMMITTED);
        return IntStream.range(0, distinct.size()).boxed().collect(toMap(distinct::get, found::get));
    }

    private long[] offsets(int fromLane, int toLane, OffsetSpec which) {
        return list(fromLane, toLane, which).stream()
                .mapToLong(ListOffsetsResultInfo::offset)
                .toArray();
    }

    private List<ListOffsetsResultInfo> list(int fromLane, int toLane, OffsetSpec which) {
        return list(IntStream.range(fromLane, toLane), which, IsolationLevel.READ_COMMITTED);
    }

    private List<ListOffsetsResultInfo> list(IntStream lanes, OffsetSpec which, IsolationLevel isolation) {
        List<TopicPartition> partitions = lanes.mapToObj(this::partition).toList();
        String what = "list the offsets of " + name;
        Function<Questions, Future<List<ListOffsetsResultInfo>>> question =
                questions -> questions.offsets(partitions, which, isolation);
        return which instanceof OffsetSpec.TimestampSpec
                ? whileUnknown(() -> clients.askAlone(what, question))
                : ask(what, question);
    }

    private <T> T ask(String what, Function<Questions, Future<T>> question) {
        return whileUnknown(() -> clients.askTogether(what, question));
    }

    private <T> T whileUnknown(Supplier<T> request) {
        long since = System.nanoTime();
        while (true) {
            try {
                return request.get();
            } catch (StoreException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)
                        || System.nanoTime() - since > propagation.toNanos()) {
                    throw e;
                }
                LockSupport.parkNanos(BACKOFF.toNanos());
            }
        }
    }
}
