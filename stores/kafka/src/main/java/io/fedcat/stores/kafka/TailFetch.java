package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import io.fedcat.stores.kafka.BrokerConnections.Wanted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Gets a publisher the new records of some partitions, with their marks. It asks for their ends, and then fetches those that have grown
 * from their last published offset on. So one reply shows both that the marked batch is still there and what follows it. Whatever is
 * unusual is left to {@link TopicChecks#check}, which also explains it.
 */
final class TailFetch {
    /** How late a topic that has become compacted, or has lost published records to its own retention, may be noticed here. Readers notice at once. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(2);

    private final Topic topic;
    private final TopicChecks checks;
    private final AtomicLong turn = new AtomicLong();
    private final Map<Integer, Long> lastTurns = new ConcurrentHashMap<>();
    private volatile @Nullable Known known;

    /**
     * @param unsettled the lanes about which it says nothing
     * @param waiting what was unpublished just before the fetch
     */
    record Tail(String identity, Map<LaneRange, FetchedLane> grown, List<Integer> unsettled, List<LaneRange> waiting) {
        long left() {
            Map<Integer, Long> reached = new HashMap<>();
            grown.keySet().forEach(range -> reached.put(range.lane(), range.to()));
            return waiting.stream()
                    .filter(range -> !unsettled.contains(range.lane()))
                    .mapToLong(range -> Math.max(0, range.to() - reached.getOrDefault(range.lane(), range.from())))
                    .sum();
        }
    }

    private record Known(TopicDescription description, LaneVector starts, long readAtNanos) {}

    /** @param end of its partition, just before the fetch */
    private record Lane(LaneRange shown, long end, Leader leader) {
        long waiting() {
            return end - shown.to();
        }

        /** The new positions, which may be none, with the mark at their end. */
        LaneRange reachedBy(FetchedLane fetched) {
            return new LaneRange(
                    shown.lane(),
                    shown.to(),
                    fetched.end(),
                    fetched.end() > shown.to() ? fetched.revision() : shown.revision());
        }
    }

    TailFetch(Topic topic, TopicChecks checks) {
        this.topic = topic;
        this.checks = checks;
    }

    /** It is empty if no lane could be settled. */
    Optional<Tail> fetch(LaneBounds published, List<Integer> lanes, long mostBytes) {
        try {
            Known now = recent();
            Tail tail = new Tail(
                    topic.identityOf(now.description()), new HashMap<>(), new ArrayList<>(), new ArrayList<>());
            Map<Node, List<Lane>> grown = grownOf(now, published, lanes, tail);
            long bytes = Math.min(
                    mostBytes, ExpansionLimit.of(topic.clients().settings()).bytes());
            grown.forEach((node, some) ->
                    fetch(node, some, Math.min(bytes / grown.size(), BrokerConnections.MAX_RESPONSE_BYTES), tail));
            if (!tail.unsettled().isEmpty()) {
                known = null;
            }
            return Optional.of(tail);
        } catch (StoreException | KafkaException | LinkageError e) {
            known = null;
            if (e instanceof StoreException failure && !(e instanceof MissingDataException)) {
                // A broker that is down has been waited for once already.
                throw failure;
            }
            return Optional.empty();
        }
    }

    private Known recent() {
        Known last = known;
        if (last == null || System.nanoTime() - last.readAtNanos() > KEPT_FOR.toNanos()) {
            TopicDescription description = checks.requireSameTopic();
            TopicPolicy.of(topic);
            last = new Known(description, topic.starts(description.partitions().size()), System.nanoTime());
            known = last;
        }
        return last;
    }

    private Map<Node, List<Lane>> grownOf(Known now, LaneBounds published, List<Integer> lanes, Tail tail) {
        Map<Integer, ListOffsetsResultInfo> latest = topic.latest(
                lanes.stream().filter(lane -> lane < now.starts().size()).toList());
        Map<Node, List<Lane>> grown = new HashMap<>();
        for (int lane : lanes) {
            LaneRange shown = new LaneRange(
                    lane, published.start().get(lane), published.end().get(lane), published.revisionOf(lane));
            ListOffsetsResultInfo end = latest.get(lane);
            if (end == null && shown.to() == 0 && shown.revision() == 0) {
                continue;
            }
            if (end == null || now.starts().get(lane) > shown.from() || (shown.revision() == 0 && shown.to() > 0)) {
                tail.unsettled().add(lane);
                continue;
            }
            checks.requireSameEpochs(now.description(), shown, end);
            if (end.offset() > shown.to()) {
                tail.waiting().add(LaneRange.of(lane, shown.to(), end.offset()));
                Leader leader = checks.leader(now.description(), lane, end.leaderEpoch());
                grown.computeIfAbsent(leader.node(), node -> new ArrayList<>())
                        .add(new Lane(shown, end.offset(), leader));
            }
        }
        return grown;
    }

    private void fetch(Node node, List<Lane> lanes, long mostBytes, Tail tail) {
        // A broker fills its reply in this order, so the lanes of a backlog take turns.
        Map<Integer, Long> turns = Map.copyOf(lastTurns);
        lanes.sort(Comparator.comparing(lane -> turns.getOrDefault(lane.shown().lane(), 0L)));
        ToLongFunction<Lane> roomOf = roomOfEach(lanes, mostBytes);
        List<Wanted> wanted = lanes.stream()
                .map(lane -> new Wanted(
                        lane.leader(),
                        lane.shown().to() - (isAnchored(lane.shown()) ? 1 : 0),
                        roomOf.applyAsLong(lane)))
                .toList();
        Map<Integer, PartitionData> replies =
                topic.clients().withConnections(brokers -> brokers.committed(node, wanted, mostBytes));
        FetchedLane.Room room = new FetchedLane.Room(mostBytes);
        Map<Lane, FetchedLane> sound = new HashMap<>();
        for (Lane lane : lanes) {
            LaneRange shown = lane.shown();
            PartitionData reply = replies.get(shown.lane());
            FetchedLane fetched = new FetchedLane(shown.to());
            long eachAtMost = roomOf.applyAsLong(lane);
            if (reply == null || reply.logStartOffset() > shown.from() || contradicts(reply, lane)) {
                tail.unsettled().add(shown.lane());
            } else if (!fetched.add(reply, Long.MAX_VALUE, room)
                    && FetchResponse.recordsSize(reply) >= eachAtMost
                    && room.left() > eachAtMost) {
                // Its next batch is too large.
                tail.unsettled().add(shown.lane());
            } else {
                sound.put(lane, fetched);
            }
        }
        boolean wasFull = sizeOf(replies) > mostBytes / 2 || room.left() < mostBytes / 2;
        // A lane that begins at a file's end would otherwise wait for as long as others fill the replies.
        Map<Lane, FetchedLane> goingOn = new HashMap<>(sound);
        if (wasFull) {
            goingOn.entrySet()
                    .removeIf(lane -> !hasOnlyPublishedBatches(
                            Objects.requireNonNull(
                                    replies.get(lane.getKey().shown().lane())),
                            lane.getKey()));
        }
        long more = mostBytes / 2;
        FetchedLane.Room moreRoom = new FetchedLane.Room(more);
        wasFull |= goOnInNextFiles(node, goingOn, more, moreRoom) > more / 2 || moreRoom.left() < more / 2;
        List<Integer> stuck = new ArrayList<>();
        sound.forEach((lane, fetched) -> {
            LaneRange range = lane.reachedBy(fetched);
            if (range.length() > 0) {
                tail.grown().put(range, fetched);
                lastTurns.put(range.lane(), turn.incrementAndGet());
            } else {
                stuck.add(range.lane());
            }
        });
        // Unless others took the room, their next batch is unusual. A check would publish all that they have at once.
        if (!wasFull || tail.grown().isEmpty()) {
            tail.unsettled().addAll(stuck);
        }
    }

    /** Any lane may fill a quarter of a reply. One that has more of what waits may fill up to three, or a hot lane would never catch up. */
    private static ToLongFunction<Lane> roomOfEach(List<Lane> lanes, long mostBytes) {
        double waiting = lanes.stream().mapToDouble(Lane::waiting).sum();
        return lane -> Math.max(mostBytes / Math.min(4, lanes.size()), (long)
                ((double) mostBytes * Math.min(0.75, (double) lane.waiting() / waiting)));
    }

    /** A reply ends with one of the broker's files, and a busy topic has a lane at such an end in most rounds. It gives the bytes fetched. */
    private long goOnInNextFiles(Node node, Map<Lane, FetchedLane> lanes, long mostBytes, FetchedLane.Room room) {
        Map<Leader, Long> lastOffsets = new HashMap<>();
        lanes.forEach((lane, fetched) -> {
            if (fetched.end() < lane.end() && isAnchored(lane.reachedBy(fetched))) {
                lastOffsets.put(lane.leader(), fetched.end() - 1);
            }
        });
        if (lastOffsets.isEmpty()) {
            return 0;
        }
        List<Wanted> wanted = lastOffsets.entrySet().stream()
                .map(last -> new Wanted(last.getKey(), last.getValue() + 1, mostBytes / 2))
                .toList();
        Map<Integer, PartitionData> replies =
                topic.clients().withConnections(brokers -> brokers.committed(node, wanted, mostBytes));
        // These come second, so that the new records cannot be of a log that was put back after the old were tested.
        Map<Integer, Batch> before = topic.clients().withConnections(brokers -> brokers.batchesAt(node, lastOffsets));
        lanes.forEach((lane, fetched) -> {
            PartitionData reply = replies.get(lane.shown().lane());
            Batch last = before.get(lane.shown().lane());
            if (reply != null
                    && last != null
                    && BatchMark.of(lane.reachedBy(fetched).revision()).isConfirmedBy(last)) {
                fetched.add(reply, Long.MAX_VALUE, room);
            }
        });
        return sizeOf(replies);
    }

    private static long sizeOf(Map<Integer, PartitionData> replies) {
        return replies.values().stream().mapToLong(FetchResponse::recordsSize).sum();
    }

    private static boolean hasOnlyPublishedBatches(PartitionData reply, Lane lane) {
        Iterator<? extends RecordBatch> batches =
                FetchResponse.recordsOrFail(reply).batches().iterator();
        RecordBatch first = batches.hasNext() ? batches.next() : null;
        return first != null
                && first.nextOffset() <= lane.shown().to()
                && first.sizeInBytes() == FetchResponse.recordsSize(reply);
    }

    private static boolean isAnchored(LaneRange range) {
        return range.to() > 0 && BatchMark.of(range.revision()).hasChecksum();
    }

    private static boolean contradicts(PartitionData reply, Lane lane) {
        Iterator<? extends RecordBatch> batches =
                FetchResponse.recordsOrFail(reply).batches().iterator();
        return isAnchored(lane.shown())
                && batches.hasNext()
                && !BatchMark.of(lane.shown().revision()).isConfirmedBy(BrokerConnections.describe(batches.next()));
    }
}
