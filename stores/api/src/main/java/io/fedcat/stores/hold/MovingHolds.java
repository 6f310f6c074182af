package io.fedcat.stores.hold;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.Optional;

/** One catalog's {@link Holds} on a log whose boards are {@link MovingBoards}. */
public record MovingHolds(MovingBoards boards, CatalogId catalogId) {
    /** Gives a table its hold on the shared boards, which have no floor. If it returns false, the table must {@link #takeOwn}. */
    public boolean takeShared(TableName table, long schemaId) {
        if (boards.areOwn()) {
            return false;
        }
        shared().take(table, schemaId, 0);
        // Whoever made the log's own boards before this may not have seen the hold.
        return !boards.areOwn();
    }

    /**
     * Gives a table its hold on the log's own boards, and returns the floor.
     *
     * @param hasPublished if so, it has had a hold, and boards that are lost are not made again
     */
    public LaneVector takeOwn(TableName table, long schemaId, int lanes, boolean hasPublished) {
        if (!hasPublished || boards.areShared()) {
            boards.makeOwn();
        }
        Holds holds = own();
        if (hasPublished) {
            holds.keepAllIfForgotten(table, schemaId);
        }
        return holds.take(table, schemaId, lanes);
    }

    /** Wherever they lie. Its calls fail if the log has no boards. */
    public Holds present() {
        return boards.areShared() ? shared() : own();
    }

    /** It is empty if no table has joined the log, or its own boards are lost. */
    public Optional<Holds> ifMade() {
        return boards.areShared() ? Optional.of(shared()) : boards.areOwn() ? Optional.of(own()) : Optional.empty();
    }

    /** The log's own, which it gets now if it has had shared ones. They have all that was posted before this call. */
    public Holds forTrimming() {
        if (boards.areShared()) {
            boards.makeOwn();
        } else if (boards.areOwn()) {
            boards.finishMove();
        }
        return own();
    }

    private Holds shared() {
        return new Holds(boards.holds(), boards.roster(), catalogId);
    }

    private Holds own() {
        return new Holds(boards.own().holds(), boards.own().roster(), catalogId);
    }
}
