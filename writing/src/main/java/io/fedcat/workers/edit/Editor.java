package io.fedcat.workers.edit;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.keyed.KeyChanges;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Deletes, updates and inserts rows in any of a table's own stores, as one commit. It is safe for any threads.
 *
 * <p>The changes are first worked out under no claim. If another edit, a correction or an alter has overtaken them, they are worked out again
 * under the edit claim, which keeps the first two waiting.
 */
public final class Editor {
    private static final Set<ErrorCode> OVERTAKEN = EnumSet.of(
            ErrorCode.RANGE_CORRECTED, ErrorCode.SCHEMA_CHANGED, ErrorCode.BOUND_BEHIND, ErrorCode.SNAPSHOT_MOVED);

    /** However long they take. A plan may outlast the patience by itself. */
    private static final int LEAST_RETRIES = 4;

    /** @param version the first that shows the changes, or the one that was read if there are none */
    public record Saved(long version, long killed, long added) {}

    private final WorkerContext context;
    private final Function<Schema, List<Column>> named;

    public Editor(WorkerContext context) {
        this(context, Schema::columns);
    }

    /** @param named gives the columns that the plan sets or chooses its rows by. Others may change under it. */
    public Editor(WorkerContext context, Function<Schema, List<Column>> named) {
        this.context = context;
        this.named = named;
    }

    /**
     * @param plan works the changes out on a new cut each time
     * @throws CatalogException if they are refused, and then nothing has changed
     * @throws io.fedcat.workers.turn.UnknownOutcomeException if the catalog fell silent. All or none are saved.
     */
    public Saved apply(Supplier<RowChanges> plan) {
        return apply(plan, List::of);
    }

    /** @param alongside gives the commit's other changes, for the last plan. They are saved even if no row changes. */
    public Saved apply(Supplier<RowChanges> plan, Supplier<List<Change>> alongside) {
        TableClient catalog = new TableClient(context);
        // First, since the catalog does not remember the corrections from before it had this level.
        catalog.level().require(FormatLevel.LEVEL_12, "changing rows outside a row store");
        RowChanges changes = plan.get();
        Patience patience = null;
        int retries = 0;
        while (!changes.isEmpty()) {
            KeyChanges keys = new KeyChanges(context.stores(), changes);
            try (EditTurn turn = EditTurn.await(context, changes.read())) {
                // The wait for the first turn has had a patience of its own.
                patience = patience == null ? new Patience(context.patience()) : patience;
                while (!changes.isEmpty()) {
                    Optional<Problem> refusal = commit(turn, changes, keys, alongside);
                    if (refusal.isEmpty()) {
                        return new Saved(turn.savedVersion(), changes.killed().size(), changes.addedRows());
                    }
                    ErrorCode code = refusal.get().code();
                    if (!(OVERTAKEN.contains(code) || code == ErrorCode.CLAIM_ENDED)
                            || (!patience.pause() && retries >= LEAST_RETRIES)) {
                        throw new CatalogException(refusal.get());
                    }
                    retries++;
                    changes = code == ErrorCode.RANGE_CORRECTED
                            ? ifUncorrected(changes, catalog.table()).orElseGet(plan)
                            : plan.get();
                    if (turn.cameBackTooLate() || code == ErrorCode.CLAIM_ENDED) {
                        break;
                    }
                    keys = new KeyChanges(context.stores(), changes);
                }
            }
        }
        List<Change> others = alongside.get();
        if (!others.isEmpty()) {
            catalog.save(others);
        }
        return new Saved(changes.version(), 0, 0);
    }

    /** @throws CatalogException if the table cannot be edited */
    public static Source homeOf(Table table) {
        return table.editStore()
                .orElseThrow(() -> ErrorCode.WRONG_SOURCE_KIND.exception(
                        "expected %s to have a file store of its own, in which to record changed rows; found none. Attach a source of kind files",
                        table.name()));
    }

    /** The same changes as of a later cut, if no correction until then can have reached their rows. */
    private Optional<RowChanges> ifUncorrected(RowChanges changes, Table now) {
        return Correctable.anyOf(context.stores(), changes, now)
                ? Optional.empty()
                : Optional.of(new RowChanges(changes.read(), now.changedAt(), changes.killed(), changes.added()));
    }

    private Optional<Problem> commit(
            EditTurn turn, RowChanges changes, KeyChanges keys, Supplier<List<Change>> alongside) {
        StagedEdit staged = turn.begin();
        Table table = staged.table();
        Table read = changes.read();
        if (!LaterSchema.keepsRows(changes, named, table) || table.restoredAt() != read.restoredAt()) {
            return Optional.of(new Problem(
                    ErrorCode.SCHEMA_CHANGED,
                    "expected %s to keep its schema; found that it keeps changing".formatted(table.name())));
        }
        DeadSet killed = changes.killed();
        // After a reset, a row that was passed over as dead may be alive.
        if (table.edits().resetAt() != read.edits().resetAt()
                || killed.minus(context.stores().deadRows().of(table)).size() < killed.size()) {
            return Optional.of(new Problem(
                    ErrorCode.BOUND_BEHIND,
                    "expected the rows of %s to stay as they were read; found some changed".formatted(table.name())));
        }
        keys.requireStillFree(table);

        List<Change> all = new ArrayList<>();
        all.add(staged.of(
                killed,
                LaterSchema.addedRows(changes, table),
                killed.isEmpty() ? 0 : changes.version(),
                keys.graves()));
        all.addAll(alongside.get());
        long rows = Math.max(killed.size(), changes.addedRows());
        String what = "an edit of " + rows + " rows";

        return turn.commit(all, rows, what);
    }
}
