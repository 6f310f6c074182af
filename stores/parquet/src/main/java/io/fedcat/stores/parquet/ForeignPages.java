package io.fedcat.stores.parquet;

import io.fedcat.stores.parquet.bounded.BoundedThrift;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file that fedcat did not write a whole page at a time, and hands out no byte of a page that fails the CRC in its
 * header. Iceberg's Java writer gives every page one, but neither DuckDB nor the readers of Spark and Trino look at it.
 */
final class ForeignPages {
    /** One field's pages in one row group. */
    record Chunk(int field, long start, long end, long values) {}

    /** A page with its header. {@code valuesSoFar} counts its own values and those of the chunk's earlier pages. */
    private record Page(Chunk chunk, long start, long end, long valuesSoFar) {}

    private final String path;
    private final ParquetFooter.Bytes file;
    private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();

    private @Nullable Page loaded;
    private byte[] buffer = new byte[0];

    ForeignPages(String path, ParquetFooter.Bytes file, ParquetFooter footer) throws IOException {
        this.path = path;
        this.file = file;
        if (FooterCheck.contradictsItself(footer)) {
            throw new IOException("the footer gives a column two ids");
        }
        List<Integer> leaves = footer.topIds();
        for (RowGroup group : footer.metadata().getRow_groups()) {
            if (group.getColumnsSize() != leaves.size()) {
                throw new IOException("a row group has other columns than the schema");
            }
            for (int column = 0; column < leaves.size(); column++) {
                add(leaves.get(column), group.getColumns().get(column).getMeta_data(), footer.start());
            }
        }
    }

    private void add(int field, @Nullable ColumnMetaData chunk, long footerStart) throws IOException {
        if (chunk == null || chunk.getNum_values() == 0) {
            return;
        }
        long start = ParquetFooter.startOf(chunk);
        long length = chunk.getTotal_compressed_size();
        if (start < 0 || length <= 0 || length > footerStart - start) {
            throw new IOException("a column chunk lies outside the file");
        }
        chunks.put(start, new Chunk(field, start, start + length, chunk.getNum_values()));
    }

    List<Chunk> chunksOf(Set<Integer> fields) {
        return chunks.values().stream()
                .filter(chunk -> fields.contains(chunk.field()))
                .toList();
    }

    Collection<Chunk> chunks() {
        return chunks.values();
    }

    /** A writer gives all its pages a CRC, or none. */
    boolean haveCrcs() throws IOException {
        if (chunks.isEmpty()) {
            return true;
        }
        Chunk first = chunks.firstEntry().getValue();
        return BoundedThrift.readPageHeader(
                        new HeaderBytes(first.start(), first.end()), first.end() - first.start(), new HeapBudget(path))
                .isSetCrc();
    }

    void check(Chunk chunk) throws IOException {
        pageAt(chunk, chunk.end() - 1);
    }

    void read(long position, byte[] into, int offset, int count) throws IOException {
        int done = 0;
        while (done < count) {
            long at = position + done;
            Map.Entry<Long, Chunk> before = chunks.floorEntry(at);
            int step;
            if (before != null && at < before.getValue().end()) {
                Page page = pageAt(before.getValue(), at);
                step = (int) Math.min(count - done, page.end() - at);
                System.arraycopy(buffer, (int) (at - page.start()), into, offset + done, step);
            } else {
                Long next = chunks.higherKey(at);
                step = (int) Math.min(count - done, next == null ? count : next - at);
                file.read(at, into, offset + done, step);
            }
            done += step;
        }
    }

    /** Only the page before it says where a page begins, so this reads on from the last one, or from the chunk's first. */
    private Page pageAt(Chunk chunk, long position) throws IOException {
        Page page = loaded != null && loaded.chunk().equals(chunk) && loaded.start() <= position
                ? loaded
                : new Page(chunk, chunk.start(), chunk.start(), 0);
        loaded = null;
        while (page.end() <= position) {
            page = loadAfter(page);
        }
        loaded = page;
        return page;
    }

    private Page loadAfter(Page previous) throws IOException {
        Chunk chunk = previous.chunk();
        long start = previous.end();
        HeaderBytes headerBytes = new HeaderBytes(start, chunk.end());
        HeapBudget budget = new HeapBudget(path);
        PageHeader header = BoundedThrift.readPageHeader(headerBytes, chunk.end() - start, budget);
        int headerLength = headerBytes.seen.size();
        int length = header.getCompressed_page_size();
        long end = start + headerLength + length;
        long values = previous.valuesSoFar() + valuesOf(header);
        // The CRC does not cover the header, but the footer must agree with it.
        if (length < 0 || end > chunk.end() || (end == chunk.end() && values != chunk.values())) {
            throw new IOException("the page at byte " + start + " does not agree with the footer");
        }
        if (buffer.length < end - start) {
            budget.take(end - start);
            buffer = Arrays.copyOf(headerBytes.seen.toByteArray(), Math.toIntExact(end - start));
        } else {
            System.arraycopy(headerBytes.seen.toByteArray(), 0, buffer, 0, headerLength);
        }
        file.read(start + headerLength, buffer, headerLength, length);
        if (header.isSetCrc()) {
            CRC32 crc = new CRC32();
            crc.update(buffer, headerLength, length);
            if ((int) crc.getValue() != header.getCrc()) {
                throw new IOException("the page at byte " + start + " fails its CRC");
            }
        }
        return new Page(chunk, start, end, values);
    }

    private static int valuesOf(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }

    /** A header does not say how long it is. This reads no further than it is asked to, since going back costs a request on S3. */
    private final class HeaderBytes extends InputStream {
        private final ByteArrayOutputStream seen = new ByteArrayOutputStream();
        private final long start;
        private final long limit;

        HeaderBytes(long start, long limit) {
            this.start = start;
            this.limit = limit;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int count) throws IOException {
            if (count > limit - start - seen.size()) {
                return -1;
            }
            file.read(start + seen.size(), into, offset, count);
            seen.write(into, offset, count);
            return count;
        }
    }
}
