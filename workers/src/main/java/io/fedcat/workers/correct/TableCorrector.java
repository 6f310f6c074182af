package io.fedcat.workers.correct;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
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

    /** As {@link Corrector#apply(List)}, for every row that has one of the keys. So it reads the keys of the whole table. */
    public List<Correction> apply(List<Correction> corrections) {
        return at(applyEverywhere(corrections), corrections);
    }

    /** If the row store has all the keys, this looks no further. That is quicker, and leaves their rows in other stores as they are. */
    public List<Correction> applyToRowStoreFirst(List<Correction> corrections) {
        return at(apply(corrections, missed -> List.of()), corrections);
    }

    private static List<Correction> at(BitSet places, List<Correction> corrections) {
        return places.stream().mapToObj(corrections::get).toList();
    }

    private BitSet applyEverywhere(List<Correction> corrections) {
        Limits.atMost("corrections in a batch", corrections.size(), Corrector.MAX_CORRECTIONS);
        TableClient catalog = new TableClient(context);
        if (rowStore == null || !catalog.level().has(FormatLevel.LEVEL_12)) {
            return apply(corrections, missed -> List.of());
        }
        Corrector inPlace = new Corrector(context, rowStore);
        KeyedRows found = find(corrections);
        if (catalog.table().editStore().isEmpty()) {
            return without(found.elsewhere(), inPlace, corrections);
        }
        // Of a key with several rows, one could move on unnoticed.
        Optional<BitSet> done = found.isInRowStore() && !found.hasRepeatedKey()
                ? unlessMissing(inPlace, corrections, found.missed(), missed -> List.of())
                : Optional.empty();
        try {
            return done.orElseGet(() -> edit(found, corrections, missed -> List.of()));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            return without(found.elsewhere(), inPlace, corrections);
        }
    }

    /** Those that are left out count as missed. */
    private static BitSet without(BitSet leftOut, Corrector inPlace, List<Correction> corrections) {
        List<Integer> places = IntStream.range(0, corrections.size())
                .filter(place -> !leftOut.get(place))
                .boxed()
                .toList();
        BitSet missed = new BitSet();
        missed.or(leftOut);
        inPlace.apply(places.stream().map(corrections::get).toList(), others -> List.of()).stream()
                .forEach(place -> missed.set(places.get(place)));
        return missed;
    }

    /** As {@link Corrector#apply(List, Function)}, and looks only as far as {@link #applyToRowStoreFirst}. */
    BitSet apply(List<Correction> corrections, Function<BitSet, List<Change>> alongside) {
        Limits.atMost("corrections in a batch", corrections.size(), Corrector.MAX_CORRECTIONS);
        if (rowStore == null) {
            return edit(find(corrections), corrections, alongside);
        }
        Corrector inPlace = new Corrector(context, rowStore);
        Optional<BitSet> missed = unlessMissing(inPlace, corrections, new BitSet(), alongside);
        if (missed.isPresent()) {
            return missed.get();
        }
        TableClient catalog = new TableClient(context);
        if (catalog.table().editStore().isEmpty() || !catalog.level().has(FormatLevel.LEVEL_12)) {
            return inPlace.apply(corrections, alongside);
        }
        KeyedRows found = find(corrections);
        // A key that is nowhere is no reason to edit the table.
        missed = found.isInRowStore()
                ? unlessMissing(inPlace, corrections, found.missed(), alongside)
                : Optional.empty();
        try {
            return missed.orElseGet(() -> edit(found, corrections, alongside));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            return inPlace.apply(corrections, alongside);
        }
    }

    /** It is empty, and nothing has changed, if the row store lacks a key other than those that are known to be nowhere. */
    private static Optional<BitSet> unlessMissing(
            Corrector inPlace, List<Correction> corrections, BitSet nowhere, Function<BitSet, List<Change>> alongside) {
        try {
            return Optional.of(inPlace.apply(corrections, missed -> {
                if (!missed.stream().allMatch(nowhere::get)) {
                    throw new ElsewhereException();
                }
                return alongside.apply(missed);
            }));
        } catch (ElsewhereException e) {
            return Optional.empty();
        }
    }

    private BitSet edit(KeyedRows first, List<Correction> corrections, Function<BitSet, List<Change>> alongside) {
        Deque<KeyedRows> plans = new ArrayDeque<>();
        new Editor(context)
                .apply(
                        () -> {
                            KeyedRows next = plans.poll() == null ? first : find(corrections);
                            plans.add(next);
                            return next.changes();
                        },
                        () -> alongside.apply(plans.element().missed()));
        return plans.element().missed();
    }

    private KeyedRows find(List<Correction> corrections) {
        try (HeldCut held = CutSource.newest(context.client()).take(List.of(context.table()))) {
            return KeyedRows.of(
                    context.stores(),
                    held.cut().table(context.table()),
                    held.cut().version(),
                    corrections,
                    rowStore);
        }
    }

    private static final class ElsewhereException extends RuntimeException {}
}
