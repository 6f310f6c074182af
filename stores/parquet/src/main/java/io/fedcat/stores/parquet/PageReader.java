package io.fedcat.stores.parquet;

import com.github.luben.zstd.Zstd;
import io.fedcat.stores.parquet.bounded.BoundedThrift;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.xerial.snappy.Snappy;

/** Reads the pages of a column chunk in turn, checks them and has them decompressed. */
final class PageReader {
    static final Set<CompressionCodec> CODECS = EnumSet.of(
            CompressionCodec.UNCOMPRESSED,
            CompressionCodec.SNAPPY,
            CompressionCodec.GZIP,
            CompressionCodec.ZSTD,
            CompressionCodec.LZ4_RAW);

    record Page(PageHeader header, PageInput content) {}

    private final ColumnMetaData chunk;
    private final InputStream in;
    private final String path;
    private byte[] stored = {};

    /** @param in has exactly the chunk's bytes */
    PageReader(ColumnMetaData chunk, InputStream in, String path) {
        this.chunk = chunk;
        this.in = in;
        this.path = path;
    }

    long values() {
        return chunk.getNum_values();
    }

    /** For what one page makes its decoder allocate. */
    HeapBudget newBudget() {
        return new HeapBudget(path);
    }

    Page next() throws IOException {
        HeapBudget budget = newBudget();
        PageHeader header = BoundedThrift.readPageHeader(in, chunk.getTotal_compressed_size(), budget);
        int storedLength = header.getCompressed_page_size();
        int length = header.getUncompressed_page_size();
        if (length < 0 || storedLength < 0 || storedLength > chunk.getTotal_compressed_size()) {
            throw new IOException("a page is longer than its chunk");
        }
        budget.take((long) length + storedLength);
        stored = stored.length < storedLength ? new byte[storedLength] : stored;
        if (in.readNBytes(stored, 0, storedLength) < storedLength) {
            throw new IOException("a page is cut short");
        }
        if (header.isSetCrc()) {
            CRC32 crc = new CRC32();
            crc.update(stored, 0, storedLength);
            if ((int) crc.getValue() != header.getCrc()) {
                throw new IOException("a page fails its CRC");
            }
        }
        DataPageHeaderV2 second = header.getData_page_header_v2();
        int asItIs = second == null
                ? 0
                : second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length();
        if (chunk.getCodec() == CompressionCodec.UNCOMPRESSED || (second != null && !second.isIs_compressed())) {
            asItIs = storedLength;
        }
        byte[] content = new byte[length + Long.BYTES];
        System.arraycopy(stored, 0, content, 0, asItIs);
        if (asItIs + (asItIs == storedLength ? 0 : expand(asItIs, storedLength - asItIs, content, length - asItIs))
                != length) {
            throw new IOException("a page has another length than its header says");
        }
        return new Page(header, new PageInput(content));
    }

    /** Returns how many bytes they expand to. They begin at the same place in both arrays. */
    private long expand(int start, int count, byte[] into, int room) throws IOException {
        return switch (chunk.getCodec()) {
            case ZSTD -> Zstd.decompressByteArray(into, start, room, stored, start, count);
            // It would write beyond the array.
            case SNAPPY ->
                Snappy.uncompressedLength(stored, start, count) == room
                        ? Snappy.uncompress(stored, start, count, into, start)
                        : -1;
            case LZ4_RAW ->
                LZ4Factory.safeInstance().safeDecompressor().decompress(stored, start, count, into, start, room);
            case GZIP -> {
                try (InputStream expanded =
                        new GZIPInputStream(new ByteArrayInputStream(stored, start, count), count)) {
                    yield expanded.readNBytes(into, start, room + 1);
                }
            }
            default -> throw new IOException("expected one of the codecs " + CODECS + "; found " + chunk.getCodec());
        };
    }
}
