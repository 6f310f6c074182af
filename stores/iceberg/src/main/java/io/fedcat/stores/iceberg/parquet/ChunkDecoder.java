package io.fedcat.stores.iceberg.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.fedcat.stores.iceberg.bounded.BoundedThrift;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NumberColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Goes through the rows of a column chunk that a {@link ChunkEncoder} wrote. It holds the chunk, and one page decoded. */
final class ChunkDecoder {
    private static final int DECIMAL_BYTES = 16;

    private final ColumnMetaData description;
    private final SchemaElement element;
    private final boolean holdsNumbers;
    private final int maxDefinition;
    private final int maxRepetition;
    private final byte[] chunk;
    private final ByteArrayInputStream in;
    private final HeapBudget budget;
    private final byte[] widened = new byte[DECIMAL_BYTES];

    private long[] dictionary = {};
    private long[] levels = {};
    private long[] repetitions = {};

    /** Those of the page that are not null: each a number, or where a byte array begins in {@link #data} and, in the low half, its length. */
    private long[] values = {};

    private byte[] data = {};
    private int rows;
    private int row;
    private int next;
    private long value;

    ChunkDecoder(Leaf leaf, EncodedChunk encoded, HeapBudget budget) {
        FileField field = leaf.field();
        this.maxDefinition = leaf.maxDefinition();
        this.maxRepetition = leaf.maxRepetition();
        this.description = encoded.description();
        this.element = ParquetTypes.elementOf(field);
        this.holdsNumbers = BatchColumn.holdsNumbers(field.type());
        this.chunk = encoded.bytes();
        this.in = new ByteArrayInputStream(chunk);
        this.budget = budget;
    }

    /** Goes to the next row, and returns whether it has a value. */
    boolean advance() throws IOException {
        while (row == rows) {
            readPage();
        }
        if (levels[row++] != maxDefinition) {
            return false;
        }
        value = values[next++];
        return true;
    }

    int nextDefinition() throws IOException {
        while (row == rows) {
            readPage();
        }
        return (int) levels[row];
    }

    /** A page ends with a row of the table, so 0 follows it. */
    int nextRepetition() {
        return row == rows ? 0 : (int) repetitions[row];
    }

    long number() {
        return value;
    }

    /** @param last is returned if it is the value, which spares most rows a new string */
    String text(String last) {
        int start = (int) (value >>> Integer.SIZE);
        boolean same = last.length() == (int) value;
        for (int i = 0; same && i < last.length(); i++) {
            same = last.charAt(i) == data[start + i];
        }
        return same ? last : new String(data, start, (int) value, UTF_8);
    }

    void copyTo(BatchColumn column, int into) {
        if (holdsNumbers) {
            ((NumberColumn) column).setBits(into, value);
            return;
        }
        int start = (int) (value >>> Integer.SIZE);
        int length = (int) value;
        if (element.getType_length() == 0) {
            ((BytesColumn) column).setBytes(into, data, start, length);
            return;
        }
        Arrays.fill(widened, (byte) (data[start] >> 7));
        System.arraycopy(data, start, widened, DECIMAL_BYTES - length, length);
        ((BytesColumn) column).setBytes(into, widened, 0, DECIMAL_BYTES);
    }

    private void readPage() throws IOException {
        PageHeader header = BoundedThrift.readPageHeader(in, in.available(), budget);
        PageInput page = decompress(header);
        if (header.isSetDictionary_page_header()) {
            dictionary = new long[countOf(header.getDictionary_page_header().getNum_values())];
            readPlain(page, dictionary, dictionary.length);
            return;
        }
        rows = countOf(header.getData_page_header().getNum_values());
        row = 0;
        next = 0;
        if (levels.length < rows) {
            levels = new long[rows];
            values = new long[rows];
        }
        if (maxRepetition > 0) {
            repetitions = repetitions.length < rows ? new long[rows] : repetitions;
            page.getInt();
            page.getHybrid(repetitions, rows, PageBuffer.widthOf(maxRepetition));
        }
        page.getInt();
        page.getHybrid(levels, rows, PageBuffer.widthOf(maxDefinition));
        int count = 0;
        for (int i = 0; i < rows; i++) {
            count += levels[i] == maxDefinition ? 1 : 0;
        }
        Encoding encoding = header.getData_page_header().getEncoding();
        if (encoding == Encoding.RLE_DICTIONARY) {
            page.getHybrid(values, count, page.getByte());
            for (int i = 0; i < count; i++) {
                values[i] = dictionary[(int) values[i]];
            }
        } else if (encoding == Encoding.DELTA_BINARY_PACKED) {
            page.getDeltas(values, count);
        } else {
            readPlain(page, values, count);
        }
    }

    private void readPlain(PageInput page, long[] into, int count) {
        if (element.getType() == Type.BOOLEAN) {
            page.getBits(into, count);
        } else if (holdsNumbers) {
            page.getPlain(into, count, ParquetTypes.bytesEach(element));
        } else {
            data = page.array();
            for (int i = 0; i < count; i++) {
                int length = element.getType_length() == 0 ? page.getInt() : element.getType_length();
                into[i] = (long) page.skip(length) << Integer.SIZE | length;
            }
        }
    }

    /** The footer's sizes have been found to fit the heap, and a page's must lie within them. */
    private PageInput decompress(PageHeader header) throws IOException {
        int length = header.getUncompressed_page_size();
        int start = chunk.length - in.available();
        if (length < 0 || length > description.getTotal_uncompressed_size()) {
            throw new IOException("a page is longer than its chunk");
        }
        in.skipNBytes(header.getCompressed_page_size());
        byte[] content = new byte[length + Long.BYTES];
        if (Zstd.decompressByteArray(content, 0, length, chunk, start, header.getCompressed_page_size()) != length) {
            throw new IOException("a page has another length than its header says");
        }
        return new PageInput(content);
    }

    private int countOf(int claimed) throws IOException {
        if (claimed < 0 || claimed > description.getNum_values()) {
            throw new IOException("a page has more values than its chunk");
        }
        return claimed;
    }
}
