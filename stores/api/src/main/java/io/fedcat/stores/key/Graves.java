package io.fedcat.stores.key;

import io.fedcat.model.schema.Upsert;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Deleted keys, the oldest delete first. Each has the order up to which a record cannot bring it back. One thread at a time may use it. */
public final class Graves {
    private static final int FORMAT = 1;
    private static final int KEY_WIDTH = 2;
    private static final int HEADER_WIDTH = 2;

    private final int width;
    private long[] numbers = {};
    private int length;

    public Graves(int orderColumns) {
        this.width = KEY_WIDTH + orderColumns;
    }

    public int size() {
        return length / width;
    }

    /** A delete without an order leaves none. */
    public void add(Key key, Order order) {
        if (!order.isKnown()) {
            return;
        }
        if (length == numbers.length) {
            numbers = Arrays.copyOf(numbers, Math.multiplyExact(width, 16 + size() + size() / 2));
        }
        numbers[length] = key.high();
        numbers[length + 1] = key.low();
        order.write(numbers, length + KEY_WIDTH);
        length += width;
    }

    public void forEach(BiConsumer<Key, Order> action) {
        for (int at = 0; at < length; at += width) {
            action.accept(
                    new Key(numbers[at], numbers[at + 1]), Order.read(numbers, at + KEY_WIDTH, width - KEY_WIDTH));
        }
    }

    public void keepNewest(int count) {
        if (size() > count) {
            numbers = Arrays.copyOfRange(numbers, length - count * width, length);
            length = numbers.length;
        }
    }

    /** The format, the count of order columns, and then each key and its order, all as big-endian longs. */
    public byte[] encode() {
        ByteBuffer bytes = ByteBuffer.allocate(Math.multiplyExact(Long.BYTES, HEADER_WIDTH + length));
        bytes.asLongBuffer().put(FORMAT).put(width - KEY_WIDTH).put(numbers, 0, length);
        return bytes.array();
    }

    public static Graves decode(byte[] bytes) throws IOException {
        LongBuffer in = ByteBuffer.wrap(bytes).asLongBuffer();
        long columns = in.remaining() >= HEADER_WIDTH && in.get() == FORMAT ? in.get() : 0;
        if (columns < 1 || columns > Upsert.MOST_ORDER_COLUMNS || in.remaining() % (KEY_WIDTH + columns) != 0) {
            throw new IOException("expected graves of format " + FORMAT);
        }
        Graves graves = new Graves((int) columns);
        graves.length = in.remaining();
        graves.numbers = new long[graves.length];
        in.get(graves.numbers);
        return graves;
    }
}
