package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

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
 */
final class TopicBoard implements Board {
    private static final Map<String, String> CONFIG =
            Map.of("cleanup.policy", "compact", "segment.ms", "600000", "delete.retention.ms", "3600000");

    private static final Duration PROPAGATION = Duration.ofSeconds(30);

    private final Topic topic;
    private final String prefix;
    private boolean exists;

    /** A broker that has lost the partition without knowing it yet must not pass off an older board on us. */
    private long seen;

    TopicBoard(Topic log, Uuid topicId) {
        this.prefix = topicId + "/";
        this.topic = new Topic(log.clients(), "fedcat-holds." + log.name(), PROPAGATION);
    }

    @Override
    public synchronized Map<String, byte[]> read() {
        create();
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

    private long end() {
        seen = Math.max(seen, topic.offset(0, OffsetSpec.latest()));
        return seen;
    }

    private void send(List<ProducerRecord<byte[], byte[]>> records) {
        create();
        seen = Math.max(seen, topic.clients().send(records));
    }

    private ProducerRecord<byte[], byte[]> record(String name, byte @Nullable [] note) {
        return new ProducerRecord<>(topic.name(), 0, (prefix + name).getBytes(UTF_8), note);
    }

    /** It looks first, so that an operator may create the topic and give fedcat no right to. */
    private void create() {
        if (exists) {
            return;
        }
        try {
            new Topic(topic.clients(), topic.name(), Duration.ZERO).describe();
        } catch (MissingDataException absent) {
            NewTopic board = new NewTopic(topic.name(), Optional.of(1), Optional.empty()).configs(CONFIG);
            try {
                topic.clients()
                        .await(
                                "create " + topic.name(),
                                topic.clients()
                                        .admin()
                                        .createTopics(List.of(board))
                                        .all());
            } catch (StoreException e) {
                if (!(e.getCause() instanceof TopicExistsException)) {
                    throw e;
                }
            }
        }
        exists = true;
    }
}
