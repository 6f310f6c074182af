package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/**
 * The committed records in a range of one partition. Transactions leave offsets without one, so the range ends when the
 * consumer's position has passed it, and never by counting.
 */
final class Cursor implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Topic topic;
    private final TopicPartition partition;
    private final long to;
    private @Nullable Consumer<byte[], byte[]> consumer;
    private Iterator<ConsumerRecord<byte[], byte[]>> fetched = Collections.emptyIterator();
    private long position;

    Cursor(Topic topic, int lane, long from, long to) {
        this.topic = topic;
        this.partition = topic.partition(lane);
        this.position = from;
        this.to = to;
    }

    /** The next record, or null after the last. */
    @Nullable
    ConsumerRecord<byte[], byte[]> next() {
        try {
            long since = System.nanoTime();
            while (!fetched.hasNext() && position < to) {
                if (fetch()) {
                    since = System.nanoTime();
                } else {
                    requireWritten(since);
                }
            }
        } catch (OffsetOutOfRangeException e) {
            throw missing();
        } catch (KafkaException e) {
            // A consumer remembers a batch that it could not decode, even after the broker's copy has been mended.
            discardConsumer();
            throw isDamage(e)
                    ? new UnreadableRecordException(partition.partition(), position, explained(e))
                    : topic.clients().failure("read " + partition, e);
        }
        ConsumerRecord<byte[], byte[]> record = fetched.hasNext() ? fetched.next() : null;
        return record == null || record.offset() >= to ? null : record;
    }

    @Override
    public void close() {
        if (consumer != null) {
            topic.clients().giveBack(consumer);
            consumer = null;
        }
    }

    private void discardConsumer() {
        if (consumer != null) {
            topic.clients().discard(consumer);
            consumer = null;
        }
    }

    /** A consumer can only be told of a batch beyond the {@link ExpansionLimit} as of a corrupt one. */
    private Throwable explained(KafkaException damage) {
        return String.valueOf(damage.getMessage()).startsWith("Encountered corrupt message")
                ? new StoreException(
                        "its batch is corrupt, or expands to more than %d bytes. A higher fetch.max.bytes in the stores' settings allows more"
                                .formatted(ExpansionLimit.of(topic.clients().settings())
                                        .bytes()),
                        damage)
                : damage;
    }

    /** Kafka gives a batch that fails its CRC no exception of its own. */
    private static boolean isDamage(KafkaException failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(
                        cause -> cause instanceof CorruptRecordException
                                || cause instanceof InvalidRecordException
                                || String.valueOf(cause.getMessage())
                                        .matches(
                                                "(?s)(Record (batch )?for partition|Received exception when fetching the next record|Encountered corrupt message) .*"));
    }

    /** Returns whether the position has moved. */
    private boolean fetch() {
        if (consumer == null) {
            consumer = topic.clients().borrow();
            consumer.assign(List.of(partition));
            consumer.seek(partition, position);
        }
        long before = position;
        try {
            Iterator<ConsumerRecord<byte[], byte[]>> records =
                    consumer.poll(POLL).iterator();
            position = consumer.position(partition);
            fetched = records;
        } catch (WakeupException replaced) {
            discardConsumer();
        }
        return position > before;
    }

    /** A consumer would wait for ever, for records that do not exist as for a broker that is down. */
    private void requireWritten(long waitingSince) {
        topic.partitionsFor(partition.partition() + 1);
        if (topic.offset(partition.partition(), OffsetSpec.latest()) < to) {
            throw missing();
        }
        if (System.nanoTime() - waitingSince > PATIENCE.toNanos()) {
            throw new TimeoutException("no record has come for " + PATIENCE.toSeconds() + " s");
        }
    }

    private MissingDataException missing() {
        return new MissingDataException(
                "expected offsets %d to %d of %s; found that some were deleted, by the collector or the topic's retention, or never written"
                        .formatted(position, to, partition));
    }
}
