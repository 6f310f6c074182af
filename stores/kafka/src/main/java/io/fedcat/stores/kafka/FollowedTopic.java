package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The notes of many logs in one compacted partition, which a process reads once and then follows. Catching up takes one fetch, which all
 * who wait at that time share. A topic that has gone back or was made again is read anew. Any number of threads may use it.
 */
final class FollowedTopic {
    /** Well within {@code delete.retention.ms}, after which a removal leaves no trace. */
    private static final Duration FOLLOWED_FOR = Duration.ofMinutes(20);

    private static final Duration DENIED_FOR = Duration.ofMinutes(1);
    private static final Duration PROPAGATION = Duration.ofSeconds(30);
    private static final int FETCH_BYTES = 1 << 20;
    private static final int TRIES = 4;

    /** A note to post, or to take down if it has no content. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Change(LogName log, String name, byte @Nullable [] note) {}

    private final Clients clients;
    private final String name;
    private final ReentrantLock reading = new ReentrantLock();
    private final AtomicLong begun = new AtomicLong();
    private final AtomicInteger fullReadings = new AtomicInteger();

    /** Each value is immutable, and is its log's notes as they all were at one moment. */
    private volatile Map<LogName, Map<String, byte[]>> byLog = new ConcurrentHashMap<>();

    private volatile boolean made;
    private volatile long position;

    // The lock guards these.
    private long ended;
    private @Nullable StoreException failure;
    private @Nullable Leader leader;
    private @Nullable Leader lastLeader;
    private @Nullable Batch last;
    private long start;
    private long leastEnd;
    private long readAtNanos = System.nanoTime();
    private long deniedUntilNanos = readAtNanos;

    FollowedTopic(Clients clients, String name) {
        this.clients = clients;
        this.name = name;
    }

    String name() {
        return name;
    }

    /** As of the last {@link #catchUp}, like the next three. */
    Map<String, byte[]> notesOf(LogName log) {
        return byLog.getOrDefault(log, Map.of());
    }

    Set<LogName> logs() {
        return byLog.keySet();
    }

    /** Whether it exists, and this login may read it. */
    boolean isMade() {
        return made;
    }

    /** Rises whenever notes may have been lost. */
    int fullReadings() {
        return fullReadings.get();
    }

    /** Takes in all that was durable when this call began. */
    void catchUp() {
        long before = begun.get();
        lock();
        try {
            if (ended <= before) {
                long number = begun.incrementAndGet();
                try {
                    read();
                    failure = null;
                } catch (StoreException e) {
                    if (Thread.currentThread().isInterrupted()) {
                        throw e;
                    }
                    failure = e;
                }
                ended = number;
            }
            if (failure != null) {
                throw failure;
            }
            StoreAnswers.noteOne();
        } finally {
            reading.unlock();
        }
    }

    /** Makes these durable, and catches up with them. */
    void send(List<Change> changes) {
        if (changes.isEmpty()) {
            return;
        }
        long end = clients.send(changes.stream()
                .map(change -> new ProducerRecord<>(
                        name, 0, (change.log() + "/" + change.name()).getBytes(UTF_8), change.note()))
                .toList());
        catchUp();
        for (int tried = 1; position < end; tried++) {
            if (tried == TRIES) {
                throw clients.failure("read back a note of " + name, new OffsetNotAvailableException("it ends sooner"));
            }
            relocate();
            catchUp();
        }
    }

    /** Has the next reading ask for the leader and the settings again. */
    void relocate() {
        lock();
        try {
            leader = null;
        } finally {
            reading.unlock();
        }
    }

    /** Waits until a broker knows the topic, which has just been created. */
    void awaitMade() {
        new Topic(clients, name, PROPAGATION).describe();
        for (long since = System.nanoTime(); ; RegistryClient.pause(50)) {
            catchUp();
            if (made || isDenied() || System.nanoTime() - since > PROPAGATION.toNanos()) {
                return;
            }
        }
    }

    boolean isDenied() {
        lock();
        try {
            return System.nanoTime() - deniedUntilNanos < 0;
        } finally {
            reading.unlock();
        }
    }

    private void lock() {
        try {
            reading.lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw clients.failure("read " + name, e);
        }
    }

    private void read() {
        for (int tried = 1; !isDenied(); tried++) {
            try {
                Leader asked = leader == null ? locate() : leader;
                leader = asked;
                if (asked == null) {
                    forgetAll();
                } else {
                    readToEnd(asked);
                }
                return;
            } catch (KafkaException | StoreException e) {
                leader = null;
                if (e instanceof AuthorizationException || e.getCause() instanceof AuthorizationException) {
                    deniedUntilNanos = System.nanoTime() + DENIED_FOR.toNanos();
                    forgetAll();
                } else if (e instanceof StoreException ofTheAdmin) {
                    throw ofTheAdmin;
                } else if (tried == TRIES || Thread.currentThread().isInterrupted()) {
                    throw clients.failure("read " + name, e);
                } else if (e instanceof OffsetOutOfRangeException) {
                    last = null;
                } else {
                    RegistryClient.pause(100L * tried);
                }
            }
        }
    }

    private void forgetAll() {
        fullReadings.addAndGet(made ? 1 : 0);
        made = false;
        byLog = new ConcurrentHashMap<>();
        last = null;
        position = 0;
    }

    private @Nullable Leader locate() {
        TopicDescription description;
        try {
            description = new Topic(clients, name, made ? Duration.ofSeconds(1) : Duration.ZERO).describe();
        } catch (MissingDataException absent) {
            return null;
        }
        Topic topic = new Topic(clients, name, Duration.ofSeconds(5));
        TopicBoard.requireCompacted(topic);
        Node node = description.partitions().get(0).leader();
        if (node == null || node.isEmpty()) {
            throw new LeaderNotAvailableException("it has no leader");
        }
        // A new leader's fetches may end too soon for a moment. It answers this only once they do not.
        ListOffsetsResultInfo end = topic.latest(0, 1).get(0);
        leastEnd = end.offset();
        start = topic.starts(1).get(0);
        if (leastEnd < position || (lastLeader != null && !lastLeader.topicId().equals(description.topicId()))) {
            last = null;
        }
        lastLeader = new Leader(node, description.topicId(), topic.partition(0), end.leaderEpoch());
        return lastLeader;
    }

    private void readToEnd(Leader asked) {
        if (last != null && System.nanoTime() - readAtNanos < FOLLOWED_FOR.toNanos()) {
            Optional<Map<LogName, Map<String, byte[]>>> changed = readOn(asked, byLog);
            if (changed.isPresent()) {
                changed.get()
                        .forEach((log, notes) -> byLog.compute(log, (same, old) -> notes.isEmpty() ? null : notes));
                return;
            }
        }
        last = null;
        boolean hadNotes = position > 0;
        Map<LogName, Map<String, byte[]>> all = new ConcurrentHashMap<>(
                readOn(asked, Map.of()).orElseThrow(() -> new OffsetOutOfRangeException("its start has moved")));
        all.values().removeIf(Map::isEmpty);
        byLog = all;
        made = true;
        fullReadings.addAndGet(hadNotes ? 1 : 0);
    }

    /**
     * The notes of each log that has changed since the last batch that was read. It is empty if that batch is no longer there.
     * It reads until nothing more has come: compaction may drop a note in favour of a removal that follows its successor.
     */
    private Optional<Map<LogName, Map<String, byte[]>>> readOn(Leader asked, Map<LogName, Map<String, byte[]>> before) {
        Map<LogName, Map<String, byte[]>> changed = new HashMap<>();
        long beganAtNanos = System.nanoTime();
        Batch expected = last;
        Batch newest = last;
        long reached = last == null ? start : last.end();
        long end;
        do {
            FetchResponseData.PartitionData found = fetch(asked, expected == null ? reached : reached - 1);
            end = found.highWatermark();
            if (end < Math.max(leastEnd, reached)) {
                throw new OffsetNotAvailableException("it ends sooner than it did");
            }
            if (found.logStartOffset() != start) {
                start = found.logStartOffset();
                return Optional.empty();
            }
            boolean isEmpty = true;
            for (var batch : FetchResponse.recordsOrFail(found).batches()) {
                isEmpty = false;
                newest = BrokerConnections.describe(batch);
                if (expected != null && !expected.equals(newest)) {
                    return Optional.empty();
                }
                if (expected == null && !batch.isControlBatch()) {
                    batch.ensureValid();
                    for (var record : batch) {
                        if (record.offset() >= reached) {
                            apply(
                                    Utils.toNullableArray(record.key()),
                                    Utils.toNullableArray(record.value()),
                                    before,
                                    changed);
                        }
                    }
                }
                expected = null;
                reached = newest.end();
            }
            if (isEmpty && (reached < end || expected != null)) {
                throw new OffsetNotAvailableException("the leader gave no batch");
            }
        } while (reached < end);
        changed.replaceAll((log, notes) -> Map.copyOf(notes));
        last = newest;
        position = reached;
        readAtNanos = beganAtNanos;
        return Optional.of(changed);
    }

    private FetchResponseData.PartitionData fetch(Leader asked, long from) {
        FetchResponseData.PartitionData found = clients.withConnections(
                brokers -> brokers.fetch(asked, from, FETCH_BYTES, ExpansionLimit.of(clients.settings())));
        StoreAnswers.noteOne();
        return found;
    }

    private static void apply(
            byte @Nullable [] key,
            byte @Nullable [] note,
            Map<LogName, Map<String, byte[]>> before,
            Map<LogName, Map<String, byte[]>> changed) {
        String[] parts = key == null ? new String[0] : new String(key, UTF_8).split("/", 3);
        if (parts.length == 3) {
            changed.computeIfAbsent(
                            new LogName(parts[0], parts[1]), log -> new HashMap<>(before.getOrDefault(log, Map.of())))
                    .compute(parts[2], (same, old) -> note);
        }
    }
}
