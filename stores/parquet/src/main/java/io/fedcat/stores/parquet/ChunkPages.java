package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/**
 * Compresses the pages of a column chunk, one chunk after another. Each is a Zstandard frame with a checksum of its content (RFC 8878,
 * section 3.1.1). That is the one checksum that every engine verifies as it reads, since its decompressor does. Stock engines know
 * nothing of our {@link Checksums}, and by default they ignore Parquet's own CRCs.
 */
final class ChunkPages implements AutoCloseable {
    private static final int LEVEL = 1;
    private static final byte[] NO_FRAME = "a value does not fit the schema".getBytes(US_ASCII);

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private byte[] frame = {};
    private boolean readable = true;
    private int dictionaryBytes;
    private long uncompressed;
    private int dataPages;
    private Encoding encoding = Encoding.PLAIN;

    /** @param isReadable if not, the pages hold what no decompressor takes */
    void begin(boolean isReadable) {
        readable = isReadable;
        out.reset();
        dictionaryBytes = 0;
        uncompressed = 0;
        dataPages = 0;
    }

    void addDictionary(PageBuffer content, int entries) {
        add(
                new PageHeader()
                        .setType(PageType.DICTIONARY_PAGE)
                        .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN)),
                content);
        dictionaryBytes = out.size();
    }

    /** @param ofValues the same for all of a chunk's pages */
    void addData(PageBuffer content, int rows, Encoding ofValues) {
        add(
                new PageHeader()
                        .setType(PageType.DATA_PAGE)
                        .setData_page_header(new DataPageHeader(rows, ofValues, Encoding.RLE, Encoding.RLE)),
                content);
        encoding = ofValues;
        dataPages++;
    }

    EncodedChunk finish(Leaf leaf, int levels, Statistics statistics, boolean hasMisreadValue) {
        ColumnMetaData chunk = new ColumnMetaData()
                .setType(ParquetTypes.elementOf(leaf.field()).getType())
                .setEncodings(Stream.of(Encoding.RLE, Encoding.PLAIN, encoding)
                        .distinct()
                        .toList())
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(levels)
                .setData_page_offset(dictionaryBytes)
                .setTotal_compressed_size(out.size())
                .setTotal_uncompressed_size(uncompressed)
                // An engine would otherwise answer from the count of nulls, without reading the pages.
                .setStatistics(readable && !leaf.isInner() ? statistics : null);
        if (dictionaryBytes > 0) {
            chunk.setDictionary_page_offset(0);
            // Only these tell an engine that it may skip the chunk by its dictionary, in which it would misread what
            // it misreads in bounds.
            if (leaf.hasRange()) {
                chunk.addToEncoding_stats(new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
                chunk.addToEncoding_stats(new PageEncodingStats(PageType.DATA_PAGE, encoding, dataPages));
            }
        }
        return new EncodedChunk(chunk, out.toByteArray(), hasMisreadValue);
    }

    @Override
    public void close() {
        zstd.close();
    }

    private void add(PageHeader header, PageBuffer content) {
        int most = Math.toIntExact(Zstd.compressBound(content.size()));
        frame = frame.length < most ? new byte[most] : frame;
        int length =
                readable ? zstd.compressByteArray(frame, 0, most, content.array(), 0, content.size()) : NO_FRAME.length;
        int before = out.size();
        try {
            Util.writePageHeader(
                    header.setUncompressed_page_size(content.size()).setCompressed_page_size(length), out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        uncompressed += out.size() - before + content.size();
        out.write(readable ? frame : NO_FRAME, 0, length);
    }
}
