package io.fedcat.workers.turn;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.History;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Early;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.core.Notices;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.workers.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Notices a catalog that has gone back to an older state, as a sole voter's does when its disk is put back. Such a catalog takes the
 * files of the hand-offs that it has forgotten for orphans, though they may be the only copy of their rows. Its tokens catch up
 * sooner or later. Its counts of rows and edits cannot, because all who raise them stop too. In a row store it would take the last write that it has
 * forgotten for an abandoned one, so writers confirm their revisions there, and stop likewise.
 */
public final class ConfirmedRows {
    private static final String WAY_OUT =
            "Stop the workers, back this catalog up, restore that backup, and follow 'fedcat backup check'."
                    + " A restored catalog keeps the files and rows that it does not know, and 'fedcat backup export' writes them out";

    private ConfirmedRows() {}

    /** The file stores that rows can have been moved into. */
    public static List<Source> ownFileStores(Table table) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                .toList();
    }

    /** Checks all of a table's row stores, and all of its own file stores as {@link #requireShown(WorkerContext, Table, Source, long)} does. */
    public static void requireShown(WorkerContext context, Table table) {
        long version = new TableClient(context).version();
        ownFileStores(table).forEach(source -> requireShown(context, table, source, version));
        table.sources().forEach(source -> requireRevisionsShown(context, table, source));
    }

    /** Says, for people, what shows that the catalog has gone back, as far as the caller may read it. */
    public static Optional<String> signOfGoingBack(WorkerContext context, Table table) {
        try {
            requireShown(context, table);
            return Optional.empty();
        } catch (StoreException | CatalogException e) {
            return Optional.ofNullable(e.getMessage()).filter(message -> message.contains(WAY_OUT));
        }
    }

    /**
     * If the source is a row store, checks that the table shows each of its lanes at the revision that was confirmed there, or a later one.
     *
     * @throws StoreException if it shows an earlier one
     */
    public static void requireRevisionsShown(WorkerContext context, Table table, Source source) {
        if (source.kind() != SourceKind.ROWS) {
            return;
        }
        Notices notices = new Notices(context.stores(), table, source);
        requireNotRelocated(context, table, source, notices, notices.read());
        Map<Integer, Long> confirmed = context.stores().rows(table, source).confirmedRevisions(table.restoredAt());
        if (firstBehind(source, confirmed).isEmpty()) {
            return;
        }
        // Other writers may have gone on since our cut, so only one that is read now can prove anything.
        readAgain(context, table)
                .flatMap(same -> same.find(source.name()))
                .filter(same -> same.kind() == SourceKind.ROWS)
                .ifPresent(now -> firstBehind(now, confirmed).ifPresent(lane -> {
                    throw new StoreException(
                            ("expected lane %d of '%s' to be at revision %d, which was saved; found %d. The catalog has gone back to an"
                                            + " older state, and the row store may have the only copy of the writes that it has forgotten. %s")
                                    .formatted(
                                            lane,
                                            now.name(),
                                            confirmed.get(lane),
                                            now.lanes().revisionOf(lane),
                                            WAY_OUT));
                }));
    }

    /**
     * Says, for people, what the store of a departed source has that the catalog had forgotten when the source departed, if anything.
     * Whoever dropped it was not shown those rows, so they stay until an operator discards them.
     */
    public static Optional<String> forgottenIn(Store store, Retention.Departed source, Retention retention) {
        Retention.Shown shown = source.shown();
        if (shown == null || wasAttachedAgain(source, retention)) {
            return Optional.empty();
        }
        boolean hasMore = false;
        if (store instanceof RowStore rows) {
            hasMore = rows.confirmedRevisions(source.version()).values().stream()
                    .anyMatch(revision -> revision > shown.token());
        } else if (store instanceof FileStore files
                && files.confirmedRows(retention.lastToken()) > shown.manifestRows()) {
            long left = files.rowsLeftOfSnapshot(shown.token());
            // It is read again, since another collector may have begun to vacate the store.
            hasMore = files.confirmedRows(retention.lastToken()) - left > shown.manifestRows();
        }
        return hasMore
                ? Optional.of(
                        "more was saved in it than can be traced from the table's last cut. The catalog may have gone back to an older state")
                : Optional.empty();
    }

    /** What was confirmed then belongs to the later source. */
    private static boolean wasAttachedAgain(Retention.Departed source, Retention retention) {
        return retention.stores().stream()
                        .anyMatch(store -> store.tableId() == source.tableId()
                                && store.source().equals(source.source()))
                || retention.departed().stream()
                        .anyMatch(later -> later.tableId() == source.tableId()
                                && later.source().equals(source.source())
                                && later.version() > source.version());
    }

    private static Optional<Integer> firstBehind(Source rows, Map<Integer, Long> confirmed) {
        return confirmed.entrySet().stream()
                .filter(lane -> rows.lanes().revisionOf(lane.getKey()) < lane.getValue())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /**
     * Checks that the table shows at least as many rows, edits and bad records in one of its own file stores as were confirmed there.
     *
     * @param token any that the catalog has issued, or its version
     * @throws StoreException if it shows fewer, or a restored catalog has taken the store over
     */
    public static void requireShown(WorkerContext context, Table table, Source source, long token) {
        requireShown(context, table, source, token, () -> {});
    }

    /** @param first a check whose failure would explain those of the others */
    private static void requireShown(WorkerContext context, Table table, Source source, long token, Runnable first) {
        FileStore store = context.stores().files(table, source);
        Early early = Early.at(source);
        Notices notices = new Notices(context.stores(), table, source);
        Supplier<SavedEdits.Counts> saved = early.read(() -> store.savedEdits().counts());
        Supplier<List<Notices.Notice>> posted = early.read(notices::read);
        Supplier<Long> rows = early.read(() -> store.confirmedRows(token));
        first.run();
        long confirmed = rows.get();
        requireEditsShown(context, table, source, saved.get());
        requireNotRelocated(context, table, source, notices, posted.get());
        if (confirmed > 0 && count(store, source, confirmed) < confirmed) {
            // The count may be of a later cut than ours, so only one that is read after it can prove anything.
            long now = new TableClient(context)
                    .tableUnlessDropped()
                    .filter(same -> same.id() == table.id())
                    .flatMap(same -> same.find(source.name()))
                    .filter(same ->
                            same.kind() == source.kind() && same.location().equals(source.location()))
                    .map(same -> count(store, same, confirmed))
                    .orElseThrow(() -> new StoreException(
                            "'%s' was relocated or removed while it was being checked".formatted(source.name())));
            require(source.name(), confirmed, now);
        }
    }

    /**
     * What must precede every write to a file store, and every erasure there. An empty mount point or an older copy would take the
     * files, and every query would then fail. And the writes of a catalog that has gone back would hide that it has.
     */
    public static void requireWritable(WorkerContext context, Table table, Source source, long token) {
        Runnable sameStore = Early.at(source)
                .check(() -> context.stores().files(table, source).requireSameStore(source.writableFiles()));
        requireShown(context, table, source, token, () -> context.stores().requireMarker(table, source));
        sameStore.run();
        context.stores().postNamePlate(table, source);
    }

    private static void requireEditsShown(WorkerContext context, Table table, Source source, SavedEdits.Counts saved) {
        if (!saved.exceed(SavedEdits.Counts.of(source.files().edits()))) {
            return;
        }
        readAgain(context, table)
                .flatMap(same -> same.find(source.name()))
                .filter(same -> same.kind() == SourceKind.FILES)
                .map(same -> SavedEdits.Counts.of(same.files().edits()))
                .filter(saved::exceed)
                .ifPresent(shown -> {
                    throw new StoreException(
                            ("expected '%s' to show the %d edits and %d bad records that were saved there; found %d and %d. The catalog has gone back"
                                            + " to an older state, and the files that it has forgotten may be their only copy. %s")
                                    .formatted(
                                            source.name(),
                                            saved.edits(),
                                            saved.setAside(),
                                            shown.edits(),
                                            shown.setAside(),
                                            WAY_OUT));
                });
    }

    private static void requireNotRelocated(
            WorkerContext context, Table table, Source source, Notices notices, List<Notices.Notice> all) {
        for (Notices.Notice notice : all) {
            if (notice.wasSavedAfter(table)
                    && readAgain(context, table).filter(notice::wasSavedAfter).isPresent()) {
                throw forgotten(table, notice, "");
            }
        }
        // Any later change of the definition hides from the test above that this one is lacking.
        Optional<Notices.Notice> left = notices.departure(table, all)
                .filter(notice -> !notice.outdates(table))
                .filter(notice -> source.mapping().stream()
                        .anyMatch(field -> field.choice().since() <= notice.version()));
        if (left.isPresent()) {
            long cameBackAt = lastRelocation(context, table, source, left.get().version())
                    .orElseThrow(() -> forgotten(
                            table,
                            left.get(),
                            ". If '%s' was relocated back on purpose, confirm that: fedcat table relocate %s %1$s LOCATION, with any other spelling of its location"
                                    .formatted(source.name(), table.name())));
            notices.postArrived(cameBackAt);
        }
    }

    /** The version of the relocation that gave a source this location, if that came after a version and the history still has it. */
    private static OptionalLong lastRelocation(WorkerContext context, Table table, Source source, long after) {
        for (long before = table.schema().id() + 1; before > after; ) {
            List<History.Entry> page = Blocking.await(context.client().history(table.name(), before, Limits.PAGE_SIZE))
                    .entries();
            OptionalLong found = page.stream()
                    .filter(entry -> entry.version() > after
                            && entry.changes().stream()
                                    .anyMatch(change -> change.type().equals("relocate_source")
                                            && change.summary().startsWith(source.name() + ",")))
                    .mapToLong(History.Entry::version)
                    .max();
            if (found.isPresent() || page.isEmpty()) {
                return found;
            }
            before = page.get(0).version();
        }
        return OptionalLong.empty();
    }

    private static StoreException forgotten(Table table, Notices.Notice notice, String otherwise) {
        return new StoreException(
                ("expected %s to have the change that was saved at version %d (%s); found none. The catalog has gone back to an"
                                + " older state, and the new location may have the only copy of later rows. %s%s")
                        .formatted(table.name(), notice.version() + 1, notice.text(), WAY_OUT, otherwise));
    }

    private static Optional<Table> readAgain(WorkerContext context, Table table) {
        return new TableClient(context)
                .tableUnlessDropped()
                .filter(same -> same.id() == table.id() && same.restoredAt() == table.restoredAt());
    }

    /** @param shown what a cut shows that was read after the count was confirmed */
    private static void require(String source, long confirmed, long shown) {
        if (shown < confirmed) {
            throw new StoreException(
                    ("expected '%s' to show the %d rows that were saved there; found %d. The catalog has gone back to an older"
                                    + " state, and the files that it has forgotten may be the only copy of their rows. %s")
                            .formatted(source, confirmed, shown, WAY_OUT));
        }
    }

    private static long count(FileStore store, Source source, long confirmed) {
        try {
            return store.count(source.files());
        } catch (MissingDataException e) {
            throw new MissingDataException(
                    ("could not tell whether '%s' still shows the %d rows that were saved there. If the store is sound, the"
                                    + " catalog may have gone back to an older state. %s")
                            .formatted(source.name(), confirmed, WAY_OUT),
                    e);
        }
    }
}
