package io.fedcat.recovery;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.KeptData.Place;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.origin.DefaultMapping;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Reads all that a discard would let a collector free. After a salvage that includes what has been handed off, which may be the last
 * copy of the rows that were given up.
 */
final class KeptReader {
    private final KeptData data;
    private final Optional<Table> table;
    private final Retention retention;

    private final LongFunction<Histories> histories;

    /** @param histories by the id of the table. They are told what the stores know of deaths. */
    KeptReader(KeptData data, LongFunction<Histories> histories) {
        this.histories = histories;
        this.data = data;
        this.table = data.table();
        this.retention = data.retention();
    }

    /** @param into gives the receiver for a store of the table with this id, with this mapping */
    void read(BiFunction<Long, List<Field>, KeptRows> into) {
        List<Place> places = new ArrayList<>(data.places());
        SortedMap<String, String> silent = new TreeMap<>();
        for (Retention.Departed source : leaving()) {
            try {
                Store store = data.stores().open(retention.catalogId(), data.name(), source);
                // A dead store is often why a source was detached.
                var unused = store.kept();
                places.add(new Place(source.source(), store, LaneBounds.NONE, List.of(), Optional.of(source)));
            } catch (StoreException e) {
                silent.put(source.location(), String.valueOf(e.getMessage()));
            }
        }
        boolean isSalvaged = places.stream().anyMatch(place -> place.store().isSalvaged());
        if (isSalvaged) {
            // Otherwise such a store's own marks keep it, and this discard does not touch those.
            silent.forEach(into.apply(0L, List.of())::unreadable);
        }
        // The logs come last, since their records do not say which types the lost columns had.
        places.sort(Comparator.comparing(place -> place.store() instanceof LogStore));
        for (Place place : places) {
            long tableId = place.departed()
                    .map(Retention.Departed::tableId)
                    .orElseGet(() -> table.orElseThrow().id());
            if (place.store() instanceof RowStore) {
                histories.apply(tableId).addRowStore(place.source());
            }
            if (place.departed().isEmpty()) {
                readPresent(place, isSalvaged, into.apply(tableId, place.mapping()));
            } else if (isSalvaged || !data.keptIn(place).isEmpty() || data.wasNeverTakenOver(place)) {
                readDeparted(
                        place,
                        isSalvaged,
                        into.apply(tableId, freshMapping(place.departed().get())));
            }
        }
    }

    /** The sources that were detached or dropped, but that have not departed, since the horizon has not passed that. */
    private List<Retention.Departed> leaving() {
        return retention.stores().stream()
                .filter(store -> presentSource(store.tableId(), store.source()).isEmpty())
                .filter(store -> store.snapshots().stream().noneMatch(Snapshot::wasAttached))
                .map(store -> new Retention.Departed(
                        retention.version(),
                        retention.lastToken(),
                        store.tableId(),
                        store.source(),
                        store.kind(),
                        store.location()))
                .distinct()
                .toList();
    }

    private Optional<Source> presentSource(long tableId, String name) {
        return table.filter(present -> present.id() == tableId).flatMap(present -> present.find(name));
    }

    private void readPresent(Place place, boolean isSalvaged, KeptRows into) {
        Table present = table.orElseThrow();
        Source source = present.source(place.source());
        // On an empty mount point, nothing would seem to be kept.
        data.stores().requireMarker(present, source);
        if (place.store() instanceof RowStore rows) {
            for (int lane = 0; lane < source.lanes().count(); lane++) {
                // A store may have no marker, and no scan misses a lane that shows no rows.
                LaneRange shown = LaneRange.shownBy(source, lane);
                rows.requireHeld(shown.onFrom(shown.to()));
            }
            rows.readKept(source.lanes(), isSalvaged, naming(Map.of(), misleadingNamesIn(place), into));
        } else if (place.store() instanceof FileStore files) {
            files.readKept(source.files(), 0, into);
            histories.apply(present.id()).addKept(files, 0, into);
        } else if (place.store() instanceof LogStore log) {
            KeptRecords records = records(source, log, into);
            LaneVector start = source.lanes().start();
            boolean keeps = !log.kept().isEmpty();
            if (isSalvaged) {
                records.read(Tenancy.of(present, source).attachedAt(retention), start);
            } else if (keeps) {
                // The records that a restore keeps stay in the table, and a collector looks for those that have left it
                // since.
                records.read(log.keptFrom(start.size(), false), start);
            }
            if (present.restoredAt() > 0 && (keeps || data.isQuarantined())) {
                LaneVector ends = log.ends(start.size());
                records.readOfLostSchemas(
                        data.restores(), data.isQuarantined() ? start : log.keptFrom(ends.size(), true), ends);
            }
        }
    }

    private void readDeparted(Place place, boolean isSalvaged, KeptRows into) {
        Retention.Departed gone = place.departed().orElseThrow();
        if (place.store() instanceof RowStore rows) {
            rows.readKept(LaneBounds.NONE, isSalvaged, naming(data.columnsIn(place), misleadingNamesIn(place), into));
        } else if (place.store() instanceof FileStore files) {
            // One that was attached again under its name has the same directory.
            FileBounds shown = presentSource(gone.tableId(), gone.source())
                    .filter(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable())
                    .map(Source::files)
                    .orElse(new FileBounds(null, List.of()));
            files.readKept(shown, gone.lastToken() + 1, naming(data.columnsIn(place), List.of(), into));
            histories.apply(gone.tableId()).addKept(files, gone.lastToken() + 1, into);
        } else if (place.store() instanceof LogStore log && !isStillRead(gone)) {
            try {
                readFormerLog(gone, log, isSalvaged, into);
            } catch (StoreException e) {
                into.unreadable(gone.location(), String.valueOf(e.getMessage()));
            }
        }
    }

    /** Its marks go by the table's name, so they are read with the source that has it now. */
    private boolean isStillRead(Retention.Departed log) {
        return Tenancy.of(retention.catalogId(), data.name(), log).retainedBy(retention).stream()
                .anyMatch(store -> presentSource(store.tableId(), store.source())
                        .filter(source -> source.location().equals(store.location()))
                        .isPresent());
    }

    private void readFormerLog(Retention.Departed gone, LogStore log, boolean isSalvaged, KeptRows into) {
        LaneVector ends = log.ends(1);
        List<FormerSource> known = data.formerSources().stream()
                .filter(former -> former.name().equals(gone.source())
                        && former.takenBelow().size() > 0)
                .toList();
        boolean knowsWhatMoved = !known.isEmpty() && !freshMapping(gone).isEmpty();
        LaneVector from =
                isSalvaged && !knowsWhatMoved ? LaneVector.zeros(ends.size()) : log.keptFrom(ends.size(), true);
        List<Field> mapping = freshMapping(gone);
        if (!mapping.isEmpty()) {
            Source source = new Source(gone.source(), gone.kind(), gone.location(), 0, mapping, LaneBounds.NONE);
            KeptRecords records = records(source, log, into);
            records.read(from, ends);
            if (isSalvaged) {
                known.forEach(former -> records.read(
                        former.takenFrom(),
                        LaneVector.of(IntStream.range(
                                        0,
                                        Math.min(
                                                ends.size(), former.takenBelow().size()))
                                .mapToLong(lane -> Math.min(
                                        ends.get(lane), former.takenBelow().get(lane)))
                                .toArray())));
            }
        } else if (!from.hasReached(ends)) {
            into.unreadable(
                    gone.location(), "its table was dropped, so nothing says what the columns of its records are");
        }
    }

    /** The catalog forgets the mapping of a source that has departed. A file needs none, since it has its columns' names. */
    private List<Field> freshMapping(Retention.Departed gone) {
        return table.filter(present -> present.id() == gone.tableId() && gone.kind() != SourceKind.FILES)
                .map(present -> DefaultMapping.of(present, gone.kind()))
                .orElse(List.of());
    }

    private KeptRecords records(Source log, LogStore store, KeptRows into) {
        Table present = table.orElseThrow();
        return new KeptRecords(
                present,
                log,
                store,
                data.formerSources(),
                histories.apply(present.id()).suspects(),
                into);
    }

    /** A row store knows only fields, such as c4. A column of that name may have another field. */
    private List<String> misleadingNamesIn(Place rows) {
        return table.stream()
                .flatMap(present -> {
                    int offset =
                            present.find(rows.source()).map(Source::fieldOffset).orElse(0);
                    return present.schema().columns().stream()
                            .filter(column -> !column.name().equalsIgnoreCase(Source.rowField(column.id() + offset)))
                            .map(Column::name);
                })
                .filter(name -> name.matches("[cC]\\d+_*"))
                .toList();
    }

    /** @param taken names that no field may have unless its column is known */
    private static KeptRows naming(Map<String, String> columnsByField, List<String> taken, KeptRows into) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.addAll(taken);
        names.addAll(columnsByField.values());
        return new KeptRows() {
            /** A field that the table no longer had is a dropped column's, whose name another may have taken. */
            private String nameOf(KeptRows.Value stored) {
                String name = stored.name();
                while (names.contains(name)) {
                    name += "_";
                }
                return columnsByField.getOrDefault(stored.field(), name);
            }

            @Override
            public void add(Kept row) {
                into.add(named(row));
            }

            @Override
            public void addUnsureDeletion(Kept row) {
                into.addUnsureDeletion(named(row));
            }

            private Kept named(Kept row) {
                List<KeptRows.Value> values = row.values().stream()
                        .map(stored -> new KeptRows.Value(stored.field(), nameOf(stored), stored.value()))
                        .toList();
                return new Kept(row.place(), row.origin(), row.token(), row.restoredAt(), row.deleted(), values);
            }

            @Override
            public void unreadable(String place, String why) {
                into.unreadable(place, why);
            }
        };
    }
}
