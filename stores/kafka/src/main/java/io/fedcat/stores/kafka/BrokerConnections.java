package io.fedcat.stores.kafka;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * Sends requests of Kafka's protocol that its public clients make for themselves but do not offer: where a leader epoch ends,
 * which offsets the stored batches cover, and a fetch that holds only under a given leader epoch. Only it, {@link BrokerLine}, {@link BrokerProbe} and the users of {@link Internals} use the client library's internals, so they
 * are the ones to look at when that library is upgraded. Any number of threads may use it.
 */
final class BrokerConnections implements AutoCloseable {
    private static final int FETCH_BYTES = 1 << 20;

    /** Twice a producer's usual batch. A broker sends a larger one only if it comes first in the response. */
    private static final int ONE_BATCH_BYTES = 32 << 10;

    static final int MAX_RESPONSE_BYTES = 32 << 20;

    /** More would only queue in the broker. */
    private static final int MOST_LINES_TO_A_BROKER = 16;

    private record Lines(Semaphore free, Spares<BrokerLine> idle) {}

    private final Supplier<BrokerLine> newLine;
    private final Map<Node, Lines> byBroker = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** A partition's leader. A broker refuses a request once the epoch has ended, so all answers are about one log. */
    record Leader(Node node, Uuid topicId, TopicPartition partition, Optional<Integer> epoch) {}

    /** About so many bytes of a partition. */
    record Wanted(Leader leader, long from, long bytes) {}

    /** @param epoch the highest epoch in the log that is not above the one asked for, or -1 if the log is older */
    record EpochEnd(int epoch, long offset) {}

    /**
     * A stored batch of records, which may be aborted or be a transaction's marker.
     *
     * @param whole whether it still has a record at each of its offsets
     * @param rewritten whether compaction has changed its header, and so its CRC
     * @param epoch of the leader that stored it
     * @param latestMs the highest of its timestamps
     */
    record Batch(long first, long end, boolean whole, long crc, boolean rewritten, int epoch, long latestMs) {}

    BrokerConnections(Supplier<BrokerLine> newLine) {
        this.newLine = newLine;
    }

    EpochEnd endOf(Leader leader, int epoch) {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderTopic()
                .setTopic(leader.partition.topic())
                .setPartitions(List.of(new OffsetForLeaderPartition()
                        .setPartition(leader.partition.partition())
                        .setCurrentLeaderEpoch(leader.epoch.orElse(-1))
                        .setLeaderEpoch(epoch))));
        OffsetsForLeaderEpochResponse response = (OffsetsForLeaderEpochResponse)
                send(leader.node, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
        EpochEndOffset end =
                response.data().topics().iterator().next().partitions().get(0);
        Errors.forCode(end.errorCode()).maybeThrow();
        return new EpochEnd(end.leaderEpoch(), end.endOffset());
    }

    /** Some of the batches from an offset on. None is decompressed. */
    List<Batch> batchesFrom(Leader leader, long offset) {
        FetchRequest.PartitionData wanted = new FetchRequest.PartitionData(
                leader.topicId, offset, FetchRequest.INVALID_LOG_START_OFFSET, FETCH_BYTES, leader.epoch);
        List<FetchResponseData.PartitionData> answers = fetch(leader.node, Map.of(leader.partition, wanted));
        if (answers.isEmpty()) {
            return List.of();
        }
        FetchResponseData.PartitionData found = answers.get(0);
        Errors.forCode(found.errorCode()).maybeThrow();
        return StreamSupport.stream(FetchResponse.recordsOrFail(found).batches().spliterator(), false)
                .map(BrokerConnections::describe)
                .toList();
    }

    /**
     * For partitions of one topic on one broker, the first stored batch that reaches an offset, by lane. A partition is left
     * out if the offset is outside its log.
     */
    Map<Integer, Batch> batchesAt(Node node, Map<Leader, Long> offsets) {
        Map<Integer, FetchRequest.PartitionData> wanted = new HashMap<>();
        Map<Integer, TopicPartition> partitions = new HashMap<>();
        offsets.forEach((leader, offset) -> {
            partitions.put(leader.partition.partition(), leader.partition);
            wanted.put(
                    leader.partition.partition(),
                    new FetchRequest.PartitionData(
                            leader.topicId,
                            offset,
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            ONE_BATCH_BYTES,
                            leader.epoch));
        });
        Map<Integer, Batch> batches = new HashMap<>();
        // A broker gives only the first partition a batch that is larger than was asked for, so each round asks for
        // more.
        for (int bytes = ONE_BATCH_BYTES; !wanted.isEmpty(); bytes = Math.min(FETCH_BYTES, 2 * bytes)) {
            int asked = wanted.size();
            int each = bytes;
            Map<TopicPartition, FetchRequest.PartitionData> request = new HashMap<>();
            wanted.forEach((lane, data) -> request.put(
                    partitions.get(lane),
                    new FetchRequest.PartitionData(
                            data.topicId, data.fetchOffset, data.logStartOffset, each, data.currentLeaderEpoch)));
            for (FetchResponseData.PartitionData found : fetch(node, request)) {
                Errors error = Errors.forCode(found.errorCode());
                if (error == Errors.OFFSET_OUT_OF_RANGE) {
                    wanted.remove(found.partitionIndex());
                    continue;
                }
                error.maybeThrow();
                Iterator<? extends RecordBatch> stored =
                        FetchResponse.recordsOrFail(found).batches().iterator();
                if (stored.hasNext()) {
                    batches.put(found.partitionIndex(), describe(stored.next()));
                    wanted.remove(found.partitionIndex());
                }
            }
            if (wanted.size() == asked) {
                throw new OffsetNotAvailableException("the leader gave no batch of " + request.keySet());
            }
        }
        return batches;
    }

    /** By lane, one reply's batches below the last stable offset, for partitions of one topic. A partition that gave an error is left out. */
    Map<Integer, FetchResponseData.PartitionData> committed(Node node, List<Wanted> partitions, long mostBytes) {
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        partitions.forEach(one -> wanted.put(
                one.leader.partition,
                new FetchRequest.PartitionData(
                        one.leader.topicId,
                        one.from,
                        FetchRequest.INVALID_LOG_START_OFFSET,
                        withinAReply(one.bytes),
                        one.leader.epoch)));
        FetchResponse response = (FetchResponse) send(
                node,
                FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, wanted)
                        .isolationLevel(IsolationLevel.READ_COMMITTED)
                        .setMaxBytes(withinAReply(mostBytes)));
        response.error().maybeThrow();
        Map<Integer, FetchResponseData.PartitionData> found = new HashMap<>();
        // A broker that is too old to know topics by their ids answers without one.
        response.data().responses().stream()
                .filter(topic -> partitions.get(0).leader.topicId.equals(topic.topicId()))
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.errorCode() == Errors.NONE.code())
                .forEach(partition -> found.put(partition.partitionIndex(), partition));
        return found;
    }

    /**
     * One reply's batches of a partition from an offset on, whether their transactions have ended or not.
     *
     * @throws KafkaException for the partition's error
     */
    FetchResponseData.PartitionData fetch(Leader leader, long offset, int bytes, ExpansionLimit limit) {
        FetchRequest.PartitionData wanted = new FetchRequest.PartitionData(
                leader.topicId, offset, FetchRequest.INVALID_LOG_START_OFFSET, bytes, leader.epoch);
        FetchResponse response = (FetchResponse) send(
                leader.node,
                FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(), 0, 1, Map.of(leader.partition, wanted)));
        response.error().maybeThrow();
        limit.cut(response);
        FetchResponseData.PartitionData found = response.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .findFirst()
                .orElseThrow(() -> new OffsetNotAvailableException("the leader gave nothing of " + leader.partition));
        Errors.forCode(found.errorCode()).maybeThrow();
        return found;
    }

    private static int withinAReply(long bytes) {
        return (int) Math.max(1, Math.min(bytes, MAX_RESPONSE_BYTES));
    }

    /** A broker answers with nothing while it throttles a client. */
    private List<FetchResponseData.PartitionData> fetch(
            Node node, Map<TopicPartition, FetchRequest.PartitionData> wanted) {
        FetchResponse response = (FetchResponse) send(
                node,
                FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, wanted)
                        .setMaxBytes(MAX_RESPONSE_BYTES));
        response.error().maybeThrow();
        return response.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    static Batch describe(RecordBatch batch) {
        return new Batch(
                batch.baseOffset(),
                batch.nextOffset(),
                isWhole(batch),
                batch.checksum(),
                batch.deleteHorizonMs().isPresent(),
                batch.partitionLeaderEpoch(),
                batch.maxTimestamp());
    }

    static boolean isWhole(RecordBatch batch) {
        return batch.countOrNull() == null || batch.countOrNull() == batch.nextOffset() - batch.baseOffset();
    }

    @Override
    public void close() {
        closed = true;
        byBroker.values().forEach(lines -> lines.idle.close());
    }

    /** @throws KafkaException if the broker does not answer */
    AbstractResponse send(Node node, AbstractRequest.Builder<?> request) {
        Lines lines = linesTo(node);
        try {
            if (!lines.free.tryAcquire(BrokerLine.TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
                throw new DisconnectException("no answer to earlier requests from " + node);
            }
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
        try {
            return sendAtOnce(node, request);
        } finally {
            lines.free.release();
        }
    }

    /** As {@link #send}, for the one caller whose requests must not wait behind all the others'. */
    AbstractResponse sendAtOnce(Node node, AbstractRequest.Builder<?> request) {
        Spares<BrokerLine> idle = linesTo(node).idle;
        BrokerLine line = Objects.requireNonNullElseGet(idle.take(), newLine);
        try {
            AbstractResponse response = line.send(node, request);
            idle.giveBack(line);
            return response;
        } catch (RuntimeException e) {
            line.close();
            // After a broker's restart, each of the others would fail a request too.
            idle.clear();
            throw e;
        } finally {
            if (closed) {
                idle.close();
            }
        }
    }

    private Lines linesTo(Node node) {
        return byBroker.computeIfAbsent(
                node,
                absent -> new Lines(
                        new Semaphore(MOST_LINES_TO_A_BROKER, true),
                        new Spares<>(MOST_LINES_TO_A_BROKER, BrokerLine::close)));
    }
}
