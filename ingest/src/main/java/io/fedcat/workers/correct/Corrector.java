package io.fedcat.workers.correct;

import io.fedcat.model.change.Change;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.TableClient;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/** Updates and deletes rows of a row store. It takes turns with the store's other writers, and is safe for any threads. */
public final class Corrector {
    /** Keeps a batch's commit within the catalog's limits. */
    public static final int MAX_CORRECTIONS = 100_000;

    /** What to tell someone whose correction was missed. */
    public static final String WHY_MISSED = "the row store has no row with this key. It is in the files or the log,"
            + " where a correction of the whole table reaches it, or it does not exist";

    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;

    public Corrector(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
    }

    /**
     * Applies corrections in order, as one commit. If a mover has sealed one of their rows, this waits until the row
     * has left or the seal has ended.
     *
     * @return those that were missed, and changed nothing; see {@link #WHY_MISSED}. All others are saved.
     * @throws io.fedcat.model.error.CatalogException if any does not fit the schema, and then none is applied
     * @throws io.fedcat.workers.turn.UnknownOutcomeException if the catalog fell silent. All or none are applied.
     */
    public List<Correction> apply(List<Correction> corrections) {
        Table table = catalog.table();
        KeySearch search = KeySearch.of(new Keys(corrections, table.schema()), context.stores(), table, source);
        search.checkMisses(context.stores(), search.missed());
        return search.keys().correctionsAt(apply(search, (last, missed) -> List.of()));
    }

    /**
     * @param alongside gives the commit's other changes, for the last search and the places of the corrections that were missed. They are saved
     *     even if all were missed. It may throw to call the batch off.
     * @return those places
     */
    BitSet apply(KeySearch first, BiFunction<KeySearch, BitSet, List<Change>> alongside) {
        BitSet missed = new BitSet();
        AtomicBoolean retrying = new AtomicBoolean();
        try (MoverHold hold = new MoverHold(context, source);
                EditorHold editors = new EditorHold(context)) {
            RowWriter.untilSaved(context, () -> {
                KeySearch search = retrying.getAndSet(true)
                        ? KeySearch.of(first.keys(), context.stores(), catalog.table(), source)
                        : first;
                if (search.lanes().isEmpty()) {
                    missed.or(search.keys().allPlaces());
                    List<Change> others = alongside.apply(search, missed);
                    if (!others.isEmpty()) {
                        catalog.save(others);
                    }
                    return Optional.empty();
                }
                Attempt attempt;
                Optional<Problem> refusal;
                try (RowWriter writer = RowWriter.awaitAll(context, search.table(), source)) {
                    attempt = new Attempt(writer, search);
                    refusal = attempt.commit(missed, alongside);
                }
                if (refusal.filter(Corrector::isForAMover).isPresent()) {
                    // The edit claim is always taken last, so that two correctors cannot wait for each other.
                    editors.close();
                    hold.take(attempt.lanes());
                } else if (refusal.filter(EditorHold::isForAnEditor).isPresent()) {
                    editors.take(search.table());
                }
                return refusal;
            });
        }
        return missed;
    }

    private static boolean isForAMover(Problem refusal) {
        return refusal.code() == ErrorCode.ROW_SEALED || refusal.code() == ErrorCode.ROW_LEFT;
    }
}
