package io.fedcat.engines.trino.read;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.stores.Conversion;
import io.fedcat.stores.FileBytes;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.reader.ChunkedInputStream;
import java.util.Map;

/**
 * A file's checked bytes, for Trino's decoder. It reads each column chunk whole and alone, since that is what has a
 * checksum. Trino's own sources would merge chunks and cut them up, and so check the same bytes many times.
 */
final class ParquetBytes implements ParquetDataSource {
    private final FileBytes bytes;
    private final Split.OfFile split;
    private long readBytes;
    private long readNanos;

    ParquetBytes(FileBytes bytes, Split.OfFile split) {
        this.bytes = bytes;
        this.split = split;
    }

    Split.OfFile split() {
        return split;
    }

    Map<Integer, Conversion> conversions() {
        return bytes.conversions();
    }

    @Override
    public ParquetDataSourceId getId() {
        return new ParquetDataSourceId(split.file().path());
    }

    @Override
    public long getEstimatedSize() {
        return bytes.length();
    }

    @Override
    public long getReadBytes() {
        return readBytes;
    }

    @Override
    public long getReadTimeNanos() {
        return readNanos;
    }

    @Override
    public Slice readTail(int length) {
        return readFully(bytes.length() - length, length);
    }

    @Override
    public Slice readFully(long position, int length) {
        return Failures.coded(() -> {
            long start = System.nanoTime();
            byte[] read = new byte[length];
            bytes.read(position, read, 0, length);
            readBytes += length;
            readNanos += System.nanoTime() - start;
            return Slices.wrappedBuffer(read);
        });
    }

    @Override
    public <K> Map<K, ChunkedInputStream> planRead(ListMultimap<K, DiskRange> ranges, AggregatedMemoryContext memory) {
        return Maps.toMap(
                ranges.keySet(),
                key -> new ChunkedInputStream(ranges.get(key).stream()
                        .map(range -> new Chunk(range, memory.newLocalMemoryContext("chunk")))
                        .toList()));
    }

    @Override
    public void close() {
        bytes.close();
    }

    /** It is read only if the query gets as far as this column in this row group. */
    private final class Chunk implements ChunkReader {
        private final DiskRange range;
        private final LocalMemoryContext memory;

        Chunk(DiskRange range, LocalMemoryContext memory) {
            this.range = range;
            this.memory = memory;
        }

        @Override
        public long getDiskOffset() {
            return range.offset();
        }

        @Override
        public Slice read() {
            memory.setBytes(range.length());
            return readFully(range.offset(), Math.toIntExact(range.length()));
        }

        @Override
        public void free() {
            memory.close();
        }
    }
}
