package io.fedcat.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class ExpansionLimitTest {
    private static final ExpansionLimit LIMIT = new ExpansionLimit(1 << 20);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @ParameterizedTest
    @CsvSource({"0,gzip", "0,lz4", "1,gzip", "1,snappy", "1,lz4", "2,gzip", "2,snappy", "2,lz4", "2,zstd"})
    void aBatchOfAnyFormatIsMeasuredWithoutBeingExpanded(byte format, String codec) {
        SimpleRecord record = new SimpleRecord(1, new byte[3], new byte[64 << 10]);
        MemoryRecords large = batch(format, codec, record, 512);

        assertThat(isLetThrough(batch(format, codec, record, 15))).isTrue();
        assertThat(isLetThrough(batch(format, codec, record, 17))).isFalse();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        assertThat(isLetThrough(large)).isFalse();
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip"})
    void aRecordsManyHeadersCountForTheHeapThatTheyTake(String codec) {
        assertThat(isLetThrough(batch((byte) 2, codec, withHeaders(50), 5000))).isTrue();
        assertThat(isLetThrough(batch((byte) 2, codec, withHeaders(100_000), 1)))
                .isFalse();
    }

    @Test
    void aLargeSnappyChunkIsNotExpanded() throws IOException {
        int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        byte[] chunk = Snappy.compress(new byte[32 << 20]);
        ByteBuffer bytes = ByteBuffer.allocate(header + chunk.length)
                .put(batch((byte) 2, "snappy", withHeaders(0), 10).buffer().limit(header))
                .put(chunk)
                .flip();
        bytes.putInt(Records.SIZE_OFFSET, bytes.limit() - Records.LOG_OVERHEAD);
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
        bytes.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());

        // This also loads the classes, which must not be counted.
        assertThat(isLetThrough(batch((byte) 2, "snappy", withHeaders(0), 10))).isTrue();
        long before = THREADS.getCurrentThreadAllocatedBytes();
        assertThat(isLetThrough(MemoryRecords.readableRecords(bytes))).isFalse();
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    }

    private static SimpleRecord withHeaders(int count) {
        Header empty = new RecordHeader("", new byte[0]);
        return new SimpleRecord(
                1, null, new byte[1], Collections.nCopies(count, empty).toArray(Header[]::new));
    }

    private static MemoryRecords batch(byte format, String codec, SimpleRecord record, int count) {
        return MemoryRecords.withRecords(
                format,
                Compression.of(codec).build(),
                Collections.nCopies(count, record).toArray(SimpleRecord[]::new));
    }

    private static boolean isLetThrough(MemoryRecords batch) {
        PartitionData partition = new PartitionData().setRecords(batch);
        LIMIT.cut(FetchResponse.of(new FetchResponseData()
                .setResponses(List.of(new FetchableTopicResponse().setPartitions(List.of(partition))))));
        return partition.errorCode() == Errors.NONE.code();
    }
}
