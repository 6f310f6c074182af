package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Goes through the values of any writer's column chunk. It holds one page decoded. */
final class ChunkDecoder {
    private static final int DECIMAL_BYTES = 16;
    private static final int INT96_BYTES = 12;

    private final Type type;
    /** Of a plain value, or 0 if each has its own length. */
    private final int bytesEach;

    private final boolean holdsNumbers;
    private final int maxDefinition;
    private final int maxRepetition;
    private final PageReader pages;
    private final byte[] widened = new byte[DECIMAL_BYTES];

    private long[] dictionary = {};
    private long[] levels = {};
    private long[] repetitions = {};

    /** Those of the page that are not null: each a number, or where a byte array begins in {@link #data} and, in the low half, its length. */
    private long[] values = {};

    private byte[] data = {};
    private boolean hasNulls;
    private int rows;
    private int row;
    private int next;
    private long value;

    private byte[] dictionaryData = {};
    /** In the pages after this one. */
    private long valuesLeft;

    ChunkDecoder(SchemaElement element, int maxDefinition, int maxRepetition, PageReader pages) {
        this.type = element.getType();
        this.bytesEach = switch (type) {
            case BOOLEAN, BYTE_ARRAY -> 0;
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case INT96 -> INT96_BYTES;
            case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
        };
        this.holdsNumbers = type != Type.BYTE_ARRAY && type != Type.FIXED_LEN_BYTE_ARRAY && type != Type.INT96;
        this.maxDefinition = maxDefinition;
        this.maxRepetition = maxRepetition;
        this.pages = pages;
        this.valuesLeft = pages.values();
    }

    /** For one that a {@link ChunkEncoder} wrote. */
    static ChunkDecoder ofOwn(Leaf leaf, EncodedChunk encoded, String path) {
        return new ChunkDecoder(
                ParquetTypes.elementOf(leaf.field()),
                leaf.maxDefinition(),
                leaf.maxRepetition(),
                new PageReader(encoded.description(), new ByteArrayInputStream(encoded.bytes()), path));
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

    /** It is 0 at the chunk's end. */
    int nextRepetition() throws IOException {
        while (row == rows && valuesLeft > 0) {
            readPage();
        }
        return row == rows || maxRepetition == 0 ? 0 : (int) repetitions[row];
    }

    /** How many of the next rows of a field at the top, up to a limit, lie in one page and take about so many bytes at most. It is at least one. */
    int rowsAtHand(int most, long bytes) throws IOException {
        while (row == rows) {
            readPage();
        }
        int count = Math.min(most, rows - row);
        while (count > 1 && bytesOfNext(count) > bytes) {
            count /= 2;
        }
        return count;
    }

    /** Of the byte arrays in some {@linkplain #rowsAtHand rows at hand}. */
    long bytesOfNext(int count) {
        if (holdsNumbers) {
            return 0;
        }
        int present = hasNulls ? 0 : count;
        for (int i = 0; hasNulls && i < count; i++) {
            present += levels[row + i] == maxDefinition ? 1 : 0;
        }
        long bytes = 0;
        for (int i = 0; i < present; i++) {
            bytes += (int) values[next + i];
        }
        return bytes;
    }

    /** Sets rows at hand to their numbers, up to the first that lies outside a range. Returns the row after the last that it has set. */
    int copyNumbers(NumberColumn column, int from, int to, long least, long most) {
        int shift = row - from;
        int at = next;
        int into = from;
        for (; into < to; into++) {
            if (hasNulls && levels[into + shift] != maxDefinition) {
                column.setNull(into);
            } else if (values[at] >= least && values[at] <= most) {
                column.setBits(into, values[at++]);
            } else {
                break;
            }
        }
        row = into + shift;
        next = at;
        return into;
    }

    /** As {@link #copyNumbers}, up to the first string that is not short and ASCII. */
    int copyAscii(BytesColumn column, int from, int to) {
        int shift = row - from;
        int at = next;
        int into = from;
        for (; into < to; into++) {
            if (hasNulls && levels[into + shift] != maxDefinition) {
                column.setNull(into);
            } else if (column.trySetAscii(into, data, (int) (values[at] >>> Integer.SIZE), (int) values[at])) {
                at++;
            } else {
                break;
            }
        }
        row = into + shift;
        next = at;
        return into;
    }

    /** How many of the page's next numbers, up to a limit, each lie one step above the one before. It is 0 in a page with a null. */
    int rowsInSteps(long step, int most) {
        int limit = hasNulls ? 0 : Math.min(most, rows - row);
        int count = 0;
        for (long expected = value + step; count < limit && values[next + count] == expected; expected += step) {
            count++;
        }
        return count;
    }

    /** Passes over some {@link #rowsInSteps}. */
    void skip(int count) {
        row += count;
        next += count;
    }

    boolean isAtEnd() {
        return row == rows && valuesLeft == 0;
    }

    /** What holds the value, if that is a byte array. */
    byte[] array() {
        return data;
    }

    int start() {
        return (int) (value >>> Integer.SIZE);
    }

    int length() {
        return (int) value;
    }

    /** The value as {@link PhysicalValues} takes it. */
    Object stored() {
        return switch (type) {
            case BOOLEAN -> Boolean.valueOf(value != 0);
            case INT32 -> Integer.valueOf((int) value);
            case INT64 -> Long.valueOf(value);
            case FLOAT -> Float.valueOf(Float.intBitsToFloat((int) value));
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(value));
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Arrays.copyOfRange(data, start(), start() + length());
        };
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

    /** For one of fedcat's own chunks, of the column's type. */
    void copyTo(BatchColumn column, int into) {
        if (holdsNumbers) {
            ((NumberColumn) column).setBits(into, value);
            return;
        }
        int start = (int) (value >>> Integer.SIZE);
        int length = (int) value;
        if (bytesEach == 0) {
            ((BytesColumn) column).setBytes(into, data, start, length);
            return;
        }
        Arrays.fill(widened, (byte) (data[start] >> 7));
        System.arraycopy(data, start, widened, DECIMAL_BYTES - length, length);
        ((BytesColumn) column).setBytes(into, widened, 0, DECIMAL_BYTES);
    }

    private void readPage() throws IOException {
        PageReader.Page read = pages.next();
        PageHeader header = read.header();
        PageInput page = read.content();
        if (header.isSetDictionary_page_header()) {
            int entries = header.getDictionary_page_header().getNum_values();
            pages.newBudget().take((long) Long.BYTES * entries);
            dictionary = new long[entries];
            readPlain(page, dictionary, entries);
            dictionaryData = page.array();
        } else if (header.isSetData_page_header()) {
            DataPageHeader first = header.getData_page_header();
            begin(first.getNum_values());
            readLevels(
                    page,
                    repetitions,
                    maxRepetition,
                    lengthOfLevels(page, maxRepetition, first.getRepetition_level_encoding()));
            readLevels(
                    page,
                    levels,
                    maxDefinition,
                    lengthOfLevels(page, maxDefinition, first.getDefinition_level_encoding()));
            readValues(page, first.getEncoding());
        } else if (header.isSetData_page_header_v2()) {
            DataPageHeaderV2 second = header.getData_page_header_v2();
            begin(second.getNum_values());
            readLevels(page, repetitions, maxRepetition, second.getRepetition_levels_byte_length());
            readLevels(page, levels, maxDefinition, second.getDefinition_levels_byte_length());
            readValues(page, second.getEncoding());
        }
    }

    private void begin(int count) throws IOException {
        if (count < 0 || count > valuesLeft) {
            throw new IOException("a page has more values than its chunk");
        }
        if (levels.length < count) {
            pages.newBudget().take(3L * Long.BYTES * count);
            levels = new long[count];
            values = new long[count];
            repetitions = new long[maxRepetition > 0 ? count : 0];
        }
        valuesLeft -= count;
        rows = count;
        row = 0;
        next = 0;
    }

    private static int lengthOfLevels(PageInput page, int most, Encoding encoding) throws IOException {
        if (most > 0 && encoding != Encoding.RLE) {
            throw new IOException("expected levels in the encoding RLE; found " + encoding);
        }
        return most > 0 ? page.getInt() : 0;
    }

    private void readLevels(PageInput page, long[] into, int most, int length) {
        PageInput part = page.part(length);
        if (most > 0) {
            part.getHybrid(into, rows, PageBuffer.widthOf(most));
        }
    }

    private void readValues(PageInput page, Encoding encoding) throws IOException {
        int count = 0;
        for (int i = 0; i < rows; i++) {
            count += levels[i] == maxDefinition ? 1 : 0;
        }
        hasNulls = count < rows;
        if (count == 0) {
            return;
        }
        switch (encoding) {
            case PLAIN -> readPlain(page, values, count);
            case RLE_DICTIONARY, PLAIN_DICTIONARY -> {
                page.getHybrid(values, count, page.getByte());
                for (int i = 0; i < count; i++) {
                    values[i] = dictionary[(int) values[i]];
                }
                data = dictionaryData;
            }
            case RLE -> page.part(page.getInt()).getHybrid(values, count, 1);
            case DELTA_BINARY_PACKED -> page.getDeltas(values, count, bytesEach);
            case BYTE_STREAM_SPLIT -> readPlain(page.interleaved(count, bytesEach), values, count);
            case DELTA_LENGTH_BYTE_ARRAY -> readLengthsAndBytes(page, count);
            case DELTA_BYTE_ARRAY -> readPrefixed(page, count);
            default -> throw new IOException("expected an encoding of values; found " + encoding);
        }
    }

    private void readPlain(PageInput page, long[] into, int count) {
        if (type == Type.BOOLEAN) {
            page.getBits(into, count);
        } else if (holdsNumbers) {
            page.getPlain(into, count, bytesEach);
        } else {
            data = page.array();
            for (int i = 0; i < count; i++) {
                int length = bytesEach == 0 ? page.getInt() : bytesEach;
                into[i] = (long) page.skip(length) << Integer.SIZE | length;
            }
        }
    }

    private void readLengthsAndBytes(PageInput page, int count) {
        page.getDeltas(values, count, Integer.BYTES);
        data = page.array();
        for (int i = 0; i < count; i++) {
            values[i] |= (long) page.skip((int) values[i]) << Integer.SIZE;
        }
    }

    /** Each value begins with some bytes of the one before it. */
    private void readPrefixed(PageInput page, int count) {
        long[] shared = new long[count];
        page.getDeltas(shared, count, Integer.BYTES);
        readLengthsAndBytes(page, count);
        long total = 0;
        for (int i = 0; i < count; i++) {
            total += shared[i] + (int) values[i];
        }
        pages.newBudget().take(total);
        byte[] whole = new byte[(int) total];
        for (int i = 0, previous = 0, at = 0; i < count; i++) {
            int prefix = Objects.checkIndex((int) shared[i], at - previous + 1);
            int length = prefix + (int) values[i];
            System.arraycopy(whole, previous, whole, at, prefix);
            System.arraycopy(data, (int) (values[i] >>> Integer.SIZE), whole, at + prefix, length - prefix);
            values[i] = (long) at << Integer.SIZE | length;
            previous = at;
            at += length;
        }
        data = whole;
    }
}
