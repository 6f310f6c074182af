package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import io.fedcat.stores.kafka.BrokerConnections.Wanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;

/**
 * Fetches published ranges of many partitions, with a request or two to each broker. The requests name the topic by its id, and each
 * partition by the leader epoch under which its range was published, and afterwards the batch that was marked must be there. No further
 * check is needed then. Any range that this does not settle is left for a {@link CheckedCursor} to read, or to explain.
 */
final class RangeFetch {
    /** For the records before a range in its first batch, and after it in its last. */
    private static final int SPARE_BYTES = 32 << 10;

    private final Topic topic;
    private final TopicChecks checks;

    /** A broker refuses what is out of date in it, so it is kept until that happens. */
    private volatile @Nullable TopicDescription known;

    /** As the last fetch found it. A broker sends as much as is asked for, wherever a range ends. */
    private volatile long bytesPerRecord = 256;

    private record Lane(LaneRange range, Leader leader, FetchedLane fetched) {}

    RangeFetch(Topic topic, TopicChecks checks) {
        this.topic = topic;
        this.checks = checks;
    }

    /** About how many positions so many bytes hold. */
    long positionsIn(long bytes) {
        return Math.max(1, bytes / bytesPerRecord);
    }

    /** All the committed records of some of the ranges. */
    Map<LaneRange, FetchedLane> fetch(List<LaneRange> ranges) {
        FetchedLane.Room room = new FetchedLane.Room(
                ExpansionLimit.of(topic.clients().settings()).bytes());
        Map<LaneRange, FetchedLane> fetched = new HashMap<>();
        byBroker(ranges, positionsIn(room.left())).forEach((node, lanes) -> {
            try {
                List<Lane> settled = topic.clients().withConnections(brokers -> fetch(brokers, node, lanes, room));
                settled.forEach(lane -> fetched.put(lane.range(), lane.fetched()));
                if (settled.size() < lanes.size()) {
                    known = null;
                }
            } catch (KafkaException | LinkageError forACursorToExplain) {
                known = null;
            }
        });
        return fetched;
    }

    private List<Lane> fetch(BrokerConnections brokers, Node node, List<Lane> lanes, FetchedLane.Room room) {
        Map<Integer, Long> logEnds = new HashMap<>();
        List<Lane> open = lanes;
        for (int round = 0; !open.isEmpty(); round++) {
            Map<Integer, PartitionData> replies = brokers.committed(node, wantedOf(open, round), room.left());
            List<Lane> rest = new ArrayList<>();
            boolean hasMoved = false;
            for (Lane lane : open) {
                PartitionData reply = replies.get(lane.range().lane());
                if (reply != null) {
                    logEnds.put(lane.range().lane(), reply.highWatermark());
                    hasMoved |= lane.fetched().add(reply, lane.range().to(), room);
                    if (!lane.fetched().covers(lane.range())) {
                        rest.add(lane);
                    }
                }
            }
            open = hasMoved ? rest : List.of();
        }
        learnSizes(lanes);
        return marked(
                brokers,
                node,
                lanes.stream()
                        .filter(lane -> lane.fetched().covers(lane.range()))
                        .toList(),
                logEnds);
    }

    /** Each further round asks for twice as much, since the first guess was too low. */
    private List<Wanted> wantedOf(List<Lane> lanes, int round) {
        return lanes.stream()
                .map(lane -> new Wanted(
                        lane.leader(),
                        lane.fetched().end(),
                        ((lane.range().to() - lane.fetched().end()) * bytesPerRecord * 9 / 8 + SPARE_BYTES)
                                << Math.min(round, 10)))
                .toList();
    }

    private void learnSizes(List<Lane> lanes) {
        long bytes =
                lanes.stream().mapToLong(lane -> lane.fetched().storedBytes()).sum();
        long positions = lanes.stream()
                .mapToLong(lane -> lane.fetched().storedPositions())
                .sum();
        if (positions > 0) {
            bytesPerRecord = 1 + bytes / positions;
        }
    }

    /** Those whose marked batch is their last, or is found by one more request. The mark has only some bits of its end. */
    private static List<Lane> marked(
            BrokerConnections brokers, Node node, List<Lane> whole, Map<Integer, Long> logEnds) {
        List<Lane> settled = new ArrayList<>();
        Map<Leader, Long> later = new HashMap<>();
        for (Lane lane : whole) {
            BatchMark mark = BatchMark.of(lane.range().revision());
            long[] ends = mark.endsBetween(
                    lane.range().to(), logEnds.getOrDefault(lane.range().lane(), 0L));
            if (mark.isConfirmedBy(requireNonNull(lane.fetched().last()))) {
                settled.add(lane);
            } else if (ends.length > 0) {
                later.put(lane.leader(), ends[0] - 1);
            }
        }
        Map<Integer, Batch> found = brokers.batchesAt(node, later);
        for (Lane lane : whole) {
            Batch batch = found.get(lane.range().lane());
            if (batch != null && BatchMark.of(lane.range().revision()).isConfirmedBy(batch)) {
                settled.add(lane);
            }
        }
        return settled;
    }

    /** A request can name a partition only once. */
    private Map<Node, List<Lane>> byBroker(List<LaneRange> ranges, long mostPositions) {
        Map<Node, List<Lane>> byBroker = new HashMap<>();
        Set<Integer> lanes = new HashSet<>();
        long left = mostPositions;
        for (LaneRange range : ranges) {
            if (range.length() > 0
                    && range.length() <= left
                    && BatchMark.of(range.revision()).epoch() >= 0
                    && lanes.add(range.lane())) {
                left -= range.length();
                leaderOf(range)
                        .ifPresent(leader -> byBroker.computeIfAbsent(leader.node(), node -> new ArrayList<>())
                                .add(new Lane(range, leader, new FetchedLane(range.from()))));
            }
        }
        return byBroker;
    }

    private Optional<Leader> leaderOf(LaneRange range) {
        TopicDescription description = known;
        if (description == null) {
            description = checks.requireSameTopic();
            known = description;
        }
        Node node = range.lane() < description.partitions().size()
                ? description.partitions().get(range.lane()).leader()
                : null;
        if (node == null || node.isEmpty()) {
            known = null;
            return Optional.empty();
        }
        return Optional.of(new Leader(
                node,
                description.topicId(),
                topic.partition(range.lane()),
                Optional.of(BatchMark.of(range.revision()).epoch())));
    }
}
