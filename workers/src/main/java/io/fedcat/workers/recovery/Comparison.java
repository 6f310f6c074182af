package io.fedcat.workers.recovery;

import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.recovery.RowCopy.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        /** Any other version of a row, or one that the table may have under another origin. */
        OTHER,
        /** The table shows it, but it had been deleted. */
        DELETED
    }

    private final KeptData data;
    private final ExportColumns columns;
    private final List<Integer> keys;
    private final Set<String> logs;

    /** What the edits that a restore has lost had killed, with what the table's own have. */
    private final DeadSet dead;

    /** A copy of a row that the table itself has killed, and still stores, is no loss. */
    private final DeadSet ownDead;

    /** Whether a dead file is lost. The table then shows no row, and any that it stores may be dead. */
    private final boolean isInDoubt;

    /** The table, less such files. */
    private final Optional<Table> readable;

    private final SortedMap<String, String> unreadable = new TreeMap<>();

    Comparison(KeptData data) {
        this.data = data;
        this.columns = new ExportColumns(
                data.table(),
                data.restores().stream()
                        .map(RestoreList.Restore::version)
                        .collect(Collectors.toCollection(TreeSet::new)));
        this.keys = columns.keys();
        List<DeadFile> lost =
                data.table().map(named -> lostDeadFiles(data.stores(), named)).orElse(List.of());
        lost.forEach(file -> unreadable.put(
                file.path(),
                "it is lost, so up to %s of the rows in 'other' had been deleted or replaced"
                        .formatted(file.origins())));
        this.isInDoubt = !lost.isEmpty();
        this.readable = data.table().map(table -> isInDoubt ? without(lost, table) : table);
        this.dead = readable.map(table -> deadOf(data.stores(), table)).orElse(DeadSet.NONE);
        this.ownDead = readable.map(table -> data.stores().deadRows().of(table)).orElse(DeadSet.NONE);
        this.logs = data.table().stream()
                .flatMap(table -> table.sources().stream())
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(Source::name)
                .collect(Collectors.toSet());
    }

    private static List<DeadFile> lostDeadFiles(Stores stores, Table table) {
        return table.editStore()
                .map(home -> stores.files(table, home).deadFiles().lost(table.edits()))
                .orElse(List.of());
    }

    private static Table without(List<DeadFile> lost, Table table) {
        Source home = table.editStore().orElseThrow();
        return table.with(home.with(home.files().with(table.edits().without(lost))));
    }

    private static DeadSet deadOf(Stores stores, Table table) {
        return table.editStore()
                .map(home -> stores.files(table, home)
                        .deadFiles()
                        .kept()
                        .plus(stores.deadRows().of(table)))
                .orElse(DeadSet.NONE);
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
            new KeptReader(data).read(mapping -> collector(mapping, copies, origins));
            if (!isInDoubt
                    && copies.count() == 0
                    && dead.size()
                            == data.table()
                                    .map(table -> table.edits().deadOrigins())
                                    .orElse(0L)) {
                return;
            }
            readable.ifPresent(table -> addShown(table, origins, copies));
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

    private KeptRows collector(List<Field> mapping, Spill copies, Sieve origins) {
        Map<String, Integer> mapped = new HashMap<>();
        IntStream.range(0, mapping.size())
                .forEach(place -> mapped.putIfAbsent(mapping.get(place).name(), place));
        return new KeptRows() {
            @Override
            public void add(Kept row) {
                String group = RowCopy.groupOf(row.origin());
                origins.add(group);
                copies.add(new RowCopy(
                        group,
                        row.deleted() ? Kind.DELETION : Kind.KEPT,
                        row.origin(),
                        row.place(),
                        row.token(),
                        row.restoredAt(),
                        columns.valuesOf(row, mapped)));
            }

            @Override
            public void unreadable(String place, String why) {
                unreadable.putIfAbsent(place, why);
            }
        };
    }

    private void addShown(Table table, Sieve origins, Spill copies) {
        List<Integer> places =
                IntStream.range(0, table.schema().columns().size()).boxed().toList();
        new ShownRows(data.stores(), table)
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
                                        row.origin(),
                                        "",
                                        0,
                                        0,
                                        ExportColumns.valuesOf(row, places)));
                            }
                        });
    }

    /** @param group the copies of one origin, in {@link RowCopy#ORDER} */
    private void judge(List<RowCopy> group, BiConsumer<Verdict, RowCopy> found) {
        List<RowCopy> shown = only(Kind.SHOWN, group);
        List<RowCopy> deletions = only(Kind.DELETION, group);
        shown.stream()
                .filter(row -> !ownDead.contains(row.origin()))
                .forEach(row -> deletions.stream()
                        .filter(deletion -> isSameRow(row, deletion))
                        .findFirst()
                        .or(() -> Optional.of(row).filter(same -> dead.contains(same.origin())))
                        .ifPresent(deletion -> found.accept(Verdict.DELETED, deletion)));
        List<RowCopy> distinct = distinct(only(Kind.KEPT, group));
        List<RowCopy> newer = new ArrayList<>(shown);
        for (RowCopy copy : distinct) {
            if (shown.stream().noneMatch(row -> row.covers(copy))) {
                boolean isOutdated = isInDoubt
                        || dead.contains(copy.origin())
                        || newer.stream().anyMatch(row -> isSameRow(row, copy))
                        || deletions.stream().anyMatch(later -> later.token() > copy.token() && isSameRow(later, copy));
                found.accept(isOutdated ? Verdict.OTHER : Verdict.MISSING, copy);
                newer.add(copy);
            }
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
        return keys.isEmpty()
                ? logs.contains(one.origin().source()) || one.agreesWith(other)
                : keys.stream().allMatch(key -> one.value(key).equals(other.value(key)));
    }

    private static List<RowCopy> only(Kind kind, List<RowCopy> copies) {
        return copies.stream().filter(copy -> copy.kind() == kind).toList();
    }
}
