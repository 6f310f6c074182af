package io.fedcat.data.row;

import java.util.Arrays;

/** A row's values in the columns of {@code order_by}. */
public final class Order implements Comparable<Order> {
    /** That of a row with a null in one of them, and of every row if there are none. It sorts first. */
    public static final Order NONE = new Order(new long[0]);

    private final long[] values;

    Order(long[] values) {
        this.values = values;
    }

    public static Order of(long... values) {
        return new Order(values.clone());
    }

    public static Order read(long[] from, int at, int columns) {
        return new Order(Arrays.copyOfRange(from, at, at + columns));
    }

    public void write(long[] into, int at) {
        System.arraycopy(values, 0, into, at, values.length);
    }

    /** It is 0 for {@link #NONE}. */
    public long first() {
        return isKnown() ? values[0] : 0;
    }

    public long at(int column) {
        return values[column];
    }

    public boolean isAbove(Order other) {
        return compareTo(other) > 0;
    }

    public boolean tiesWith(Order other) {
        return compareTo(other) == 0;
    }

    public boolean isKnown() {
        return values.length > 0;
    }

    @Override
    public int compareTo(Order other) {
        return Arrays.compare(values, other.values);
    }
}
