package io.fedcat.engines.rest.export;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the {@link SnapshotContents} of one table from cut to cut. One thread at a time may use it. */
final class ContentsTracker {
    /**
     * How long after a search began its files may still be given to a new cut. The collector's grace covers this time and the cache's
     * own lease.
     */
    static final Duration REUSABLE_FOR = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger(ContentsTracker.class.getName());

    /** A new base means a new snapshot. Until the old one is this old, it waits for a change that needs a new snapshot anyway. */
    private static final Duration BASE_OVERDUE_AFTER = Duration.ofSeconds(3);

    private final Stores stores;
    private final ContentsFinder finder;
    private final NextBase nextBase;

    private @Nullable SnapshotContents current;
    private @Nullable Uploads uploads;

    ContentsTracker(Stores stores, ContentsFinder finder) {
        this.stores = stores;
        this.finder = finder;
        this.nextBase = new NextBase(stores, finder);
    }

    /** Those of the files that extensions have written since the last search. */
    Uploads uploads() {
        return Objects.requireNonNull(uploads);
    }

    /** See {@link ContentsFinder#steps}. */
    long steps() {
        return finder.steps();
    }

    /** The next cut needs a search. */
    void forget() {
        current = null;
    }

    /** @param isBusy see {@link ContentsFinder#find} */
    SnapshotContents search(Table table, boolean isBusy) {
        current = null;
        nextBase.abandon();
        SnapshotContents found = finder.find(table, List.of(), isBusy);
        uploads = new Uploads(found.base().store().io());
        current = found;
        return found;
    }

    /**
     * Null if the stores must be searched.
     *
     * @param onGuess is given the contents as they are if no new file has a dead row, while that is found out
     */
    @Nullable
    SnapshotContents extend(Table table, long oldestHeld, Consumer<SnapshotContents> onGuess) {
        SnapshotContents known = current;
        if (known == null || nextBase.hasFailed() || !RowsKept.onlyBoundsAdvanced(known.table(), table)) {
            return null;
        }
        boolean urgently = known.base().age().compareTo(BASE_OVERDUE_AFTER) > 0
                || !RowsKept.filesStay(known.base().table(), table, oldestHeld);
        boolean changed = known.table().changedAt() != table.changedAt();
        SnapshotContents from =
                changed || urgently ? nextBase.take(known, urgently).orElse(known) : known;
        if (!mayServe(from.base(), table, oldestHeld)) {
            LOG.log(
                    System.Logger.Level.DEBUG,
                    () -> "The base of %s, which is %s ms old, cannot serve its cut"
                            .formatted(table.name(), from.base().age().toMillis()));
            return null;
        }
        current = from.table().changedAt() == table.changedAt() && !changed
                ? from
                : extended(stores, known.table(), from, table, uploads(), onGuess);
        return current;
    }

    /** Has the next base searched for in the background, if that is due. See {@link NextBase#follow}. */
    void prepareNextBase(BooleanSupplier snapshotIsPresent) {
        nextBase.follow(Objects.requireNonNull(current), snapshotIsPresent);
    }

    /** The contents of a cut that a tracker has passed over, from those of an earlier one, or null. Any thread may call it. */
    static @Nullable SnapshotContents branch(
            Stores stores, SnapshotContents earlier, Table table, long oldestHeld, Uploads uploads) {
        return RowsKept.onlyBoundsAdvanced(earlier.table(), table) && mayServe(earlier.base(), table, oldestHeld)
                ? extended(stores, earlier.table(), earlier, table, uploads, guess -> {})
                : null;
    }

    private static boolean mayServe(SnapshotContents.Base base, Table table, long oldestHeld) {
        return base.age().compareTo(REUSABLE_FOR) <= 0
                && RowsKept.filesStay(base.table(), table, oldestHeld)
                && base.misfits().isEmpty()
                && base.tail() == null;
    }

    /** @param checked the last cut up to which all rows are known to have been kept */
    private static @Nullable SnapshotContents extended(
            Stores stores,
            Table checked,
            SnapshotContents from,
            Table table,
            Uploads uploads,
            Consumer<SnapshotContents> onGuess) {
        try {
            stores.deadRows().expect(table);
            SnapshotContents guess = from.withNoNewDeaths(table, stores, uploads);
            if (!RowsKept.allWentToFiles(checked, table, guess.cover())) {
                LOG.log(System.Logger.Level.DEBUG, () -> "Could not tell where the rows of " + table.name() + " went");
                return null;
            }
            if (table.edits().dead().isEmpty() && from.table().edits().dead().isEmpty()) {
                return guess;
            }
            if (areDeathsUnlikely(checked, table)) {
                onGuess.accept(guess);
            }
            Futures.await(uploads.durable(guess.writtenToBeRead(from)));
            return guess.withDeathsSince(from, stores);
        } catch (StoreException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Could not extend the snapshot of " + table.name(), e);
            return null;
        }
    }

    /** Whether at most bad records have died between two cuts. Hardly any file has one of those. */
    private static boolean areDeathsUnlikely(Table earlier, Table later) {
        return !later.keyed()
                && later.edits().dead().stream()
                        .allMatch(file ->
                                file.wasScreened() || earlier.edits().dead().contains(file));
    }
}
