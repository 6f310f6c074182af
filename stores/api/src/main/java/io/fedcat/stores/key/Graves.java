package io.fedcat.stores.key;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** The graves and marks of some keys, the oldest first. One thread at a time may use it. */
public final class Graves {
    /** It has neither kinds nor graves without an order. */
    private static final int FIRST_FORMAT = 1;

    private static final int FORMAT = 2;
    private static final int TAG = 2;
    private static final int ORDER = 3;

    private final int width;
    private final int remembered;
    private final boolean hasTransactions;
    private long[] numbers = {};
    private int length;

    private Graves(int orderColumns, int remembered, boolean hasTransactions) {
        this.hasTransactions = hasTransactions;
        this.width = ORDER + orderColumns;
        this.remembered = remembered;
    }

    /** None so far. */
    public static Graves of(Schema schema) {
        Upsert upsert = schema.upsert();
        return upsert == null
                ? new Graves(0, UpsertSpec.USUALLY_REMEMBERED, false)
                : new Graves(
                        schema.orderColumns().size(),
                        upsert.rememberDeletes(),
                        upsert.format() == Upsert.Format.DEBEZIUM);
    }

    public int size() {
        return length / width;
    }

    /** It may forget what {@link #keepNewest} would. */
    public void add(Key key, Grave grave) {
        if (length == numbers.length) {
            // Only the last marks tell whether a transaction still needs the others.
            keepNewest(hasTransactions);
            int room = Math.multiplyExact(width, 16 + size() + size() / 4);
            numbers = room > numbers.length ? Arrays.copyOf(numbers, room) : numbers;
        }
        numbers[length] = key.high();
        numbers[length + 1] = key.low();
        numbers[length + TAG] = (grave.code() << 1) | (grave.order().isKnown() ? 1 : 0);
        Arrays.fill(numbers, length + ORDER, length + width, 0);
        grave.order().write(numbers, length + ORDER);
        length += width;
    }

    public void forEach(BiConsumer<Key, Grave> action) {
        for (int at = 0; at < length; at += width) {
            action.accept(keyAt(at), graveAt(numbers, at, width));
        }
    }

    /** Keeps as many graves as the table remembers, and as many marks unless a transaction is {@link Mark#UNFINISHED}. */
    public void keepNewest() {
        Key unfinished = Mark.UNFINISHED.of(Mark.TABLE);
        int at = (hasTransactions && size() > remembered) ? length - width : -1;
        while (at >= 0 && !unfinished.equals(keyAt(at))) {
            at -= width;
        }
        keepNewest(at >= 0 && graveAt(numbers, at, width).lane() == 1);
    }

    /** Those under {@link Mark#TABLE} itself always stay. */
    private void keepNewest(boolean withAllMarks) {
        if (size() <= remembered) {
            return;
        }
        int graves = 0;
        int marks = 0;
        int first = length;
        for (int at = length - width; at >= 0; at -= width) {
            boolean isAMark = graveAt(numbers, at, width).kind() == Grave.Kind.MARK;
            if ((isAMark && withAllMarks)
                    || Mark.TABLE.equals(keyAt(at))
                    || (isAMark ? marks++ : graves++) < remembered) {
                first -= width;
                System.arraycopy(numbers, at, numbers, first, width);
            }
        }
        length -= first;
        System.arraycopy(numbers, first, numbers, 0, length);
    }

    /** Those that mean the same in the format from before level 14. */
    public Graves ofFirstFormat() {
        Graves kept = new Graves(width - ORDER, remembered, hasTransactions);
        forEach((key, grave) -> {
            if (grave.order().isKnown() && grave.kind() != Grave.Kind.LOWERED) {
                kept.add(key, grave);
            }
        });
        return kept;
    }

    /** The format, the count of order columns, and then each key, its tag unless it is the first format, and its order, all as big-endian longs. */
    public void write(OutputStream to, boolean inFirstFormat) throws IOException {
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(to));
        out.writeLong(inFirstFormat ? FIRST_FORMAT : FORMAT);
        out.writeLong(width - ORDER);
        for (int at = 0; at < length; at++) {
            if (!inFirstFormat || at % width != TAG) {
                out.writeLong(numbers[at]);
            }
        }
        out.flush();
    }

    /** Reads to the end, and holds only one at a time. It passes none on if they have another count of order columns. */
    public static void read(InputStream from, int orderColumns, BiConsumer<Key, Grave> action) throws IOException {
        DataInputStream in = new DataInputStream(new BufferedInputStream(from));
        long format = in.readLong();
        long columns = in.readLong();
        if ((format != FIRST_FORMAT && format != FORMAT) || columns < 0 || columns > Upsert.MOST_ORDER_COLUMNS) {
            throw new IOException("expected graves of format %s or %s".formatted(FIRST_FORMAT, FORMAT));
        }
        long[] one = new long[ORDER + (int) columns];
        byte[] bytes = new byte[Long.BYTES * (one.length - (format == FIRST_FORMAT ? 1 : 0))];
        LongBuffer longs = ByteBuffer.wrap(bytes).asLongBuffer();
        while (in.read(bytes, 0, 1) > 0) {
            in.readFully(bytes, 1, bytes.length - 1);
            longs.rewind().get(one, 0, TAG);
            one[TAG] = format == FIRST_FORMAT ? 1 : longs.get();
            longs.get(one, ORDER, one.length - ORDER);
            if (columns == orderColumns) {
                action.accept(new Key(one[0], one[1]), graveAt(one, 0, one.length));
            }
        }
    }

    private Key keyAt(int at) {
        return new Key(numbers[at], numbers[at + 1]);
    }

    private static Grave graveAt(long[] numbers, int at, int width) {
        long tag = numbers[at + TAG];
        return Grave.of(tag >>> 1, (tag & 1) == 0 ? Order.NONE : Order.read(numbers, at + ORDER, width - ORDER));
    }
}
