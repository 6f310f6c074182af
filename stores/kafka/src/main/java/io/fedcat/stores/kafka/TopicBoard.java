package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.hold.Board;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;

/**
 * A board that is a compacted topic of one partition, {@code fedcat-holds.<topic>}. A consumer group's offsets would not
 * do as a hold: they expire, and a collector that wakes up late could overwrite them.
 *
 * <p>The board outlives the log. Each key begins with the log's topic id, so that the offsets in the notes on a deleted
 * topic say nothing about a new topic of the same name.
 *
 * <p>A board that has lost its notes looks as if no table needed the log. So it is as well replicated as the log, and is never
 * made again unasked.
 */
final class TopicBoard implements Board {
    private static final String COMPACT = "compact";
    private static final String CLEANUP_POLICY = "cleanup.policy";
    private static final String MIN_IN_SYNC = "min.insync.replicas";
    private static final Map<String, String> CONFIG = Map.of(
            CLEANUP_POLICY,
            COMPACT,
            "segment.ms",
            "600000",
            "delete.retention.ms",
            "3600000",
            "unclean.leader.election.enable",
            "false");

    private static final Duration PROPAGATION = Duration.ofSeconds(30);

    private final Topic log;
    private final Topic topic;
    private final String prefix;

    /** The id that the board's topic had when this process first used it. */
    private @Nullable Uuid known;

    /** A broker that has lost the partition without knowing it yet must not pass off an older board on us. */
    private long seen;

    TopicBoard(Topic log, Uuid topicId) {
        this(log, topicId + "/", "fedcat-holds.");
    }

    TopicBoard(Topic log, String keyPrefix, String namePrefix) {
        this.log = log;
        this.prefix = keyPrefix;
        this.topic = new Topic(log.clients(), namePrefix + log.name(), PROPAGATION);
    }

    @Override
    public synchronized Map<String, byte[]> read() {
        requireSound();
        Map<String, byte[]> notes = new HashMap<>();
        long from = 0;
        // Until nothing more has come: compaction may drop a note in favour of a removal that follows its successor.
        for (long to = end(); from < to; from = to, to = end()) {
            try (Cursor records = new Cursor(topic, 0, from, to)) {
                for (ConsumerRecord<byte[], byte[]> note = records.next(); note != null; note = records.next()) {
                    byte[] value = note.value();
                    String key = new String(note.key(), UTF_8);
                    if (key.startsWith(prefix)) {
                        notes.compute(key.substring(prefix.length()), (name, old) -> value);
                    }
                }
            }
        }
        return notes;
    }

    @Override
    public synchronized void post(String name, byte[] note) {
        send(List.of(record(name, note)));
    }

    @Override
    public synchronized void remove(Collection<String> names) {
        send(names.stream().map(name -> record(name, null)).toList());
    }

    @Override
    public synchronized long place() {
        if (known == null) {
            requireSound();
        }
        return requireNonNull(known).getLeastSignificantBits() >>> 1;
    }

    @Override
    public boolean isPlaceLasting() {
        return true;
    }

    private long end() {
        long end = topic.offset(0, OffsetSpec.latest());
        if (end < seen) {
            throw lost("that it ends at %d, though it has had %d notes".formatted(end, seen));
        }
        seen = end;
        return end;
    }

    private void send(List<ProducerRecord<byte[], byte[]>> records) {
        requireSound();
        seen = Math.max(seen, topic.clients().send(records));
    }

    private ProducerRecord<byte[], byte[]> record(String name, byte @Nullable [] note) {
        return new ProducerRecord<>(topic.name(), 0, (prefix + name).getBytes(UTF_8), note);
    }

    synchronized boolean exists() {
        if (known == null) {
            known = find(Duration.ZERO).orElse(null);
        }
        return known != null;
    }

    /** It looks first, so that an operator may create the topic and give fedcat no right to. */
    synchronized void createIfAbsent(TopicDescription ofLog) {
        if (exists()) {
            return;
        }
        Map<String, String> config = new HashMap<>(CONFIG);
        config.put(MIN_IN_SYNC, log.config().get(MIN_IN_SYNC).value());
        NewTopic board = new NewTopic(topic.name(), 1, (short) replicasOf(ofLog)).configs(config);
        Clients clients = topic.clients();
        try {
            clients.ask(
                    "create " + topic.name(),
                    admin -> admin.createTopics(List.of(board)).all());
        } catch (StoreException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
        known = topic.describe().topicId();
    }

    /** Says, for people, why the board could be lost in a fault that the log survives, if it could. */
    Optional<String> frailty(TopicDescription ofLog) {
        int replicas = replicasOf(topic.describe());
        return replicas >= replicasOf(ofLog)
                ? Optional.empty()
                : Optional.of(
                        ("no lane is trimmed, because '%s' has %d replicas where the log has %d, and its loss would hide"
                                        + " other tables' holds. Reassign its partition to as many")
                                .formatted(topic.name(), replicas, replicasOf(ofLog)));
    }

    private void requireSound() {
        Uuid found =
                find(known == null ? Duration.ofSeconds(1) : PROPAGATION).orElseThrow(() -> lost("that it is gone"));
        if (known != null && !known.equals(found)) {
            throw lost("that it was created again");
        }
        String policy = topic.config().get(CLEANUP_POLICY).value();
        if (!COMPACT.equals(policy)) {
            throw new StoreException(
                    "expected '%s' to have cleanup.policy=compact, so that it keeps the tables' holds; found '%s'. Set it"
                            .formatted(topic.name(), policy));
        }
        if (topic.offset(0, OffsetSpec.earliest()) > 0) {
            throw lost("that its first records were deleted");
        }
        known = found;
    }

    /** The id of the board's topic. */
    private Optional<Uuid> find(Duration propagation) {
        try {
            return Optional.of(new Topic(topic.clients(), topic.name(), propagation)
                    .describe()
                    .topicId());
        } catch (MissingDataException absent) {
            return Optional.empty();
        }
    }

    private MissingDataException lost(String found) {
        return new MissingDataException(
                ("expected the topic '%s' to keep the holds of the tables that read '%s'; found %s. Stop the workers of all"
                                + " those tables, create the topic anew with one partition and cleanup.policy=compact, and run"
                                + " 'fedcat publisher --once' for each table. Trimming goes on after 'fedcat table trim'")
                        .formatted(topic.name(), log.name(), found));
    }

    private static int replicasOf(TopicDescription description) {
        return description.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(1);
    }
}
