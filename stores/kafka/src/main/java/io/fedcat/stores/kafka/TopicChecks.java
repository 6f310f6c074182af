package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogErrors;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import io.fedcat.stores.kafka.BrokerConnections.EpochEnd;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Checks that a topic still holds the records that a table published from it.
 *
 * <ul>
 *   <li>A topic that was created again has another id.
 *   <li>A partition loses records only when its leader changes. The table records the leader epoch of each lane's last
 *       published offset. If the partition has that epoch up to that offset, then all before it is unchanged too, by the
 *       rule by which Kafka's own replicas agree.
 *   <li>That rule fails for a broker that was put back from a copy. So the table also records the checksum of the last
 *       published batch. A {@link BatchMark} holds both.
 *   <li>Every offset of a partition that was never compacted is in a stored batch, also those of markers and aborted records.
 * </ul>
 */
final class TopicChecks {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BACKOFF = Duration.ofMillis(100);

    private final Topic topic;
    private final LogErrors errors;

    /** By lane. An epoch that has ended stays as it is while one leader leads, so a quiet lane is asked about only once. */
    private final Map<Integer, KnownEnd> knownEnds = new ConcurrentHashMap<>();

    private record KnownEnd(Leader leader, int epoch, EpochEnd end) {}

    TopicChecks(Topic topic, LogErrors errors) {
        this.topic = topic;
        this.errors = errors;
    }

    /** Describes the topic, which must be the one that the table knows. */
    TopicDescription requireSameTopic() {
        TopicDescription description;
        try {
            description = topic.describe();
        } catch (MissingDataException none) {
            errors.requireIdentity(null);
            throw none;
        }
        errors.requireIdentity(topic.identityOf(description));
        return description;
    }

    /**
     * See {@link io.fedcat.stores.LogStore#check}.
     *
     * @param idleToo whether to fetch the last batch of a lane that has not grown
     */
    LogEnds check(LaneBounds published, boolean idleToo) {
        return retrying(() -> {
            TopicDescription description = requireSameTopic();
            // A lane that never had a record has lost nothing, and may get its partition later.
            int partitions = topic.partitionsFor(description, lanesUpToLastUsed(published));
            int lanes = Math.min(published.count(), partitions);
            TopicPolicy.of(topic);
            LaneVector first = topic.starts(lanes);
            List<ListOffsetsResultInfo> latest = topic.latest(0, partitions);
            List<LaneRange> shown = IntStream.range(0, lanes)
                    .mapToObj(lane -> new LaneRange(
                            lane, published.start().get(lane), published.end().get(lane), published.revisionOf(lane)))
                    .toList();
            for (LaneRange range : shown) {
                requireSameEpochs(description, range, latest.get(range.lane()));
                if (first.get(range.lane()) > range.from()) {
                    throw errors.deleted(range.lane(), range.from(), first.get(range.lane()));
                }
            }
            // The new marks are taken first, so that they cannot be of a log that was put back after the old were
            // tested.
            long[] revisions = marksAtEnds(description, shown, latest, first, idleToo);
            requireSameBatches(
                    description,
                    shown.stream()
                            .filter(range -> idleToo || latest.get(range.lane()).offset() > range.to())
                            .toList(),
                    latest,
                    first);
            LaneVector ends = LaneVector.of(
                    latest.stream().mapToLong(ListOffsetsResultInfo::offset).toArray());
            return new LogEnds(
                    topic.identityOf(description),
                    Topic.padded(ends, published.count()),
                    Topic.padded(LaneVector.of(revisions), published.count()));
        });
    }

    private static int lanesUpToLastUsed(LaneBounds published) {
        return IntStream.range(0, published.count())
                .filter(lane -> published.end().get(lane) > 0 || published.revisionOf(lane) != 0)
                .map(lane -> lane + 1)
                .max()
                .orElse(0);
    }

    /** Checks that the records of a range that were fetched before this call are those that were published. */
    void requirePublished(LaneRange range) {
        retrying(() -> {
            TopicDescription description = requireSameTopic();
            if (range.revision() > 0) {
                ListOffsetsResultInfo now =
                        topic.latest(range.lane(), range.lane() + 1).get(0);
                requireSameEpochs(description, range, now);
                requireMarkedBatch(description, range, now);
            }
            return description;
        });
    }

    /** Checks one record too, since the partition may have gone back to the right replica after a wrong one was read. */
    void requirePublished(LaneRange range, long offset, Optional<Integer> epoch) {
        int published = BatchMark.of(range.revision()).epoch();
        if (published >= 0 && epoch.orElse(0) > published) {
            throw errors.truncated(range.lane(), range.to(), "a later leader's record at " + offset);
        }
    }

    /** Checks that only transactions took the offsets without a committed record in this part of a lane. */
    void requireUncompacted(int lane, long from, long to) {
        for (long covered = from; covered < to; ) {
            for (Batch batch : batchesFrom(lane, covered)) {
                if (covered < to && (batch.first() > covered || !batch.whole())) {
                    throw new MissingDataException(
                            ("expected every offset of %s from %d to %d to be stored; found that compaction has removed"
                                            + " records. Set the topic's cleanup.policy to delete. Then, to go on with the"
                                            + " records that are left, add the option gaps=ignore to the source's location"
                                            + " with 'fedcat table relocate' until they have moved")
                                    .formatted(topic.partition(lane), covered, to));
                }
                covered = batch.end();
            }
        }
    }

    /** The most telling error for a range that a consumer could not read. */
    MissingDataException explain(LaneRange range, MissingDataException unread) {
        requirePublished(range);
        long first = topic.starts(range.lane() + 1).get(range.lane());
        return first > range.from() ? errors.deleted(range.lane(), range.from(), first) : unread;
    }

    private List<Batch> batchesFrom(int lane, long offset) {
        return retrying(() -> {
            Leader leader = leader(requireSameTopic(), lane, Optional.empty());
            List<Batch> batches;
            try {
                batches = topic.clients().withConnections(brokers -> brokers.batchesFrom(leader, offset));
            } catch (OffsetOutOfRangeException e) {
                throw new MissingDataException(
                        "expected %s to have offset %d; found that it has gone since it was read"
                                .formatted(topic.partition(lane), offset),
                        e);
            }
            if (batches.isEmpty()) {
                throw new OffsetNotAvailableException("the leader gave no batch from offset " + offset);
            }
            return batches;
        });
    }

    /** The revision to record with each lane's present end. A lane that was attached at its end has none yet, and gets one too. */
    private long[] marksAtEnds(
            TopicDescription description,
            List<LaneRange> shown,
            List<ListOffsetsResultInfo> latest,
            LaneVector first,
            boolean idleToo) {
        Map<Integer, Long> unmarked = new HashMap<>();
        for (LaneRange range : shown) {
            long end = latest.get(range.lane()).offset();
            // The mark of an earlier release has no checksum, and a quiet lane would never get a better one.
            boolean isWeak = range.revision() == 0
                    || (idleToo && !BatchMark.of(range.revision()).hasChecksum());
            if ((end > range.to() || isWeak) && end > first.get(range.lane())) {
                unmarked.put(range.lane(), end);
            }
        }
        Map<Integer, Batch> last =
                lastBatches(description, unmarked, lane -> latest.get(lane).leaderEpoch());
        long[] revisions = new long[latest.size()];
        for (LaneRange range : shown) {
            ListOffsetsResultInfo now = latest.get(range.lane());
            // A lane that was trimmed empty has no batch to mark, but its epoch still tells a truncation.
            boolean keepsItsMark = now.offset() == range.to()
                    && !unmarked.containsKey(range.lane())
                    && (range.revision() != 0 || now.offset() == 0);
            revisions[range.lane()] = keepsItsMark
                    ? range.revision()
                    : BatchMark.at(now.offset(), epochAtEnd(description, range, now), last.get(range.lane()))
                            .revision();
        }
        return revisions;
    }

    /** @param shown each of these ends where its lane was published */
    private void requireSameBatches(
            TopicDescription description, List<LaneRange> shown, List<ListOffsetsResultInfo> latest, LaneVector first) {
        Map<Integer, Long> marked = new HashMap<>();
        for (LaneRange range : shown) {
            if (BatchMark.of(range.revision()).hasChecksum() && range.to() > first.get(range.lane())) {
                marked.put(range.lane(), range.to());
            }
        }
        Map<Integer, Batch> last =
                lastBatches(description, marked, lane -> latest.get(lane).leaderEpoch());
        for (LaneRange range : shown) {
            if (BatchMark.of(range.revision()).isContradictedBy(range.to(), last.get(range.lane()))) {
                throw errors.truncated(range.lane(), range.to(), "other records there");
            }
        }
    }

    /** A reader's range may stop before the published end, of which the mark has only some bits. */
    private void requireMarkedBatch(TopicDescription description, LaneRange range, ListOffsetsResultInfo now) {
        BatchMark mark = BatchMark.of(range.revision());
        if (!mark.hasChecksum()) {
            return;
        }
        long[] ends = mark.endsBetween(Math.max(1, range.to()), now.offset());
        for (long end : ends) {
            Map<Integer, Batch> last = lastBatches(description, Map.of(range.lane(), end), lane -> now.leaderEpoch());
            if (!mark.isContradictedBy(end, last.get(range.lane()))) {
                return;
            }
        }
        throw errors.truncated(
                range.lane(), range.to(), ends.length == 0 ? "that it ends at " + now.offset() : "other records there");
    }

    /** By lane, the stored batch that holds each range's last offset. */
    Map<Integer, Batch> lastBatches(List<LaneRange> ranges) {
        return retrying(() -> lastBatches(
                requireSameTopic(),
                ranges.stream().collect(Collectors.toMap(LaneRange::lane, LaneRange::to)),
                lane -> Optional.empty()));
    }

    /** By lane, the stored batch that holds the offset before an end. A lane in which that is trimmed has none. */
    private Map<Integer, Batch> lastBatches(
            TopicDescription description, Map<Integer, Long> ends, IntFunction<Optional<Integer>> epochOfLane) {
        Map<Node, Map<Leader, Long>> byBroker = new HashMap<>();
        ends.forEach((lane, end) -> {
            Leader leader = leader(description, lane, epochOfLane.apply(lane));
            byBroker.computeIfAbsent(leader.node(), node -> new HashMap<>()).put(leader, end - 1);
        });
        Map<Integer, Batch> last = new HashMap<>();
        byBroker.forEach((node, offsets) ->
                last.putAll(topic.clients().withConnections(brokers -> brokers.batchesAt(node, offsets))));
        ends.forEach((lane, end) -> {
            if (!last.containsKey(lane) && topic.offset(lane, OffsetSpec.earliest()) < end) {
                throw new OffsetNotAvailableException(topic.partition(lane) + " became shorter during the check");
            }
        });
        return last;
    }

    void requireSameEpochs(TopicDescription description, LaneRange range, ListOffsetsResultInfo now) {
        if (now.offset() < range.to()) {
            throw errors.truncated(range.lane(), range.to(), "that it ends at " + now.offset());
        }
        int epoch = BatchMark.of(range.revision()).epoch();
        if (epoch < 0 || now.leaderEpoch().orElse(epoch) == epoch) {
            return;
        }
        Leader leader = leader(description, range.lane(), now.leaderEpoch());
        KnownEnd known = knownEnds.get(range.lane());
        if (known == null || known.epoch != epoch || !known.leader.equals(leader)) {
            known = new KnownEnd(leader, epoch, endOf(leader, epoch));
            knownEnds.put(range.lane(), known);
        }
        if (known.end.epoch() != epoch) {
            throw errors.truncated(range.lane(), range.to(), "none of the records of leader epoch " + epoch);
        }
        if (known.end.offset() < range.to()) {
            throw errors.truncated(
                    range.lane(), range.to(), "a later leader's records from %d on".formatted(known.end.offset()));
        }
    }

    /** The last offset may be older than the present leader, whose epoch a later leader's log need not have at all. */
    private int epochAtEnd(TopicDescription description, LaneRange shown, ListOffsetsResultInfo now) {
        int epoch = now.leaderEpoch().orElse(-1);
        while (epoch > Math.max(0, BatchMark.of(shown.revision()).epoch())) {
            EpochEnd earlier = endOf(leader(description, shown.lane(), now.leaderEpoch()), epoch - 1);
            if (earlier.offset() < now.offset()) {
                break;
            }
            epoch = earlier.epoch();
        }
        return epoch;
    }

    private EpochEnd endOf(Leader leader, int epoch) {
        return topic.clients().withConnections(brokers -> brokers.endOf(leader, epoch));
    }

    Leader leader(TopicDescription description, int lane, Optional<Integer> epoch) {
        Node node = description.partitions().get(lane).leader();
        if (node == null || node.isEmpty()) {
            throw new LeaderNotAvailableException(topic.partition(lane) + " has no leader");
        }
        return new Leader(node, description.topicId(), topic.partition(lane), epoch);
    }

    /** Starts a check over when a leader changes during it. */
    private <T> T retrying(Supplier<T> check) {
        long since = System.nanoTime();
        while (true) {
            try {
                return check.get();
            } catch (KafkaException e) {
                if (!(e instanceof RetriableException)
                        || Thread.currentThread().isInterrupted()
                        || System.nanoTime() - since > PATIENCE.toNanos()) {
                    throw topic.clients().failure("check " + topic.name(), e);
                }
                LockSupport.parkNanos(BACKOFF.toNanos());
            } catch (LinkageError e) {
                throw new StoreException(
                        "expected the kafka-clients that fedcat was built with; found another version first on the class path",
                        e);
            }
        }
    }
}
