package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks one broker for its part of many {@link Look}s at once: a request for the ends, one for the new records, and one for the topics that have
 * any. An error about one partition fails only that topic's look, and a broker that is silent holds up only its own.
 */
final class BrokerPoll {
    private static final System.Logger LOG = System.getLogger(BrokerPoll.class.getName());

    /** This keeps a reply far below the {@link DecodingLimit}. */
    private static final int LANES_IN_A_PAGE = 2000;

    private static final int BYTES_OF_A_LANE = 512 << 10;
    private static final int BYTES_OF_A_REPLY = 8 << 20;

    /** Twice a producer's usual batch. */
    private static final int BYTES_OF_A_BATCH = 32 << 10;

    private record Part(Look look, List<Integer> lanes) {
        String topic() {
            return look.watch.topic;
        }

        Object key() {
            return keyOf(look.topic.topicId(), topic());
        }
    }

    /** What tells a topic's part of a fetch from the others'. A broker without ids gives all its topics the same. */
    private static Object keyOf(Uuid topicId, String name) {
        return topicId.equals(Uuid.ZERO_UUID) ? name : topicId;
    }

    private final Clients clients;
    private final Node broker;
    private final AtomicLong bytesLeft;
    private final Queue<Part> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRunning = new AtomicBoolean();

    /** @param bytesLeft how many more bytes of records all polls may fetch for now */
    BrokerPoll(Clients clients, Node broker, AtomicLong bytesLeft) {
        this.clients = clients;
        this.broker = broker;
        this.bytesLeft = bytesLeft;
    }

    void add(Look look, List<Integer> lanes) {
        waiting.add(new Part(look, lanes));
    }

    /** Asks about what was added, unless it is at that already. */
    void start(Executor threads) {
        if (!waiting.isEmpty() && isRunning.compareAndSet(false, true)) {
            threads.execute(() -> {
                try {
                    for (Map<String, Part> page = nextPage(); !page.isEmpty(); page = nextPage()) {
                        answer(page);
                    }
                } finally {
                    isRunning.set(false);
                }
            });
        }
    }

    /** A request can name a partition only once, so another table of the same topic waits for the next page. */
    private Map<String, Part> nextPage() {
        Map<String, Part> page = new LinkedHashMap<>();
        List<Part> later = new ArrayList<>();
        for (int lanes = 0; lanes < LANES_IN_A_PAGE && !waiting.isEmpty(); ) {
            Part part = waiting.remove();
            if (page.putIfAbsent(part.topic(), part) == null) {
                lanes += part.lanes.size();
            } else {
                later.add(part);
            }
        }
        waiting.addAll(later);
        return page;
    }

    private void answer(Map<String, Part> page) {
        List<Part> parts = new ArrayList<>(page.values());
        boolean isAnswered = false;
        try {
            ask(page);
            isAnswered = true;
        } catch (KafkaException | StoreException forThePublishersToExplain) {
            // Each page that waits would wait as long again.
            for (Part part = waiting.poll(); part != null; part = waiting.poll()) {
                parts.add(part);
            }
        } catch (RuntimeException | LinkageError e) {
            LOG.log(System.Logger.Level.WARNING, "Could not read a reply of the Kafka broker " + broker, e);
        } finally {
            for (Part part : parts) {
                if (!isAnswered) {
                    part.look.fail();
                }
                part.look.answered();
            }
        }
    }

    private void ask(Map<String, Part> page) {
        listOffsets(page, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED, (lane, answer) -> {
            lane.end = answer.offset();
            lane.epoch = answer.leaderEpoch();
        });
        Map<Object, Part> fetched = fetch(page.values());
        // A new partition may have older records of a key than those that were fetched.
        requireSameTopics(only(page, part -> part.look.depth != Look.Depth.ENDS || fetched.containsKey(part.key())));
        Map<String, Part> deep = only(page, part -> part.look.depth != Look.Depth.ENDS);
        listOffsets(
                deep,
                ListOffsetsRequest.EARLIEST_TIMESTAMP,
                IsolationLevel.READ_COMMITTED,
                (lane, answer) -> lane.start = answer.offset());
        listOffsets(
                deep,
                ListOffsetsRequest.LATEST_TIMESTAMP,
                IsolationLevel.READ_UNCOMMITTED,
                (lane, answer) -> lane.highWatermark = answer.offset());
        readSettings(only(deep, part -> part.look.depth == Look.Depth.SETTINGS && part.lanes.contains(0)));
    }

    private static Map<String, Part> only(Map<String, Part> page, Predicate<Part> wanted) {
        Map<String, Part> some = new HashMap<>();
        page.forEach((topic, part) -> {
            if (!part.look.hasFailed() && wanted.test(part)) {
                some.put(topic, part);
            }
        });
        return some;
    }

    private void listOffsets(
            Map<String, Part> page,
            long which,
            IsolationLevel isolation,
            BiConsumer<Look.Lane, ListOffsetsPartitionResponse> note) {
        if (page.isEmpty()) {
            return;
        }
        List<ListOffsetsTopic> topics = new ArrayList<>(page.size());
        int unanswered = 0;
        for (Part part : page.values()) {
            List<ListOffsetsPartition> partitions = new ArrayList<>(part.lanes.size());
            part.lanes.forEach(lane -> partitions.add(
                    new ListOffsetsPartition().setPartitionIndex(lane).setTimestamp(which)));
            topics.add(new ListOffsetsTopic().setName(part.topic()).setPartitions(partitions));
            unanswered += partitions.size();
        }
        ListOffsetsResponse reply = (ListOffsetsResponse)
                send(ListOffsetsRequest.Builder.forConsumer(false, isolation).setTargetTimes(topics));
        for (ListOffsetsTopicResponse topic : reply.topics()) {
            Look look = requireNonNull(page.get(topic.name())).look;
            for (ListOffsetsPartitionResponse partition : topic.partitions()) {
                unanswered--;
                if (partition.errorCode() == Errors.NONE.code()) {
                    note.accept(look.lane(partition.partitionIndex()), partition);
                } else {
                    look.fail();
                }
            }
        }
        if (unanswered != 0) {
            throw new KafkaException(broker + " has left partitions out of its reply");
        }
    }

    /** Returns the parts that it has asked about. A lane for which nothing comes is left to its publisher. */
    private Map<Object, Part> fetch(Collection<Part> parts) {
        Map<Object, Part> asked = new HashMap<>();
        Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
        long mostBytes = Math.min(BYTES_OF_A_REPLY, bytesLeft.get());
        for (Part part : parts) {
            Look look = part.look;
            for (int lane : part.lanes) {
                boolean isDoubted = !look.hasGrown(lane) && look.isAnchored(lane) && look.watch.doubts(look, lane);
                if (!look.hasFailed() && ((mostBytes > 0 && look.wantsNews(lane)) || isDoubted)) {
                    asked.put(part.key(), part);
                    wanted.put(
                            new TopicPartition(part.topic(), lane),
                            new FetchRequest.PartitionData(
                                    look.topic.topicId(),
                                    look.publishedEnd(lane) - (look.isAnchored(lane) ? 1 : 0),
                                    FetchRequest.INVALID_LOG_START_OFFSET,
                                    isDoubted ? BYTES_OF_A_BATCH : BYTES_OF_A_LANE,
                                    Optional.of(look.lane(lane).epoch)));
                }
            }
        }
        if (wanted.isEmpty()) {
            return asked;
        }
        FetchResponse reply =
                (FetchResponse) send(FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, wanted)
                        .isolationLevel(IsolationLevel.READ_COMMITTED)
                        .setMaxBytes(BYTES_OF_A_REPLY));
        for (FetchableTopicResponse topic : reply.data().responses()) {
            // A broker that gives a topic an id, but is too old to fetch by it, answers under no known key.
            Part part = asked.get(keyOf(topic.topicId(), topic.topic()));
            for (PartitionData partition : topic.partitions()) {
                if (part != null && partition.errorCode() == Errors.NONE.code()) {
                    part.look.lane(partition.partitionIndex()).records = partition;
                    bytesLeft.addAndGet(-FetchResponse.recordsSize(partition));
                }
            }
        }
        return asked;
    }

    private void requireSameTopics(Map<String, Part> page) {
        if (page.isEmpty()) {
            return;
        }
        MetadataResponse reply =
                (MetadataResponse) send(new MetadataRequest.Builder(List.copyOf(page.keySet()), false));
        page.forEach((name, part) -> {
            MetadataResponseTopic topic = reply.data().topics().find(name);
            if (topic == null
                    || topic.errorCode() != Errors.NONE.code()
                    || !topic.topicId().equals(part.look.topic.topicId())
                    || topic.partitions().size() != part.look.topic.partitions()) {
                part.look.fail();
            }
        });
    }

    private void readSettings(Map<String, Part> page) {
        if (page.isEmpty()) {
            return;
        }
        List<DescribeConfigsResource> topics = page.keySet().stream()
                .map(topic -> new DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(topic)
                        .setConfigurationKeys(TopicPolicy.Watched.NAMES))
                .toList();
        DescribeConfigsResponse reply = (DescribeConfigsResponse)
                send(new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData().setResources(topics)));
        for (DescribeConfigsResult topic : reply.data().results()) {
            Look look = requireNonNull(page.get(topic.resourceName())).look;
            if (topic.errorCode() == Errors.NONE.code()) {
                look.settings = TopicPolicy.Watched.of(topic.configs());
            } else {
                look.settings = TopicPolicy.Watched.REFUSED;
            }
        }
    }

    private AbstractResponse send(AbstractRequest.Builder<?> request) {
        return clients.withConnections(brokers -> brokers.sendAtOnce(broker, request));
    }
}
