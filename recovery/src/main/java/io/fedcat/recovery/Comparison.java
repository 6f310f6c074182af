package io.fedcat.recovery;

import io.fedcat.data.row.Origin;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.RowCopy.Kind;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds every distinct kept row that the table does not show with the same origin and values. Origins alone would not do, since a
 * restored table gives positions out again. The copies are sorted on disk, so only those of one origin are in the heap at a time.
 */
final class Comparison {
    /** What a row is to the table. Each is a directory of an export. */
    enum Verdict {
        /** The newest version of a row that the table lacks. */
        MISSING,
        /** Any other version of a row, one that the table may have under another origin, or one that may have been deleted. */
        OTHER,
        /** The table shows it, but it had been deleted. */
        DELETED
    }

    private final KeptData data;
    private final ExportColumns columns;
    private final List<Integer> keys;
    private final Set<String> logs;

    private final NavigableSet<Long> restores;

    /** By the id of the table. */
    private final Map<Long, Histories> histories = new HashMap<>();

    /** A copy of a row that the table itself has killed, and still stores, is no loss. */
    private final DeadSet ownDead;

    /** Whether a dead file is lost. The table then shows no row, and any that it stores may be dead. */
    private final boolean isInDoubt;

    /** The table, less such files. */
    private final Optional<Table> readable;

    /** The records that a log will show once they fit. To ingest a copy would double them. */
    private DeadSet misfits = DeadSet.NONE;

    /** What had died in the tables of this name that restores have lost. They may have read the same log. */
    private DeadSet ofLostNamesakes = DeadSet.NONE;

    private final SortedMap<String, String> unreadable = new TreeMap<>();
    private final Set<String> discardedFiles = new HashSet<>();

    /** By the id of the table. Only the present one has any. */
    private final Map<Long, DiscardedRows> discardedRows = new HashMap<>();

    Comparison(KeptData data) {
        this.data = data;
        this.restores = data.restores().stream()
                .map(RestoreList.Restore::version)
                .collect(Collectors.toCollection(TreeSet::new));
        this.columns = new ExportColumns(data.table(), restores);
        this.keys = columns.keys();
        List<DeadFile> lost =
                data.table().map(named -> lostDeadFiles(data.stores(), named)).orElse(List.of());
        lost.forEach(file -> unreadable.put(
                file.path(),
                "it is lost, so up to %s of the rows in 'other' had been deleted or replaced"
                        .formatted(file.origins())));
        this.isInDoubt = !lost.isEmpty();
        this.readable = data.table().map(table -> isInDoubt ? without(lost, table) : table);

        this.ownDead = readable.map(table -> data.stores().deadRows().of(table)).orElse(DeadSet.NONE);
        readable.ifPresent(table -> historiesOf(table.id()).addPresent(table, ownDead, data.isQuarantined()));
        this.logs = data.table().stream()
                .flatMap(table -> table.sources().stream())
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(Source::name)
                .collect(Collectors.toSet());
    }

    private static List<DeadFile> lostDeadFiles(Stores stores, Table table) {
        return table
                .editStore()
                .map(home -> stores.files(table, home).deadFiles().lost(table.edits()))
                .orElse(List.of())
                .stream()
                .filter(file -> !file.holdsGraves())
                .toList();
    }

    private static Table without(List<DeadFile> lost, Table table) {
        Source home = table.editStore().orElseThrow();
        return table.with(home.with(home.files().with(table.edits().without(lost))));
    }

    private Histories historiesOf(long tableId) {
        return histories.computeIfAbsent(tableId, any -> new Histories(restores));
    }

    /** Whether the copy may be of an edit that was never saved. Ask it once the rows are being passed on. */
    boolean isUnproved(RowCopy copy) {
        return copy.isOfAnEdit() && !historiesOf(copy.tableId()).wasSaved(copy);
    }

    /** Ask it once the rows are being passed on. */
    Histories.Answer hasDied(RowCopy copy) {
        return historiesOf(copy.tableId()).hasDied(copy);
    }

    /** Whether a row that the table shows may be an equal kept one that was added again. Ask it once the rows are being passed on. */
    boolean mayRepeat(RowCopy shown, RowCopy kept) {
        Histories ofKept = historiesOf(kept.tableId());
        return !ofKept.hasCopyOf(shown, kept.restoredAt())
                && (shown.tableId() != kept.tableId() || !ofKept.hadAlready(shown, kept.restoredAt()));
    }

    /** Whether a kept row of an earlier catalog died, or may have, while the table is known to show its own rows. */
    boolean diedInALostHistory(RowCopy kept) {
        return !isInDoubt && restores.higher(kept.restoredAt()) != null && hasDied(kept) != Histories.Answer.NO;
    }

    /**
     * Whether a keyed table has killed a log's record that a lost catalog may have had as its key's row. Of a record and its replays, each
     * catalog may have kept another.
     */
    boolean mayHaveLivedOn(Origin origin) {
        return logs.contains(origin.source())
                && ownDead.contains(origin)
                && readable.filter(table ->
                                table.keyed() && !historiesOf(table.id()).diedBefore(table.restoredAt(), origin))
                        .isPresent();
    }

    ExportColumns columns() {
        return columns;
    }

    /** By name, what could not be read, with the reason. */
    SortedMap<String, String> unreadable() {
        return unreadable;
    }

    /** Passes the rows on in the order of their origins. */
    void run(BiConsumer<Verdict, RowCopy> found) throws IOException {
        try (Spill copies = new Spill()) {
            Sieve origins = new Sieve();
            new KeptReader(data, this::historiesOf)
                    .read((tableId, mapping) -> collector(tableId, mapping, copies, origins));
            ofLostNamesakes = data.lostNamesakes().stream()
                    .map(id -> historiesOf(id).suspects())
                    .reduce(DeadSet.NONE, DeadSet::plus);
            DeadSet dead = readable.map(
                            table -> historiesOf(table.id()).suspects().plus(ofLostNamesakes))
                    .orElse(DeadSet.NONE);
            if (!isInDoubt && copies.count() == 0 && dead.size() == ownDead.size()) {
                return;
            }
            DeadSet.Builder unfit = new DeadSet.Builder();
            readable.ifPresent(table -> addShown(table, dead, origins, copies, unfit));
            misfits = unfit.build().minus(ownDead);
            if (readable.isPresent()) {
                Table table = readable.get();
                discardedRows.put(
                        table.id(),
                        new DiscardedRows(data.stores(), table, data.formerSources(), historiesOf(table.id())));
            }
            List<RowCopy> group = new ArrayList<>();
            copies.forEachSorted(copy -> {
                if (!group.isEmpty() && !group.get(0).group().equals(copy.group())) {
                    judge(group, found);
                    group.clear();
                }
                group.add(copy);
            });
            judge(group, found);
        }
    }

    /** Follows {@link #run}, so that no later one calls the same rows missing. */
    void noteAsDiscarded() {
        discardedRows.values().forEach(DiscardedRows::post);
    }

    private KeptRows collector(long tableId, List<Field> mapping, Spill copies, Sieve origins) {
        Map<String, Integer> mapped = new HashMap<>();
        IntStream.range(0, mapping.size())
                .forEach(place -> mapped.putIfAbsent(mapping.get(place).name(), place));
        return new KeptRows() {
            @Override
            public void add(Kept row) {
                add(row, row.deleted() ? Kind.DELETION : Kind.KEPT);
            }

            @Override
            public void addUnsureDeletion(Kept row) {
                add(row, Kind.UNSURE_DELETION);
            }

            @Override
            public void addUnread(Kept keys) {
                add(keys, Kind.UNREAD);
            }

            private void add(Kept row, Kind kind) {
                String group = RowCopy.groupOf(row.origin());
                origins.add(group);
                copies.add(new RowCopy(
                        group,
                        kind,
                        tableId,
                        row.origin(),
                        row.place(),
                        row.token(),
                        row.restoredAt(),
                        columns.valuesOf(row, mapped)));
            }

            @Override
            public void wasDiscarded(String place) {
                discardedFiles.add(place);
            }

            @Override
            public void unreadable(String place, String why) {
                unreadable.putIfAbsent(place, why);
            }
        };
    }

    private void addShown(Table table, DeadSet dead, Sieve origins, Spill copies, DeadSet.Builder unfit) {
        List<Integer> places =
                IntStream.range(0, table.schema().columns().size()).boxed().toList();
        new ShownRows(data.stores(), table, unfit::add)
                .withOrigins(
                        origin -> isInDoubt || dead.contains(origin) || origins.mayHave(RowCopy.groupOf(origin)),
                        row -> {
                            String group = RowCopy.groupOf(row.origin());
                            if (isInDoubt
                                    ? !ownDead.contains(row.origin())
                                    : dead.contains(row.origin()) || origins.mayHave(group)) {
                                copies.add(new RowCopy(
                                        group,
                                        isInDoubt ? Kind.KEPT : Kind.SHOWN,
                                        table.id(),
                                        row.origin(),
                                        "",
                                        0,
                                        table.restoredAt(),
                                        ExportColumns.valuesOf(row, places)));
                            }
                        });
    }

    /** @param group the copies of one origin, in {@link RowCopy#ORDER} */
    private void judge(List<RowCopy> group, BiConsumer<Verdict, RowCopy> found) {
        List<RowCopy> shown = only(Kind.SHOWN, group);
        List<RowCopy> deletions = new ArrayList<>(only(Kind.DELETION, group));
        deletions.addAll(only(Kind.UNSURE_DELETION, group));
        shown.stream()
                .filter(row -> !ownDead.contains(row.origin()))
                .forEach(row -> only(Kind.DELETION, group).stream()
                        .filter(deletion -> isSameRow(row, deletion))
                        .findFirst()
                        .ifPresentOrElse(
                                deletion -> found.accept(Verdict.DELETED, deletion),
                                () -> judgeShown(row, group, found)));
        // Its lanes may have come in another order, so that a delete without one has hit another row.
        shown.stream()
                .filter(row -> mayHaveLivedOn(row.origin())
                        && historiesOf(row.tableId()).cameWithTheLostCatalog(row.restoredAt(), row.origin()))
                .forEach(row -> found.accept(Verdict.OTHER, row));
        List<RowCopy> distinct = distinct(only(Kind.KEPT, group));
        List<RowCopy> newer = new ArrayList<>(shown);
        for (RowCopy copy : distinct) {
            if (shown.stream().noneMatch(row -> row.covers(copy))) {
                boolean isOutdated = isInDoubt
                        || wasDiscarded(copy)
                        || misfits.contains(copy.origin())
                        || hasDied(copy) != Histories.Answer.NO
                        || newer.stream().anyMatch(row -> isSameRow(row, copy))
                        || deletions.stream().anyMatch(later -> later.token() > copy.token() && isSameRow(later, copy));
                found.accept(
                        isOutdated ? Verdict.OTHER : Verdict.MISSING,
                        only(Kind.UNREAD, group).stream().reduce(copy, RowCopy::plus));
                newer.add(copy);
            }
        }
        only(Kind.KEPT, group).forEach(copy -> remember(copy, shown));
    }

    private boolean wasDiscarded(RowCopy copy) {
        DiscardedRows rows = discardedRows.get(copy.tableId());
        boolean isInADiscardedFile = discardedFiles.contains(copy.place());
        return rows == null ? isInADiscardedFile : rows.contains(copy) || (isInADiscardedFile && !rows.tableHad(copy));
    }

    /** @param shown the table's rows at the copy's origin */
    private void remember(RowCopy copy, List<RowCopy> shown) {
        DiscardedRows rows = discardedRows.get(copy.tableId());
        if (rows != null && shown.isEmpty() && !ownDead.contains(copy.origin()) && !misfits.contains(copy.origin())) {
            rows.add(copy);
        }
        // A log's record has no token, so nothing says which history had it.
        if (copy.token() > 0) {
            shown.stream()
                    .filter(row -> row.covers(copy))
                    .forEach(row -> historiesOf(copy.tableId()).addCopyOf(row, copy));
        }
    }

    private void judgeShown(RowCopy row, List<RowCopy> group, BiConsumer<Verdict, RowCopy> found) {
        Histories.Answer died = hasDied(row);
        // A repeated load gives a lost row its origin again, also if it had been deleted since.
        boolean repeatsADeadRow = only(Kind.KEPT, group).stream()
                .anyMatch(copy -> row.covers(copy) && hasDied(copy) != Histories.Answer.NO);
        boolean diedInANamesake = logs.contains(row.origin().source()) && ofLostNamesakes.contains(row.origin());
        boolean mayBeDeleted =
                only(Kind.UNSURE_DELETION, group).stream().anyMatch(deletion -> isSameRow(row, deletion));
        if (died != Histories.Answer.NO || mayBeDeleted || repeatsADeadRow || diedInANamesake) {
            found.accept(died == Histories.Answer.YES ? Verdict.DELETED : Verdict.OTHER, row);
        }
    }

    /** Of two copies of one version, that which has more columns takes the place of the newer. */
    private static List<RowCopy> distinct(List<RowCopy> newestFirst) {
        List<RowCopy> distinct = new ArrayList<>();
        for (RowCopy copy : newestFirst) {
            if (distinct.stream().noneMatch(earlier -> earlier.covers(copy))) {
                OptionalInt narrower = IntStream.range(0, distinct.size())
                        .filter(i -> copy.covers(distinct.get(i)))
                        .findFirst();
                narrower.ifPresentOrElse(i -> distinct.set(i, copy), () -> distinct.add(copy));
            }
        }
        return distinct;
    }

    /** A row without a key is never corrected. So other values at a row store's position are another row's. */
    private boolean isSameRow(RowCopy one, RowCopy other) {
        if (one.isOfAnEdit()
                && one.tableId() == other.tableId()
                && historiesOf(one.tableId()).share(one.origin(), one.restoredAt(), other.restoredAt())
                        == Histories.Answer.YES) {
            // Other values there are those of an edit that was never saved.
            return true;
        }
        if (!keys.stream()
                        .allMatch(key ->
                                one.values().containsKey(key) && other.values().containsKey(key))
                && logs.contains(one.origin().source())
                && one.tableId() != other.tableId()) {
            // A lost table's row store may have left no names of its columns.
            return true;
        }
        return keys.isEmpty()
                ? logs.contains(one.origin().source()) || one.agreesWith(other)
                : keys.stream().allMatch(key -> one.value(key).equals(other.value(key)));
    }

    private static List<RowCopy> only(Kind kind, List<RowCopy> copies) {
        return copies.stream().filter(copy -> copy.kind() == kind).toList();
    }
}
