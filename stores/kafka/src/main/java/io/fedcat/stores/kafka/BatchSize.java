package io.fedcat.stores.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.LegacyRecord;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Measures the heap that decoding a batch takes beyond its stored bytes, and keeps none of its records. */
final class BatchSize {
    /** A header of two bytes becomes three objects. */
    private static final int HEAP_PER_HEADER = 128;

    /** A consumer holds only 500 records at once, so a usual number of headers does not count. */
    private static final int USUAL_HEADERS = 64;

    /** In the formats from before Kafka 0.11, a consumer holds all the records of a batch. */
    private static final int HEAP_PER_OLD_RECORD = 128;

    private final BufferSupplier buffers;
    private final long most;
    private long size;

    private BatchSize(BufferSupplier buffers, long most) {
        this.buffers = buffers;
        this.most = most;
    }

    /** It stops as soon as the size is above {@code most}. */
    static long of(RecordBatch batch, BufferSupplier buffers, long most) {
        if (batch.isCompressed()) {
            batch.ensureValid();
        } else if (!batch.isValid()) {
            // Its reader says what is wrong with it.
            return 0;
        }
        BatchSize measured = new BatchSize(buffers, most);
        try {
            if (batch instanceof DefaultRecordBatch current) {
                measured.add(current);
            } else if (batch.isCompressed()) {
                measured.add(((AbstractLegacyRecordBatch) batch).outerRecord());
            }
        } catch (IOException | IllegalArgumentException e) {
            throw new CorruptRecordException("a batch's records cannot be read", e);
        }
        return measured.size;
    }

    private void add(DefaultRecordBatch batch) throws IOException {
        if (batch.compressionType() == CompressionType.SNAPPY) {
            ByteBuffer stored = ByteBuffer.allocate(batch.sizeInBytes());
            batch.writeTo(stored);
            if (hasTooLargeAChunk(stored.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD))) {
                return;
            }
        }
        try (Fields in = new Fields(batch.recordInputStream(buffers))) {
            for (int left = batch.countOrNull(); left > 0; left--) {
                int length = in.count();
                long end = in.position + length;
                size += batch.isCompressed() ? length : 0;
                if (size > most) {
                    return;
                }
                // The attributes, the time, the offset, the key and the value come before the headers.
                in.skip(1);
                in.number();
                in.number();
                in.skip(in.count());
                in.skip(in.count());
                size += (long) Math.max(0, in.count() - USUAL_HEADERS) * HEAP_PER_HEADER;
                in.skip(end - in.position);
            }
        }
    }

    private void add(LegacyRecord wrapper) throws IOException {
        if (wrapper.hasNullValue() || wrapper.compressionType() == CompressionType.ZSTD) {
            throw new IOException("expected compressed records");
        }
        if (wrapper.compressionType() == CompressionType.SNAPPY && hasTooLargeAChunk(wrapper.value())) {
            return;
        }
        Compression codec = Compression.of(wrapper.compressionType()).build();
        try (InputStream in = codec.wrapForInput(wrapper.value(), wrapper.magic(), buffers)) {
            byte[] offsetAndLength = new byte[Long.BYTES + Integer.BYTES];
            while (in.readNBytes(offsetAndLength, 0, offsetAndLength.length) == offsetAndLength.length) {
                long length =
                        Integer.toUnsignedLong(ByteBuffer.wrap(offsetAndLength).getInt(Long.BYTES));
                size += HEAP_PER_OLD_RECORD + length;
                if (size > most) {
                    return;
                }
                in.skipNBytes(length);
            }
        }
    }

    private boolean hasTooLargeAChunk(ByteBuffer snappy) {
        long largest = SnappyChunks.largestIn(snappy);
        if (largest > most) {
            size = largest;
        }
        return largest > most;
    }

    /** The fields of records in the current format. */
    private static final class Fields implements AutoCloseable {
        private final InputStream in;
        private long position;

        Fields(InputStream in) {
            this.in = in;
        }

        long number() throws IOException {
            long zigzag = 0;
            for (int shift = 0; shift < Long.SIZE; shift += 7) {
                int next = in.read();
                if (next < 0) {
                    break;
                }
                position++;
                zigzag |= (next & 0x7fL) << shift;
                if (next < 0x80) {
                    return (zigzag >>> 1) ^ -(zigzag & 1);
                }
            }
            throw new IOException("a number has no end");
        }

        /** A length or a count, with 0 for null. Kafka would cut a larger number to 32 bits, and so read something else. */
        int count() throws IOException {
            long number = number();
            if (number != (int) number) {
                throw new IOException("a length is out of range");
            }
            return Math.max(0, (int) number);
        }

        void skip(long bytes) throws IOException {
            if (bytes < 0) {
                throw new IOException("a record is longer than it says");
            }
            in.skipNBytes(bytes);
            position += bytes;
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
