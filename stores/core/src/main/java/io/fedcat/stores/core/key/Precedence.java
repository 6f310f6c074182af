package io.fedcat.stores.core.key;

import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Author;
import io.fedcat.stores.key.Grave;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a key's changes wins in a table with an order. In one without, the later always does.
 * See journal/decisions/which-change-of-a-key-wins.md.
 */
public final class Precedence {
    private static final List<Author> LOSERS_OF_TIES_FIRST = List.of(Author.LOAD, Author.RECORD, Author.STATEMENT);

    /** For rows that a table has at once. The winner sorts last, and of equals the later arrival wins. */
    public static final Comparator<Version> OF_ROWS = Comparator.comparing(Version::order)
            .thenComparingInt(row -> LOSERS_OF_TIES_FIRST.indexOf(row.origin().author()));

    public enum Verdict {
        WINS,
        /** It is older than what its key has, or a replay. */
        OUTDATED,
        /** It may be new or a replay. It changes nothing, and is kept where the user sees it. */
        IN_DOUBT
    }

    /**
     * A record that puts or deletes a row.
     *
     * @param after an order that it is known to have come after, though its own is lower or unknown: the place of its snapshot, or
     *     the commit before its own
     */
    public record Change(ChangeOp op, Order order, Order after, int lane) {}

    private Precedence() {}

    public static Verdict of(Change change, @Nullable Version row, @Nullable Grave grave) {
        Order held = row == null ? Order.NONE : row.order();
        boolean isOfAStatement = row == null
                ? grave != null && grave.isOfAStatement()
                : row.origin().author() == Author.STATEMENT;
        if (!change.order.isKnown()) {
            return withoutOrder(change, held, grave, isOfAStatement);
        }
        boolean deletes = change.op == ChangeOp.DELETE;
        if (held.isAbove(change.order) || (held.tiesWith(change.order) && isOfAStatement && !deletes)) {
            return Verdict.OUTDATED;
        }
        if (grave == null || change.order.isAbove(grave.order())) {
            return Verdict.WINS;
        }
        boolean ties = change.order.tiesWith(grave.order());
        if (grave.kind() == Grave.Kind.LOWERED) {
            return !ties ? Verdict.IN_DOUBT : deletes ? Verdict.WINS : Verdict.OUTDATED;
        }
        if (isOfAStatement) {
            return Verdict.OUTDATED;
        }
        if (deletes) {
            // The row got past this grave. If it should have, the rest of the replay brings it back.
            return row == null ? Verdict.OUTDATED : Verdict.WINS;
        }
        if (ties) {
            return grave.kind() == Grave.Kind.OPEN && grave.lane() == change.lane ? Verdict.WINS : Verdict.IN_DOUBT;
        }
        // PostgreSQL logs an insert before it waits for the transaction that deletes its key.
        boolean waited =
                change.after.isAbove(grave.order()) && change.op == (row == null ? ChangeOp.CREATE : ChangeOp.UPDATE);
        if (waited && row == null && grave.kind() == Grave.Kind.UNTOLD) {
            // It may be a statement's, for which no insert waits.
            return Verdict.IN_DOUBT;
        }
        return waited ? Verdict.WINS : Verdict.OUTDATED;
    }

    /**
     * The grave that a winning delete leaves, if it is a new one. One without an order leaves none, since its replay would bury a later row.
     *
     * @param taken the highest order that such deletes have taken from the key
     */
    public static @Nullable Grave graveOf(Change delete, @Nullable Version row, Order taken, @Nullable Grave grave) {
        Order ofLastRow = row == null || taken.tiesWith(delete.order) ? taken : row.order();
        boolean closes = delete.order.isKnown() && ofLastRow.tiesWith(delete.order);
        boolean isNew = delete.order.isAbove(grave == null ? Order.NONE : grave.order());
        if (closes
                && (isNew
                        || (grave != null
                                && grave.kind() == Grave.Kind.OPEN
                                && grave.order().tiesWith(delete.order)))) {
            return new Grave(Grave.Kind.CLOSED, delete.order);
        }
        return isNew ? new Grave(Grave.Kind.OPEN, delete.order, delete.lane) : null;
    }

    /**
     * The grave that a statement leaves for a row that it kills, if any.
     *
     * @param successor the order of the row that it gives the key, or null if it gives none
     */
    public static @Nullable Grave graveOf(Order killed, @Nullable Order successor) {
        if (successor == null) {
            return new Grave(Grave.Kind.STATEMENT, killed);
        }
        return killed.isAbove(successor) ? new Grave(Grave.Kind.LOWERED, killed) : null;
    }

    /** A null ranks lowest. But a tombstone or a snapshot's row has no order to give, so it goes by its arrival. */
    private static Verdict withoutOrder(Change change, Order held, @Nullable Grave grave, boolean isOfAStatement) {
        if (change.op == ChangeOp.DELETE) {
            return Verdict.WINS;
        }
        boolean mayBeOlder = change.op == ChangeOp.READ
                ? change.after.isKnown()
                        && (held.isAbove(change.after)
                                || (grave != null && grave.order().isAbove(change.after)))
                : held.isKnown() || grave != null;
        return isOfAStatement || mayBeOlder ? Verdict.IN_DOUBT : Verdict.WINS;
    }
}
