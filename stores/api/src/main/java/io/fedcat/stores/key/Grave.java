package io.fedcat.stores.key;

import io.fedcat.data.row.Order;
import java.util.List;

/**
 * What is remembered of a key beside its row, so that a replay undoes nothing.
 *
 * @param order the highest that the key has had without a row to show it
 * @param lane in which the delete of an {@link Kind#OPEN} one arrived. A mark may hold any number there.
 */
public record Grave(Kind kind, Order order, int lane) {
    /** Files hold their ordinals. */
    public enum Kind {
        /** Of a delete that was saved below format level 14. */
        UNTOLD,
        /** A statement deleted the row. */
        STATEMENT,
        /** A statement lowered the row's order. */
        LOWERED,
        /** A record deleted a row of its own order, so another such row may be a replay. */
        CLOSED,
        /** A record deleted the key, which had no row of that order. */
        OPEN,
        /** It is no grave, but a {@link Mark}. */
        MARK
    }

    private static final int LANE_SHIFT = Byte.SIZE;
    public static final List<Kind> KINDS = List.of(Kind.values());

    public Grave(Kind kind, Order order) {
        this(kind, order, 0);
    }

    public boolean isOfAStatement() {
        return kind == Kind.STATEMENT || kind == Kind.LOWERED;
    }

    /** The key's one grave once it has got a later one. Its order never falls. */
    public Grave then(Grave later) {
        if (later.order.isAbove(order) || (later.order.tiesWith(order) && later.kind != Kind.LOWERED)) {
            return later;
        }
        return later.kind == Kind.STATEMENT && !isOfAStatement() ? new Grave(Kind.STATEMENT, order) : this;
    }

    /** Its kind and lane. */
    long code() {
        return ((long) lane << LANE_SHIFT) | KINDS.indexOf(kind);
    }

    static Grave of(long code, Order order) {
        return new Grave(KINDS.get((int) code & ((1 << LANE_SHIFT) - 1)), order, (int) (code >>> LANE_SHIFT));
    }
}
