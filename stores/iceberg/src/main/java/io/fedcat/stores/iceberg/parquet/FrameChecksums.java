package io.fedcat.stores.iceberg.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import net.jpountz.xxhash.StreamingXXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Makes each page of a Parquet file a Zstandard frame with a checksum of its content (RFC 8878, section 3.1.1). That is the one
 * checksum that every engine verifies as it reads, since its decompressor does. Stock engines know nothing of our
 * {@link Checksums}, and by default they ignore Parquet's own CRCs.
 */
final class FrameChecksums {
    /** Where a frame's descriptor is, and its bit that announces the checksum. */
    private static final int DESCRIPTOR = 4;

    private static final int HAS_CHECKSUM = 1 << 2;

    private static final int QUICK_LEVEL = 1;
    private static final int BUFFER_BYTES = 64 << 10;

    private final DataInputStream in;
    private final OutputStream out;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private long read;
    private long written;

    private FrameChecksums(InputStream in, OutputStream out) {
        this.in = new DataInputStream(in);
        this.out = out;
    }

    static byte[] compress(ByteBuffer page) {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(QUICK_LEVEL).setChecksum(true)) {
            byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(page.limit()))];
            return Arrays.copyOf(
                    frame,
                    zstd.compressByteArray(frame, 0, frame.length, page.array(), page.arrayOffset(), page.limit()));
        }
    }

    /** Adds them to a file that DuckDB has just written, since it cannot be told to. */
    static void addTo(Path path) throws IOException {
        FileMetaData footer;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            footer = ParquetFooter.read(file).metadata();
        }
        // Its name begins as the file's does, so the collector frees it if this process dies.
        Path copy = path.resolveSibling(path.getFileName().toString().replace(".parquet", ".frames.parquet"));
        try (InputStream in = new BufferedInputStream(new FileInputStream(path.toFile()), BUFFER_BYTES);
                OutputStream out = new BufferedOutputStream(new FileOutputStream(copy.toFile()), BUFFER_BYTES)) {
            new FrameChecksums(in, out).copy(footer);
        }
        Files.move(copy, path, StandardCopyOption.ATOMIC_MOVE);
    }

    private void copy(FileMetaData footer) throws IOException {
        write(ParquetFooter.magic());
        for (RowGroup group : footer.getRow_groups()) {
            long start = written;
            for (ColumnChunk chunk : group.getColumns()) {
                copy(chunk.getMeta_data());
            }
            group.setFile_offset(start).setTotal_compressed_size(written - start);
        }
        write(ParquetFooter.encode(footer));
    }

    private void copy(ColumnMetaData chunk) throws IOException {
        long from = ParquetFooter.startOf(chunk);
        in.skipNBytes(from - read);
        read = from;
        long start = written;
        chunk.setData_page_offset(start);
        while (read < from + chunk.getTotal_compressed_size()) {
            if (copyPage() == PageType.DICTIONARY_PAGE) {
                chunk.setDictionary_page_offset(start).setData_page_offset(written);
            }
        }
        chunk.setTotal_compressed_size(written - start);
    }

    /** A page is streamed, since one of long strings can hold 100 MB. */
    private PageType copyPage() throws IOException {
        PageHeader header = Util.readPageHeader(in);
        int length = header.getCompressed_page_size();
        read += encode(header).length + length;
        byte[] head = in.readNBytes(DESCRIPTOR + 1);
        boolean lacksChecksum = (head[DESCRIPTOR] & HAS_CHECKSUM) == 0;
        write(encode(header.setCompressed_page_size(length + (lacksChecksum ? Integer.BYTES : 0))));
        byte[] announcing = head.clone();
        announcing[DESCRIPTOR] |= HAS_CHECKSUM;
        write(announcing);
        InputStream rest = new CopiedBytes(length - head.length);
        byte[] checksum = lacksChecksum
                ? checksumOfContent(new SequenceInputStream(new ByteArrayInputStream(head), rest))
                : new byte[0];
        rest.transferTo(OutputStream.nullOutputStream());
        write(checksum);
        return header.getType();
    }

    /** The next bytes of the input, which also go to the output as they are read. */
    private final class CopiedBytes extends InputStream {
        private int left;

        CopiedBytes(int length) {
            this.left = length;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            if (left == 0) {
                return -1;
            }
            int count = Math.min(most, left);
            in.readFully(into, offset, count);
            out.write(into, offset, count);
            written += count;
            left -= count;
            return count;
        }
    }

    private byte[] checksumOfContent(InputStream frame) throws IOException {
        try (InputStream content = new ZstdInputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE);
                StreamingXXHash64 hash = XXHashFactory.safeInstance().newStreamingHash64(0)) {
            for (int count = content.read(buffer); count >= 0; count = content.read(buffer)) {
                hash.update(buffer, 0, count);
            }
            return ByteBuffer.allocate(Integer.BYTES)
                    .order(LITTLE_ENDIAN)
                    .putInt((int) hash.getValue())
                    .array();
        }
    }

    private void write(byte[] bytes) throws IOException {
        out.write(bytes);
        written += bytes.length;
    }

    private static byte[] encode(PageHeader header) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Util.writePageHeader(header, bytes);
        return bytes.toByteArray();
    }
}
