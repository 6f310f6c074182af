package io.fedcat.workers.correct;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies corrections to rows in any of a table's own stores. A batch whose rows are all in the row store is corrected there, which is
 * quickest. Any other becomes one edit. It is safe for any threads.
 */
public final class TableCorrector {
    /** What to tell someone whose correction was missed. */
    public static final String WHY_MISSED =
            "the table has no row with this key that could be changed. Rows outside the row store"
                    + " can be changed only with the privilege edit, at format level 12, in a table with a file store, and not in attached history";

    private final WorkerContext context;
    private final @Nullable String rowStore;

    /** @param rowStore where rows can be corrected in place, if the table has one */
    public TableCorrector(WorkerContext context, @Nullable String rowStore) {
        this.context = context;
        this.rowStore = rowStore;
    }

    /** As {@link Corrector#apply(List)}, for every row that has one of the keys. So it reads the keys of the log and the files, as far as their bounds allow such a row. */
    public List<Correction> apply(List<Correction> corrections) {
        return apply(corrections, missed -> List.of()).stream()
                .mapToObj(corrections::get)
                .toList();
    }

    /**
     * @param alongside gives the commit's other changes, for the places of the corrections that were missed. They are saved
     *     even if all were missed. It may throw to call the batch off.
     * @return those places
     */
    BitSet apply(List<Correction> corrections, Function<BitSet, List<Change>> alongside) {
        boolean hasEdits = new TableClient(context).level().has(FormatLevel.LEVEL_12);
        boolean mayEdit = true;
        boolean overtaken = false;
        while (true) {
            try (HeldCut held = newestCut()) {
                Table table = held.cut().table(context.table());
                KeyScan scan = new KeyScan(context.stores(), table, new Keys(corrections, table.schema()));
                if (rowStore != null && !hasEdits) {
                    return inPlace(rowStore, scan, List.of(), alongside);
                }
                List<KeyScan.Hits> elsewhere =
                        scan.in(scan.splitsOf(source -> !source.name().equals(rowStore)));
                if (rowStore != null
                        && (!mayEdit || table.editStore().isEmpty() || (elsewhere.isEmpty() && !overtaken))) {
                    return inPlace(rowStore, scan, elsewhere, alongside);
                }
                try {
                    List<KeyScan.Hits> all = new ArrayList<>(elsewhere);
                    all.addAll(scan.in(scan.splitsOf(source -> source.name().equals(rowStore))));
                    return edit(
                            KeyedRows.of(context.stores(), scan, held.cut().version(), all), scan.keys(), alongside);
                } catch (CatalogException e) {
                    if (e.code() != ErrorCode.FORBIDDEN || rowStore == null) {
                        throw e;
                    }
                    mayEdit = false;
                }
            } catch (OvertakenException e) {
                // No mover can get ahead of an edit.
                overtaken = true;
            }
        }
    }

    /** A key that also has rows elsewhere is left alone, and counts as missed. */
    private BitSet inPlace(
            String source, KeyScan scan, List<KeyScan.Hits> elsewhere, Function<BitSet, List<Change>> alongside) {
        BitSet tried = scan.keys().allPlaces();
        elsewhere.forEach(hits -> tried.andNot(hits.places()));
        int[] places = tried.stream().toArray();
        UnaryOperator<BitSet> ofAll = missed -> {
            BitSet all = scan.keys().allPlaces();
            all.andNot(tried);
            missed.stream().forEach(place -> all.set(places[place]));
            return all;
        };
        KeySearch first = KeySearch.of(scan.keys().at(tried), context.stores(), scan.table(), source);
        first.checkMisses(context.stores(), first.missed());
        return ofAll.apply(new Corrector(context, source).apply(first, (last, missed) -> {
            if (!first.isCoveredBy(last)) {
                throw new OvertakenException();
            }
            return alongside.apply(ofAll.apply(missed));
        }));
    }

    private BitSet edit(KeyedRows first, Keys keys, Function<BitSet, List<Change>> alongside) {
        Deque<KeyedRows> plans = new ArrayDeque<>();
        new Editor(context)
                .apply(
                        () -> {
                            KeyedRows next = plans.poll() == null ? first : find(keys);
                            plans.add(next);
                            return next.changes();
                        },
                        () -> alongside.apply(plans.element().missed()));
        return plans.element().missed();
    }

    private KeyedRows find(Keys keys) {
        try (HeldCut held = newestCut()) {
            Table table = held.cut().table(context.table());
            KeyScan scan = new KeyScan(context.stores(), table, keys.under(table.schema()));
            return KeyedRows.of(context.stores(), scan, held.cut().version(), scan.in(scan.splitsOf(source -> true)));
        }
    }

    private HeldCut newestCut() {
        return CutSource.newest(context.client()).take(List.of(context.table()));
    }

    /** A row that was to be corrected in place has left the row store. */
    private static final class OvertakenException extends RuntimeException {}
}
