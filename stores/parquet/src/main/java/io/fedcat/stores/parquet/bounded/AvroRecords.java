package io.fedcat.stores.parquet.bounded;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;

/** Walks Avro's records without building them. It checks that each length is true, and estimates the heap that a reader would take. */
final class AvroRecords {
    private static final int HEAP_PER_VALUE = 16;
    private static final int HEAP_PER_ITEM = 32;
    private static final int HEAP_PER_TYPE = 256;

    /** A manifest's schema has six levels. One that contains itself has no end. */
    private static final int MAX_DEPTH = 32;

    /** Reads one item of an array or a map. */
    interface Item {
        void read() throws IOException;
    }

    private final Schema schema;
    private final HeapBudget budget;
    private final boolean keepsArrays;
    private final boolean fixedHasLength;

    /** What the present record has taken, and a reader will drop before the next. */
    private long passing;

    AvroRecords(Schema schema, HeapBudget budget, boolean keepsArrays, boolean fixedHasLength) throws IOException {
        this.fixedHasLength = fixedHasLength;
        this.schema = schema;
        this.budget = budget;
        this.keepsArrays = keepsArrays;
        measureType(schema, 0);
    }

    void measure(ByteBuffer block, long count) throws IOException {
        if (count < 0) {
            throw new IOException("a block is said to have " + count + " records");
        }
        for (long record = 0; record < count; record++) {
            measureValue(block, schema, false);
            budget.giveBack(passing);
            passing = 0;
        }
    }

    /** A reader is built for each use of a named type, so a short schema can stand for a huge one. */
    private void measureType(Schema type, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw new IOException("its schema is nested more than " + MAX_DEPTH + " deep");
        }
        budget.take(HEAP_PER_TYPE);
        List<Schema> parts = switch (type.getType()) {
            case RECORD -> type.getFields().stream().map(Schema.Field::schema).toList();
            case UNION -> type.getTypes();
            case ARRAY -> List.of(type.getElementType());
            case MAP -> List.of(type.getValueType());
            default -> List.of();
        };
        for (Schema part : parts) {
            measureType(part, depth + 1);
        }
    }

    private void measureValue(ByteBuffer in, Schema type, boolean inArray) throws IOException {
        if (type.isUnion()) {
            long branch = numberIn(in);
            if (branch < 0 || branch >= type.getTypes().size()) {
                throw new IOException("a union has no branch " + branch);
            }
            measureValue(in, type.getTypes().get((int) branch), inArray);
            return;
        }
        take(HEAP_PER_VALUE, inArray);
        switch (type.getType()) {
            case RECORD -> {
                for (Schema.Field field : type.getFields()) {
                    measureValue(in, field.schema(), inArray);
                }
            }
            case ARRAY -> items(in, () -> measureItem(in, type.getElementType()));
            case MAP ->
                items(in, () -> {
                    measureBytes(in, numberIn(in));
                    measureItem(in, type.getValueType());
                });
            case STRING, BYTES -> measureBytes(in, numberIn(in));
            case FIXED -> {
                if (fixedHasLength && FixedAsBytes.isPlainFixed(type) && numberIn(in) != type.getFixedSize()) {
                    throw new IOException("bytes of a fixed length have another");
                }
                measureBytes(in, type.getFixedSize());
            }
            case INT, LONG, ENUM -> numberIn(in);
            case BOOLEAN -> skip(in, 1);
            case FLOAT -> skip(in, Float.BYTES);
            case DOUBLE -> skip(in, Double.BYTES);
            case NULL, UNION -> {}
        }
    }

    private void measureItem(ByteBuffer in, Schema type) throws IOException {
        take(HEAP_PER_ITEM, true);
        measureValue(in, type, true);
    }

    /** They count also in an array, since any reader may keep one column's range. */
    private void measureBytes(ByteBuffer in, long length) throws IOException {
        skip(in, length);
        budget.take(length);
    }

    private void take(int bytes, boolean inArray) {
        budget.take(bytes);
        if (inArray && !keepsArrays) {
            passing += bytes;
        }
    }

    /** A run of items may give its length, by which a reader skips it. A false one would lead that reader to unmeasured values. */
    static void items(ByteBuffer in, Item item) throws IOException {
        for (long count = numberIn(in); count != 0; count = numberIn(in)) {
            long length = count < 0 ? numberIn(in) : 0;
            int start = in.position();
            for (long left = count; left != 0; left -= Long.signum(count)) {
                item.read();
            }
            if (count < 0 && in.position() - start != length) {
                throw new IOException("an array has another length than it gives");
            }
        }
    }

    /** A length, and that many bytes. */
    static ByteBuffer bytesIn(ByteBuffer in) throws IOException {
        long length = numberIn(in);
        int start = in.position();
        skip(in, length);
        return in.slice(start, (int) length);
    }

    static long numberIn(ByteBuffer in) throws IOException {
        long zigzag = 0;
        for (int shift = 0; shift < Long.SIZE && in.hasRemaining(); shift += 7) {
            byte next = in.get();
            zigzag |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
        }
        throw new EOFException("a number has no end");
    }

    static void skip(ByteBuffer in, long length) throws IOException {
        if (length < 0 || length > in.remaining()) {
            throw new EOFException("expected %s more bytes; found %s".formatted(length, in.remaining()));
        }
        in.position(in.position() + (int) length);
    }
}
