package io.fedcat.workers.keyed;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Author;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Mark;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Judges the delete of a key that the same transaction has inserted over a row. Under a deferrable primary key the source then had both
 * rows, as in {@code SET id = id + 1}, and keeps one. Otherwise the earlier row was only the table's. A delete carries the values of the
 * row that it means, so those decide. See journal/decisions/a-delete-names-its-row.md.
 */
final class DoubledKeys {
    private static final String PERHAPS_THE_OTHER_ROW =
            "expected to tell what a delete leaves of a key that its transaction inserted while the table had a row; found that the source may have had that row too, under a deferrable key, or not."
                    + " If it is set aside, have the source send that key's row again, or delete the row that the source lacks";

    /** These stand for the values of a displaced row that a statement wrote: any, and one that no record gave its order. */
    private static final long OF_A_STATEMENT = 1;

    private static final long PERHAPS_ONLY_THE_TABLES = 2;

    /** Likewise, one that a statement made of a row of the source. */
    private static final long ALSO_THE_SOURCES = 3;

    /** Likewise, any row that a change of key has displaced. */
    private static final long BY_A_CHANGE_OF_KEY = 4;

    /** Its mark has the order up to which a truncation that is published later leaves a displaced row. */
    private static final long OUTLASTS = 5;

    private enum Left {
        NO_ROW,
        THE_LATER,
        THE_EARLIER
    }

    private record Verdict(Left left, boolean isInDoubt) {}

    private final KeyStates states;
    private final Fingerprints values;
    private final KeyMoves moves;
    private final DisplacedRows displaced;
    private final HeldRows held;
    private final RecordsInDoubt doubts;

    DoubledKeys(
            KeyStates states,
            Fingerprints values,
            KeyMoves moves,
            DisplacedRows displaced,
            HeldRows held,
            RecordsInDoubt doubts) {
        this.doubts = doubts;
        this.held = held;
        this.displaced = displaced;
        this.states = states;
        this.values = values;
        this.moves = moves;
    }

    /** For an insert that replaces a row. */
    void inserted(Key key, Version insert, Order transaction, Version row, boolean changesAKey) {
        if (!transaction.isKnown()) {
            return;
        }
        Order order = insert.order();
        values.want(key);
        if (isDoubled(key, transaction)) {
            countUp(Mark.FURTHER_ROWS.of(key, transaction));
        }
        states.mark(Mark.DOUBLED.of(key, transaction), order);
        if (changesAKey || moves.has(order)) {
            states.mark(displacedOf(key, transaction, BY_A_CHANGE_OF_KEY), order);
            held.movedOntoARow(transaction);
        }
        displace(key, insert, transaction, row);
    }

    /** For an update that replaces a row, and carries the one that it means. If that was displaced, the two change places. */
    void updated(Key key, Version update, Order transaction, Version row) {
        Fingerprints.Deleted named =
                transaction.isKnown() && hasOtherRows(key, transaction) ? values.ofUpdate(update.origin()) : null;
        if (named == null) {
            return;
        }
        values.want(key);
        DisplacedRows.Rows others =
                displaced.of(key, transaction, update.origin().lane());
        boolean namesTheEarlier = wasDisplaced(key, transaction).test(named.values()) && others.mayHave(named.values());
        if (named.values() != values.ofRow(row.origin())
                && (namesTheEarlier || (!named.mayBeOnlyAKey() && row.origin().author() != Author.STATEMENT))) {
            others.remove(named.values());
            displace(key, update, transaction, row);
            if (namesTheEarlier) {
                states.mark(Mark.DEFERRABLE.of(Mark.TABLE), update.order());
            }
        }
    }

    /** Whether a change lies before a delete of its own transaction that gave its key a row back. Then it is a replay. */
    boolean hasPassed(Key key, Order order, Order transaction) {
        Grave grave = states.grave(key);
        return grave != null
                && grave.order().isAbove(order)
                && !grave.order().isAbove(orderOf(Mark.UNDOUBLED.of(key)))
                && orderOf(Mark.DOUBLED.of(key, transaction)).isKnown();
    }

    private void displace(Key key, Version by, Order transaction, Version row) {
        Order order = by.order();
        states.mark(displacedOf(key, transaction, values.ofRow(row.origin())), order);
        if (row.origin().author() == Author.STATEMENT) {
            states.mark(
                    displacedOf(key, transaction, row.order().isKnown() ? OF_A_STATEMENT : PERHAPS_ONLY_THE_TABLES),
                    order);
            if (cameFromTheSource(key, row)) {
                states.mark(displacedOf(key, transaction, ALSO_THE_SOURCES), order);
            }
        }
        states.mark(
                displacedOf(key, transaction, OUTLASTS),
                Collections.max(List.of(Order.of(0), row.order(), lastTruncation())));
        displaced.of(key, transaction, by.origin().lane()).add(row);
    }

    /** An earlier release marked no statement's keys, so one of its rows without an order counts as inserted. */
    private boolean cameFromTheSource(Key key, Version ofAStatement) {
        return states.markOf(Mark.INSERTED.of(key))
                        .filter(ofAStatement.order()::tiesWith)
                        .isEmpty()
                && (ofAStatement.order().isKnown()
                        || states.markOf(Mark.SNAPSHOT_EDITED.of(Mark.TABLE)).isPresent());
    }

    /** Whether a delete that would win leaves its key a row. It then sees to which. */
    boolean spares(Key key, Version delete, Order transaction, Version row) {
        if (!transaction.isKnown() || !delete.order().isKnown()) {
            return false;
        }
        Order undoubled = orderOf(Mark.UNDOUBLED.of(key));
        if (!orderOf(Mark.DOUBLED.of(key, transaction)).isKnown()) {
            return delete.order().tiesWith(undoubled);
        }
        if (!delete.order().isAbove(undoubled)) {
            return true;
        }
        if (!hasOtherRows(key, transaction)) {
            return false;
        }
        values.want(key);
        DisplacedRows.Rows others =
                displaced.of(key, transaction, delete.origin().lane());
        Order outlasts = orderOf(displacedOf(key, transaction, OUTLASTS));
        // Marks keep their highest order, so this is true only if all the displaced rows are older.
        Verdict verdict = (outlasts.isKnown() && lastTruncation().isAbove(outlasts))
                ? new Verdict(Left.NO_ROW, false)
                : judge(key, delete, transaction, row, others);
        boolean isRestored = verdict.left == Left.THE_EARLIER
                && others.restore(row, delete.origin(), wasDisplaced(key, transaction));
        if (verdict.isInDoubt || (verdict.left == Left.THE_EARLIER && !isRestored)) {
            doubts.add(delete.origin(), PERHAPS_THE_OTHER_ROW);
        }
        if (verdict.left == Left.NO_ROW) {
            others.clear();
            return false;
        }
        if (verdict.left == Left.THE_LATER) {
            others.remove(values.ofDelete(delete.origin()).values());
        }
        if (!isDoubled(key, transaction)) {
            countUp(Mark.FURTHER_DELETES.of(key, transaction));
        }
        // A replay of the delete would take the row that it left, so it is remembered as long as any delete.
        states.bury(Mark.UNDOUBLED.of(key), new Grave(Grave.Kind.CLOSED, delete.order()));
        if (isRestored) {
            // A replay of the insert must not displace it again.
            states.bury(key, new Grave(Grave.Kind.CLOSED, delete.order()));
        }
        return true;
    }

    private Verdict judge(Key key, Version delete, Order transaction, Version row, DisplacedRows.Rows others) {
        Fingerprints.Deleted named = values.ofDelete(delete.origin());
        LongPredicate wasDisplaced = wasDisplaced(key, transaction);
        boolean namesTheEarlier = wasDisplaced.test(named.values()) && others.mayHave(named.values());
        boolean mayBeOnlyTheTables = wasDisplaced.test(PERHAPS_ONLY_THE_TABLES) && others.mayHaveAStatements();
        boolean wasEdited = mayBeOnlyTheTables || (wasDisplaced.test(OF_A_STATEMENT) && others.mayHaveAStatements());
        boolean isDeferrable = states.markOf(Mark.DEFERRABLE.of(Mark.TABLE)).isPresent();
        boolean seemsDeferred = isDeferrable
                || named.changesAKey()
                || moves.has(delete.order())
                || moves.has(row.order())
                || (wasDisplaced.test(BY_A_CHANGE_OF_KEY)
                        && !named.mayBeOnlyAKey()
                        && named.values() == values.ofRow(row.origin())
                        && !wasEdited);
        if (namesTheEarlier && seemsDeferred && named.values() == values.ofRow(row.origin())) {
            return new Verdict(Left.THE_LATER, false);
        }
        if (named.values() == values.ofRow(row.origin())) {
            if (seemsDeferred) {
                return new Verdict(wasEdited ? Left.THE_LATER : Left.THE_EARLIER, wasEdited || !isDeferrable);
            }
            return mayBeOnlyTheTables
                    ? new Verdict(Left.NO_ROW, false)
                    : new Verdict(namesTheEarlier ? Left.THE_LATER : Left.NO_ROW, true);
        }
        if (named.mayBeOnlyAKey()) {
            // PostgreSQL publishes a deferrable key's deletes only under a full replica identity.
            return namesTheEarlier
                    ? new Verdict(Left.THE_LATER, !seemsDeferred)
                    : isDeferrable || (wasEdited && seemsDeferred)
                            ? new Verdict(Left.THE_LATER, true)
                            : new Verdict(Left.NO_ROW, false);
        }
        if (!namesTheEarlier
                && !seemsDeferred
                && named.mayHaveDefaults()
                && (named.hasHeaders() || !moves.hadADeleteAt(row.order()))) {
            // Values that are no known row's may be the columns' defaults, unless the source has a row that differs
            // from the table's copy.
            boolean mayNameTheEarlier = wasDisplaced.test(ALSO_THE_SOURCES)
                    || (!wasEdited && named.beforeAdding().stream().anyMatch(wasDisplaced::test));
            return new Verdict(mayNameTheEarlier ? Left.THE_LATER : Left.NO_ROW, true);
        }
        if (!isDeferrable) {
            states.mark(Mark.DEFERRABLE.of(Mark.TABLE), delete.order());
        }
        return new Verdict(Left.THE_LATER, !namesTheEarlier && !wasEdited && !seemsDeferred);
    }

    private LongPredicate wasDisplaced(Key key, Order transaction) {
        return some -> orderOf(displacedOf(key, transaction, some)).isKnown();
    }

    private Order lastTruncation() {
        return orderOf(Mark.TRUNCATED.of(Mark.TABLE));
    }

    private boolean hasOtherRows(Key key, Order transaction) {
        return orderOf(Mark.DOUBLED.of(key, transaction)).isKnown()
                && (isDoubled(key, transaction)
                        || orderOf(Mark.FURTHER_ROWS.of(key, transaction))
                                .isAbove(orderOf(Mark.FURTHER_DELETES.of(key, transaction))));
    }

    private boolean isDoubled(Key key, Order transaction) {
        Order inserted = orderOf(Mark.DOUBLED.of(key, transaction));
        Grave grave = states.grave(key);
        return inserted.isAbove(orderOf(Mark.UNDOUBLED.of(key)))
                && (grave == null || !grave.order().isAbove(inserted));
    }

    private static Key displacedOf(Key key, Order transaction, long values) {
        return Mark.DISPLACED.of(key.with(values), transaction);
    }

    private void countUp(Key mark) {
        states.mark(mark, Order.of(orderOf(mark).first() + 1));
    }

    private Order orderOf(Key mark) {
        return states.markOf(mark).orElse(Order.NONE);
    }
}
