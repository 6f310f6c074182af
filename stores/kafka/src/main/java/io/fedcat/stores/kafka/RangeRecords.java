package io.fedcat.stores.kafka;

import io.fedcat.model.change.LaneRange;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The committed records of a published range. It takes chunk after chunk from a {@link RangeFetch}, and the rest from a cursor once that fails. */
final class RangeRecords implements AutoCloseable {
    private static final int CHUNK_BYTES = 4 << 20;

    private final RangeFetch fetch;
    private final Function<LaneRange, CheckedCursor> openCursor;
    private LaneRange unfetched;
    private @Nullable StoredRecords chunk;
    private @Nullable CheckedCursor cursor;

    RangeRecords(LaneRange range, RangeFetch fetch, Function<LaneRange, CheckedCursor> openCursor) {
        this.unfetched = range;
        this.fetch = fetch;
        this.openCursor = openCursor;
    }

    /** The next record, or null after the last. */
    @Nullable
    KafkaRecord next() {
        while (cursor == null) {
            KafkaRecord record = chunk == null ? null : chunk.next();
            if (record != null || unfetched.length() <= 0) {
                return record;
            }
            LaneRange part =
                    unfetched.upTo(unfetched.from() + Math.min(unfetched.length(), fetch.positionsIn(CHUNK_BYTES)));
            FetchedLane fetched = fetch.fetch(List.of(part)).get(part);
            if (fetched == null) {
                cursor = openCursor.apply(unfetched);
            } else {
                chunk = fetched.records(unfetched.upTo(fetched.end()));
                unfetched = unfetched.onFrom(fetched.end());
            }
        }
        ConsumerRecord<byte[], byte[]> record = cursor.next();
        return record == null ? null : new KafkaRecord.Consumed(record);
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
