package io.fedcat.stores.parquet.bounded;

import static io.fedcat.stores.parquet.bounded.AvroRecords.bytesIn;
import static io.fedcat.stores.parquet.bounded.AvroRecords.numberIn;
import static io.fedcat.stores.parquet.bounded.AvroRecords.skip;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.xerial.snappy.Snappy;

/** The header and the blocks of an Avro file. Avro's own reader allocates each length that it finds, and expands a block to any size. */
final class AvroFile {
    private static final int HEAP_PER_ENTRY = 128;

    private final ByteBuffer in;
    private final HeapBudget budget;
    private final Map<String, String> header = new HashMap<>();

    AvroFile(byte[] bytes, HeapBudget budget) throws IOException {
        this.in = ByteBuffer.wrap(bytes);
        this.budget = budget;
        skip(in, DataFileConstants.MAGIC.length);
        if (!ByteBuffer.wrap(DataFileConstants.MAGIC).equals(in.slice(0, in.position()))) {
            throw new IOException("it is no Avro file");
        }
        AvroRecords.items(in, () -> header.put(text(), text()));
        skip(in, DataFileConstants.SYNC_SIZE);
    }

    Map<String, String> header() {
        return header;
    }

    /**
     * Takes from the budget what a reader would. It leaves the blocks' checksums and markers to that reader.
     *
     * @param fixedHasLength see {@link FixedAsBytes#haveLengthsIn}
     * @return whether each block ends with its last record
     */
    boolean measure(boolean keepsArrays, boolean fixedHasLength) throws IOException {
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(header.getOrDefault(DataFileConstants.SCHEMA, ""));
        AvroRecords records = new AvroRecords(schema, budget, keepsArrays, fixedHasLength);
        boolean isExact = true;
        while (in.hasRemaining()) {
            long count = numberIn(in);
            byte[] block = expand(bytesIn(in));
            ByteBuffer rest = ByteBuffer.wrap(block);
            records.measure(rest, count);
            isExact &= !rest.hasRemaining();
            budget.giveBack(2L * block.length);
            skip(in, DataFileConstants.SYNC_SIZE);
        }
        return isExact;
    }

    private String text() throws IOException {
        ByteBuffer text = bytesIn(in);
        budget.take(HEAP_PER_ENTRY + (long) HeapBudget.HEAP_PER_BYTE_OF_JSON * text.remaining());
        return UTF_8.decode(text).toString();
    }

    /** It takes twice the length of what it returns. */
    private byte[] expand(ByteBuffer block) throws IOException {
        String codec = header.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
        InputStream stored = new ByteArrayInputStream(block.array(), block.arrayOffset(), block.remaining());
        return switch (codec) {
            case DataFileConstants.NULL_CODEC -> readAll(stored);
            case DataFileConstants.DEFLATE_CODEC -> inflate(stored);
            case DataFileConstants.SNAPPY_CODEC -> expandSnappy(block);
            case DataFileConstants.ZSTANDARD_CODEC -> readAll(new ZstdInputStreamNoFinalizer(stored));
            case DataFileConstants.BZIP2_CODEC -> readAll(new BZip2CompressorInputStream(stored));
            default -> throw new IOException("expected a codec that Iceberg's writers use; found " + codec);
        };
    }

    private byte[] inflate(InputStream stored) throws IOException {
        Inflater inflater = new Inflater(true);
        try {
            return readAll(new InflaterInputStream(stored, inflater));
        } finally {
            inflater.end();
        }
    }

    /** The block ends with a CRC. */
    private byte[] expandSnappy(ByteBuffer block) throws IOException {
        int length = block.remaining() - Integer.BYTES;
        if (length <= 0 || !Snappy.isValidCompressedBuffer(block.array(), block.arrayOffset(), length)) {
            throw new IOException("a block is not valid Snappy");
        }
        long expanded = Integer.toUnsignedLong(Snappy.uncompressedLength(block.array(), block.arrayOffset(), length));
        budget.take(2 * expanded);
        byte[] bytes = new byte[(int) expanded];
        Snappy.uncompress(block.array(), block.arrayOffset(), length, bytes, 0);
        return bytes;
    }

    private byte[] readAll(InputStream expanded) throws IOException {
        try (expanded) {
            return budget.readAll(expanded);
        }
    }
}
