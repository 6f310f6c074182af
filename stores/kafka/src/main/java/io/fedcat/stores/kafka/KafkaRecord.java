package io.fedcat.stores.kafka;

import io.fedcat.data.row.RawRecord;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A record of a topic. Its source may reuse it for the next. */
interface KafkaRecord {
    int lane();

    long offset();

    /** It is negative if the record has none. */
    long timestampMs();

    /** The array in which the value lies, or null for a tombstone. */
    byte @Nullable [] valueArray();

    int valueStart();

    int valueLength();

    byte @Nullable [] key();

    boolean hasHeaders();

    /** The value of the last header of this name. */
    byte @Nullable [] header(String name);

    List<RawRecord.Header> headers();

    default RawRecord raw() {
        byte[] array = valueArray();
        return new RawRecord(
                key(),
                array == null ? null : Arrays.copyOfRange(array, valueStart(), valueStart() + valueLength()),
                headers(),
                timestampMs());
    }

    /** One that a consumer gave. */
    record Consumed(ConsumerRecord<byte[], byte[]> record) implements KafkaRecord {
        @Override
        public int lane() {
            return record.partition();
        }

        @Override
        public long offset() {
            return record.offset();
        }

        @Override
        public long timestampMs() {
            return record.timestamp();
        }

        @Override
        public byte @Nullable [] valueArray() {
            return record.value();
        }

        @Override
        public int valueStart() {
            return 0;
        }

        @Override
        public int valueLength() {
            return record.value() == null ? 0 : record.value().length;
        }

        @Override
        public byte @Nullable [] key() {
            return record.key();
        }

        @Override
        public List<RawRecord.Header> headers() {
            return Arrays.stream(record.headers().toArray())
                    .map(header -> new RawRecord.Header(header.key(), header.value()))
                    .toList();
        }

        @Override
        public boolean hasHeaders() {
            return record.headers().iterator().hasNext();
        }

        @Override
        public byte @Nullable [] header(String name) {
            Header last = record.headers().lastHeader(name);
            return last == null ? null : last.value();
        }
    }
}
