package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.kafka.BrokerConnections.Leader;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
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
    private static final String NAME_PREFIX = "fedcat-holds.";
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
    private final BoardReadings readings;

    /** The id that the board's topic had when this process first used it. */
    private @Nullable Uuid known;

    /** A broker that has lost the partition without knowing it yet must not pass off an older board on us. */
    private long seen;

    TopicBoard(Topic log, Uuid topicId, BoardReadings readings) {
        this(log, topicId + "/", NAME_PREFIX, readings);
    }

    TopicBoard(Topic log, String keyPrefix, String namePrefix, BoardReadings readings) {
        this.log = log;
        this.prefix = keyPrefix;
        this.topic = new Topic(log.clients(), namePrefix + log.name(), PROPAGATION);
        this.readings = readings;
    }

    @Override
    public synchronized Map<String, byte[]> read() {
        return unchangedNotes().orElseGet(this::readInFull);
    }

    /** A board that has not been made has no notes. */
    synchronized Map<String, byte[]> readIfMade() {
        return unchangedNotes().orElseGet(() -> exists() ? readInFull() : Map.of());
    }

    private Optional<Map<String, byte[]>> unchangedNotes() {
        BoardReadings.Reading last = readings.current(name()).orElse(null);
        if (last == null
                || last.state().end() < seen
                || !(known == null || known.equals(last.state().leader().topicId()))) {
            return Optional.empty();
        }
        known = last.state().leader().topicId();
        seen = last.state().end();
        return Optional.of(new HashMap<>(last.notes()));
    }

    private Map<String, byte[]> readInFull() {
        TopicDescription description = requireSound();
        ListOffsetsResultInfo first = end();
        Node node = description.partitions().get(0).leader();
        Optional<BoardReadings.State> before =
                node == null || node.isEmpty() || first.leaderEpoch().isEmpty()
                        ? Optional.empty()
                        : readings.stateOf(
                                new Leader(node, description.topicId(), topic.partition(0), first.leaderEpoch()),
                                first.offset());
        Map<String, byte[]> notes = new HashMap<>();
        long from = 0;
        // Until nothing more has come: compaction may drop a note in favour of a removal that follows its successor.
        for (long to = first.offset(); from < to; from = to, to = end().offset()) {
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
        if (seen == first.offset()) {
            before.ifPresent(state -> readings.keep(name(), state, notes));
        }
        return notes;
    }

    /** Several boards may share a topic. */
    private String name() {
        return topic.name() + "/" + prefix;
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

    private ListOffsetsResultInfo end() {
        ListOffsetsResultInfo latest = topic.latest(0, 1).get(0);
        long end = latest.offset();
        if (end < seen) {
            throw lost("that it ends at %d, though it has had %d notes".formatted(end, seen));
        }
        seen = end;
        return latest;
    }

    private void send(List<ProducerRecord<byte[], byte[]>> records) {
        requireSound();
        readings.forget(name());
        seen = Math.max(seen, topic.clients().send(records));
    }

    private ProducerRecord<byte[], byte[]> record(String name, byte @Nullable [] note) {
        return new ProducerRecord<>(topic.name(), 0, (prefix + name).getBytes(UTF_8), note);
    }

    synchronized boolean exists() {
        if (known == null) {
            known = find(Duration.ZERO).map(TopicDescription::topicId).orElse(null);
        }
        return known != null;
    }

    /** It looks first, so that an operator may create the topic and give fedcat no right to. */
    synchronized void createIfAbsent(TopicDescription ofLog) {
        if (exists()) {
            return;
        }
        create(
                topic.clients(),
                topic.name(),
                replicasOf(ofLog),
                log.config().get(MIN_IN_SYNC).value());
        known = topic.describe().topicId();
    }

    static String nameFor(String log) {
        return NAME_PREFIX + log;
    }

    /** Creates a board's topic, unless another process just has. */
    static void create(Clients clients, String name, int replicas, String leastInSync) {
        Map<String, String> config = new HashMap<>(CONFIG);
        config.put(MIN_IN_SYNC, leastInSync);
        NewTopic board = new NewTopic(name, 1, (short) replicas).configs(config);
        try {
            clients.change(
                    "create " + name,
                    admin -> admin.createTopics(List.of(board)).all());
        } catch (StoreException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    static void requireCompacted(Topic board) {
        String policy = board.config().get(CLEANUP_POLICY).value();
        if (!COMPACT.equals(policy)) {
            throw new StoreException(
                    "expected '%s' to have cleanup.policy=compact, so that it keeps the tables' holds; found '%s'. Set it"
                            .formatted(board.name(), policy));
        }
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

    private TopicDescription requireSound() {
        TopicDescription found =
                find(known == null ? Duration.ofSeconds(1) : PROPAGATION).orElseThrow(() -> lost("that it is gone"));
        if (known != null && !known.equals(found.topicId())) {
            throw lost("that it was created again");
        }
        requireCompacted(topic);
        if (topic.offset(0, OffsetSpec.earliest()) > 0) {
            throw lost("that its first records were deleted");
        }
        known = found.topicId();
        return found;
    }

    private Optional<TopicDescription> find(Duration propagation) {
        try {
            return Optional.of(new Topic(topic.clients(), topic.name(), propagation).describe());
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
