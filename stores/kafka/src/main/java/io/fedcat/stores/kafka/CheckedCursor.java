package io.fedcat.stores.kafka;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.model.change.LaneRange;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The committed records of a published range. It fetches a chunk, checks the topic, and only then gives the chunk out. A
 * check at the end of the range would not do, since a query with a limit never gets there.
 */
final class CheckedCursor implements AutoCloseable {
    private static final int CHUNK_BYTES = 4 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 200;

    private final Cursor cursor;
    private final TopicChecks checks;
    private final LaneRange range;
    private final boolean ignoresGaps;
    private final Queue<ConsumerRecord<byte[], byte[]>> chunk = new ArrayDeque<>();
    private long position;

    /** Kept, so that a chunk that failed its check cannot be skipped by asking again. */
    private @Nullable StoreException failure;

    CheckedCursor(Topic topic, TopicChecks checks, LaneRange range, boolean ignoresGaps) {
        this.cursor = new Cursor(topic, range.lane(), range.from(), range.to());
        this.checks = checks;
        this.range = range;
        this.ignoresGaps = ignoresGaps;
        this.position = range.from();
    }

    /** The next record, or null after the last. */
    @Nullable
    ConsumerRecord<byte[], byte[]> next() {
        if (failure == null && chunk.isEmpty() && position < range.to()) {
            try {
                fill();
            } catch (StoreException e) {
                chunk.clear();
                failure = e;
            }
        }
        if (failure != null && chunk.isEmpty()) {
            throw failure;
        }
        return chunk.poll();
    }

    @Override
    public void close() {
        cursor.close();
    }

    private void fill() {
        long gapsFrom = range.to();
        long gapsTo = range.from();
        for (long bytes = 0; failure == null && bytes < CHUNK_BYTES && position < range.to(); ) {
            ConsumerRecord<byte[], byte[]> record = null;
            long offset;
            try {
                record = fetch();
                offset = record == null ? range.to() : record.offset();
            } catch (UnreadableRecordException e) {
                // The records before it are checked and given out first.
                failure = e;
                offset = e.position();
            }
            if (offset > position) {
                gapsFrom = Math.min(gapsFrom, position);
                gapsTo = offset;
            }
            position = offset + 1;
            if (record != null) {
                chunk.add(record);
                bytes += RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
            }
        }
        checks.requirePublished(range);
        chunk.forEach(record -> checks.requirePublished(range, record.offset(), record.leaderEpoch()));
        if (!ignoresGaps) {
            checks.requireUncompacted(range.lane(), gapsFrom, gapsTo);
        }
    }

    private @Nullable ConsumerRecord<byte[], byte[]> fetch() {
        try {
            return cursor.next();
        } catch (MissingDataException e) {
            throw checks.explain(range, e);
        }
    }
}
