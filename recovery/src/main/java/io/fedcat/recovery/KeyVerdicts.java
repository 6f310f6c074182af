package io.fedcat.recovery;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.Comparison.Verdict;
import io.fedcat.stores.Stores;
import io.fedcat.workers.keyed.LogDeletes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Judges the rows that a {@link Comparison} has found missing or deleted once more, beside the other rows of their key. */
final class KeyVerdicts {
    private final Comparison comparison;
    private final boolean isKeyed;

    private final Predicate<RowCopy> meetsADelete;
    private final boolean hasKey;
    private @Nullable RowCopy first;

    /** Without a key, the equal rows that the table shows. Each stands in for one kept row at most. */
    private final Deque<RowCopy> equals = new ArrayDeque<>();

    /** Whether the key has a row that may have taken the place of those that died. */
    private boolean livesOn;

    KeyVerdicts(Comparison comparison, Stores stores, Table table) {
        this.comparison = comparison;
        this.isKeyed = table.keyed();
        this.hasKey = !comparison.columns().keys().isEmpty();
        this.meetsADelete = isKeyed ? deletesOf(comparison, stores, table) : copy -> false;
    }

    /** Takes the copies, grouped by key, in {@link RowCopy#ORDER}. A row that the table shows gets no verdict. */
    Optional<Verdict> next(RowCopy copy) {
        if (first == null || !first.group().equals(copy.group())) {
            first = copy;
            livesOn = false;
            equals.clear();
        }
        if (copy.kind() == RowCopy.Kind.SHOWN) {
            if (!hasKey) {
                equals.add(copy);
            }
            livesOn |= isKeyed && comparison.hasDied(copy) != Histories.Answer.YES;
            return Optional.empty();
        }
        if (copy.kind() == RowCopy.Kind.DELETION) {
            return Optional.of(livesOn ? Verdict.OTHER : Verdict.DELETED);
        }
        livesOn = true;
        if (!hasKey) {
            first = first.kind() == RowCopy.Kind.SHOWN ? copy : first;
            return Optional.of(isMissing(first, copy) && !wasAddedAgain(copy) ? Verdict.MISSING : Verdict.OTHER);
        }
        return Optional.of(isMissing(first, copy) && !meetsADelete.test(copy) ? Verdict.MISSING : Verdict.OTHER);
    }

    private boolean wasAddedAgain(RowCopy copy) {
        while (!equals.isEmpty()) {
            if (comparison.mayRepeat(equals.remove(), copy)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Only a keyed table makes keys unique. So rows of one key are all missing if one catalog had them, but not if an earlier one did. Nor is an
     * older equal of the newest: a salvage may have given it up, after which it was added again. And an edit gives each version of a row a
     * new origin, even if it is never saved.
     */
    private boolean isMissing(RowCopy newest, RowCopy copy) {
        boolean cameTogether = copy.isOfAnEdit() && newest.token() == copy.token();
        boolean isRepeated = !newest.origin().equals(copy.origin())
                && (isKeyed
                        || (newest.covers(copy) && !cameTogether)
                        || comparison.isUnproved(newest)
                        || comparison.isUnproved(copy));
        return newest.kind() == RowCopy.Kind.KEPT && newest.restoredAt() == copy.restoredAt() && !isRepeated;
    }

    /** A delete kills no origin if its key's row had been given up, or lost with a restore. */
    private static Predicate<RowCopy> deletesOf(Comparison comparison, Stores stores, Table table) {
        LogDeletes deletes;
        BuriedKeys buried;
        try {
            deletes = new LogDeletes(stores, table);
            buried = new BuriedKeys(stores, table);
        } catch (StoreException e) {
            comparison
                    .unreadable()
                    .put(
                            "the log's deletes",
                            "%s. So the rows that may be missing are in 'other'".formatted(e.getMessage()));
            return copy -> true;
        }
        Predicate<Row> either = row -> deletes.mayHaveDeleted(row) || buried.wouldRefuse(row);
        List<Column> deciding = KeyReader.columnsOf(table.schema());
        return copy -> either.test(Row.of(
                copy.origin(),
                0,
                deciding.stream()
                        .map(column -> copy.value(table.schema().columns().indexOf(column))
                                .map(text -> Values.fit(text, column.type()))
                                .orElse(null))
                        .toArray()));
    }
}
