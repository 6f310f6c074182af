package io.fedcat.stores.iceberg.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NumberColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * One field of some rows in memory, and its encoding as one page of Parquet. Numbers are PLAIN, and byte arrays always have a
 * dictionary. It decodes only what it has encoded itself.
 */
final class ColumnVector {
    private static final int HEAP_PER_DECODED_ENTRY = 24;
    /** What a dictionary entry takes in the heap, beyond its bytes. */
    private static final int BYTES_PER_ENTRY = 200;

    private final FileField field;
    private final SchemaElement element;
    private final boolean hasDictionary;
    private final BitSet nulls = new BitSet();
    private final List<byte[]> dictionary = new ArrayList<>();
    private final Map<ByteBuffer, Integer> codeByBytes = new HashMap<>();
    private final Map<String, Integer> codeByText = new HashMap<>();

    /** For each row, the bits of its number or the code of its byte array. */
    private long[] values;

    private int size;
    private long dictionaryBytes;

    /** The least and the greatest value, as Iceberg holds them. */
    record Bounds(Object least, Object most) {}

    ColumnVector(FileField field, int expectedRows) {
        this.field = field;
        this.element = ParquetTypes.elementOf(field);
        this.hasDictionary = element.type == Type.BYTE_ARRAY || element.type == Type.FIXED_LEN_BYTE_ARRAY;
        this.values = new long[Math.max(1, expectedRows)];
    }

    FileField field() {
        return field;
    }

    SchemaElement element() {
        return element;
    }

    int size() {
        return size;
    }

    int nullCount() {
        return nulls.cardinality();
    }

    int dictionarySize() {
        return dictionary.size();
    }

    long bitsAt(int row) {
        return values[row];
    }

    long heapBytes() {
        return (long) Long.BYTES * values.length + 2 * dictionaryBytes + (long) BYTES_PER_ENTRY * dictionary.size();
    }

    /** Appends the first rows of a batch's column of the same type. */
    void addAll(BatchColumn from, int rows) {
        for (int row = 0; row < rows; row++) {
            if (from.isNull(row)) {
                addNull();
            } else if (from instanceof BytesColumn bytes) {
                // Parquet gives a decimal only as many bytes as its precision needs.
                int length = element.type == Type.BYTE_ARRAY ? bytes.length(row) : element.type_length;
                int end = bytes.offset(row) + bytes.length(row);
                Integer known = codeByBytes.get(ByteBuffer.wrap(bytes.data(), end - length, length));
                addBits(known == null ? codeOf(Arrays.copyOfRange(bytes.data(), end - length, end)) : known);
            } else {
                addBits(((NumberColumn) from).bits(row));
            }
        }
    }

    /** For a column with few different strings. */
    void addText(String text) {
        addBits(codeByText.computeIfAbsent(text, absent -> codeOf(text.getBytes(UTF_8))));
    }

    void addBits(long bits) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = bits;
    }

    /** Appends some rows of a vector of the same type. */
    void addRows(ColumnVector from, int[] rows) {
        if (!hasDictionary && from.nulls.isEmpty() && size + rows.length <= values.length) {
            for (int row : rows) {
                values[size++] = from.values[row];
            }
            return;
        }
        int[] codes = new int[from.dictionary.size()];
        Arrays.fill(codes, -1);
        for (int row : rows) {
            if (from.nulls.get(row)) {
                addNull();
            } else if (hasDictionary) {
                int theirs = (int) from.values[row];
                if (codes[theirs] < 0) {
                    codes[theirs] = codeOf(from.dictionary.get(theirs));
                }
                addBits(codes[theirs]);
            } else {
                addBits(from.values[row]);
            }
        }
    }

    /** Only for a type that {@linkplain IcebergTypes#hasRange has a range}. It is empty if all rows are null. */
    Optional<Bounds> bounds() {
        if (nullCount() == size) {
            return Optional.empty();
        }
        if (field.type().kind() == ColumnType.Kind.STRING) {
            // The order of UTF-8's bytes is the order of code points.
            return Optional.of(boundsOf(Arrays::compareUnsigned, bytes -> new String(bytes, UTF_8)));
        }
        if (hasDictionary) {
            return Optional.of(boundsOf(
                    Comparator.comparing(BigInteger::new),
                    bytes -> new BigDecimal(new BigInteger(bytes), field.type().scale())));
        }
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            if (!nulls.get(row)) {
                least = Math.min(least, values[row]);
                most = Math.max(most, values[row]);
            }
        }
        return Optional.of(new Bounds(number(least), number(most)));
    }

    ByteBuffer encodeDictionary() {
        ByteBuffer page = allocate(dictionaryBytes + (long) Integer.BYTES * dictionary.size());
        for (byte[] entry : dictionary) {
            if (element.type == Type.BYTE_ARRAY) {
                page.putInt(entry.length);
            }
            page.put(entry);
        }
        return page.flip();
    }

    /** A data page of version 1: the length of the definition levels, those levels, and the values that are not null. */
    ByteBuffer encodeValues() {
        ByteBuffer page = allocate(64 + (Long.BYTES + 1L) * size).position(Integer.BYTES);
        if (nulls.isEmpty()) {
            putVarint(page, size << 1).put((byte) 1);
        } else {
            BitSet present = (BitSet) nulls.clone();
            present.flip(0, size);
            putPackedRunHeader(page, size).put(Arrays.copyOf(present.toByteArray(), groupsOf(size)));
        }
        page.putInt(0, page.position() - Integer.BYTES);

        long[] present = nulls.isEmpty()
                ? values
                : IntStream.range(0, size)
                        .filter(row -> !nulls.get(row))
                        .mapToLong(row -> values[row])
                        .toArray();
        int count = size - nullCount();
        if (element.type == Type.BOOLEAN) {
            BitSet bits = new BitSet();
            IntStream.range(0, count).forEach(i -> bits.set(i, present[i] != 0));
            page.put(Arrays.copyOf(bits.toByteArray(), groupsOf(count)));
        } else if (count > 0) {
            int width = bytesPerValue();
            if (hasDictionary) {
                putPackedRunHeader(page.put((byte) (Byte.SIZE * width)), count);
            }
            int start = page.position();
            // Each value overwrites the unused high bytes of the one before it.
            for (int i = 0; i < count; i++) {
                page.putLong(start + i * width, present[i]);
            }
            page.position(start + width * (hasDictionary ? Byte.SIZE * groupsOf(count) : count));
        }
        return page.flip();
    }

    /** Fills an empty vector's dictionary. */
    void decodeDictionary(ByteBuffer page, HeapBudget budget) {
        page.order(LITTLE_ENDIAN);
        while (page.hasRemaining()) {
            int length = element.type == Type.BYTE_ARRAY ? page.getInt() : element.type_length;
            budget.take((long) HEAP_PER_DECODED_ENTRY + length);
            byte[] entry = new byte[length];
            page.get(entry);
            dictionary.add(entry);
            dictionaryBytes += entry.length;
        }
    }

    /** Fills an empty vector, after its dictionary. The vector is then only good for reading. */
    void decodeValues(ByteBuffer page, int rows) {
        int valuesStart = Integer.BYTES + page.order(LITTLE_ENDIAN).getInt();
        boolean packed = (getVarint(page) & 1) == 1;
        if (packed) {
            nulls.or(BitSet.valueOf(page.slice(page.position(), groupsOf(rows))));
            nulls.flip(0, rows);
        }
        page.position(valuesStart);
        if (!dictionary.isEmpty()) {
            getVarint(page.position(valuesStart + 1));
        }
        BitSet booleans = element.type == Type.BOOLEAN ? BitSet.valueOf(page) : null;
        int width = bytesPerValue();
        for (int row = 0, read = 0; row < rows; row++) {
            if (packed && nulls.get(row)) {
                addBits(0);
            } else if (booleans != null) {
                addBits(booleans.get(read++) ? 1 : 0);
            } else {
                addBits(
                        switch (width) {
                            case Byte.BYTES -> Byte.toUnsignedLong(page.get());
                            case Short.BYTES -> Short.toUnsignedLong(page.getShort());
                            case Integer.BYTES -> page.getInt();
                            case Long.BYTES -> page.getLong();
                            default ->
                                Short.toUnsignedLong(page.getShort()) | Byte.toUnsignedLong(page.get()) << Short.SIZE;
                        });
            }
        }
    }

    private void addNull() {
        nulls.set(size);
        addBits(0);
    }

    private int codeOf(byte[] entry) {
        return codeByBytes.computeIfAbsent(ByteBuffer.wrap(entry), absent -> {
            dictionary.add(entry);
            dictionaryBytes += entry.length;
            return dictionary.size() - 1;
        });
    }

    /** Codes take whole bytes, so that packing them is a copy. The page's compression removes most of the waste. */
    private int bytesPerValue() {
        if (hasDictionary) {
            return Math.max(1, groupsOf(Integer.SIZE - Integer.numberOfLeadingZeros(dictionary.size() - 1)));
        }
        return element.type == Type.INT32 || element.type == Type.FLOAT ? Integer.BYTES : Long.BYTES;
    }

    private Bounds boundsOf(Comparator<byte[]> order, Function<byte[], Object> toValue) {
        return new Bounds(
                toValue.apply(Collections.min(dictionary, order)), toValue.apply(Collections.max(dictionary, order)));
    }

    private Object number(long bits) {
        return switch (field.type().kind()) {
            case DECIMAL -> BigDecimal.valueOf(bits, field.type().scale());
            case INT, DATE -> Integer.valueOf((int) bits);
            case BOOLEAN, LONG, FLOAT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, BINARY -> Long.valueOf(bits);
        };
    }

    private static ByteBuffer allocate(long bytes) {
        return ByteBuffer.allocate(Math.toIntExact(bytes)).order(LITTLE_ENDIAN);
    }

    /** Parquet packs values eight at a time. */
    private static int groupsOf(int count) {
        return (count + Byte.SIZE - 1) / Byte.SIZE;
    }

    private static ByteBuffer putPackedRunHeader(ByteBuffer page, int count) {
        return putVarint(page, groupsOf(count) << 1 | 1);
    }

    private static ByteBuffer putVarint(ByteBuffer page, int value) {
        return value < 0x80 ? page.put((byte) value) : putVarint(page.put((byte) (value | 0x80)), value >>> 7);
    }

    private static int getVarint(ByteBuffer page) {
        byte first = page.get();
        return first >= 0 ? first : (first & 0x7F) | getVarint(page) << 7;
    }
}
