package io.fedcat.data.row;

/** One version of a key's row. */
public record Version(Origin origin, Order order) {
    /** What a delete leaves. */
    public static Version deleted(Order order) {
        return new Version(Origin.UNKNOWN, order);
    }

    public boolean isDeleted() {
        return origin.lane() < 0;
    }
}
