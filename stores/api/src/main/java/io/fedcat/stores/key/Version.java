package io.fedcat.stores.key;

import io.fedcat.model.table.Author;
import io.fedcat.stores.row.Origin;

/** One version of a key's row. */
public record Version(Origin origin, Order order) {
    /** What a delete leaves. */
    public static Version deleted(Order order) {
        return new Version(Origin.UNKNOWN, order);
    }

    public boolean isDeleted() {
        return origin.lane() < 0;
    }

    public boolean isOfAStatement() {
        return origin.author() == Author.STATEMENT;
    }

    /** On a tie it is this one. */
    public Version orLater(Version other) {
        return other.order.compareTo(order) > 0 ? other : this;
    }
}
