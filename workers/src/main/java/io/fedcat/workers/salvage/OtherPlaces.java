package io.fedcat.workers.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.report.RestoreList;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Location;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.PlaceNotes;
import io.fedcat.workers.origin.PlaceNotes.Named;
import io.fedcat.workers.origin.PlaceNotes.Place;
import io.fedcat.workers.origin.PlaceNotes.Places;
import io.fedcat.workers.turn.Untouched;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The row and file stores that an {@link Untouched} table was given after its backup, their fields, and the new locations of its logs, by the last of the
 * {@link PlaceNotes}.
 *
 * @param ends the versions of the restores since the table's last write
 */
record OtherPlaces(Table table, List<Long> ends, List<Place> places, Set<Named> columns) {
    static OtherPlaces find(WorkerContext context, Table table) {
        long lastWrite = Math.max(table.id(), Untouched.lastWrite(table));
        // A backup of a restored catalog that had written nothing is as old, to the stores, as the one that catalog
        // began from.
        List<RestoreList.Restore> restores = await(context.client().cluster().restores(null)).restores().stream()
                .filter(restore -> restore.version() > lastWrite)
                .toList();
        long backupVersion =
                restores.stream().mapToLong(RestoreList.Restore::backupVersion).reduce(table.restoredAt(), Math::min);
        List<Long> ends = restores.stream().map(RestoreList.Restore::version).toList();
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .flatMap(source -> PlaceNotes.read(table, context.stores().open(table, source)).stream())
                .filter(note -> backupVersion < note.since() && note.since() < table.restoredAt())
                .max(Comparator.comparingLong(Places::since))
                .map(last -> new OtherPlaces(table, ends, last.places(), Set.copyOf(last.columns())))
                .orElse(new OtherPlaces(table, ends, List.of(), Set.of()));
    }

    /** Says, for people, where the table differs, and how to mend that. */
    List<String> describe() {
        SharedColumns shared = new SharedColumns(table, ends.stream().reduce(table.restoredAt(), Math::min), columns);
        List<String> lines = new ArrayList<>();
        for (Place place : places) {
            Optional<Source> source = table.find(place.source()).filter(same -> same.kind() == place.kind());
            boolean isLog = place.kind() == SourceKind.LOG;
            if (source.isEmpty()) {
                // A log need not be there for its rows to come back, and a lost one has to be detached.
                if (!isLog) {
                    lines.add(describeAttached(place));
                }
                continue;
            }
            if (!new Location(source.get().location()).isSameStore(new Location(place.location()))) {
                lines.add(
                        "'%1$s' was relocated after the backup. To follow it, run: fedcat table relocate %3$s %1$s '%2$s' --no-check"
                                .formatted(place.source(), place.location(), table.name()));
            }
            if (!isLog) {
                lines.addAll(describeRemaps(place, source.get(), shared));
            }
        }
        List<String> doubted = ends.stream()
                .flatMap(end -> new SharedColumns(table, end, columns).inDoubt().stream())
                .map(Column::name)
                .distinct()
                .toList();
        if (!doubted.isEmpty()) {
            lines.add(
                    ("nothing tells whether the backup had the columns %s. One that you have added since could show a lost column's"
                                    + " values, so drop it, and add it again after the salvage")
                            .formatted(doubted));
        }
        return lines;
    }

    private String describeAttached(Place place) {
        String kind = place.kind() == SourceKind.ROWS ? "rows, lanes: " + place.lanes() : "files";
        String offset = place.fieldOffset() == 0 ? "" : ", field_offset: " + place.fieldOffset();
        return ("'%1$s' was attached after the backup. To attach it again, put {name: %1$s, kind: %2$s, location: '%3$s'}"
                        + " in a file, and run: fedcat table attach %4$s -f FILE")
                .formatted(place.source(), kind + offset, place.location(), table.name());
    }

    private List<String> describeRemaps(Place place, Source source, SharedColumns shared) {
        Set<Integer> notedIds = columns.stream().map(Named::column).collect(Collectors.toSet());
        Map<Integer, String> chosen = new HashMap<>();
        place.fields().forEach(field -> chosen.put(field.column(), field.name()));
        List<String> lines = new ArrayList<>();
        for (int i = 0; i < source.mapping().size(); i++) {
            Column column = table.schema().columns().get(i);
            String field =
                    chosen.getOrDefault(column.id(), Source.freshField(place.kind(), place.fieldOffset(), column));
            if (shared.isSame(column)
                    && (notedIds.contains(column.id()) || chosen.containsKey(column.id()))
                    && !field.equals(source.mapping().get(i).name())) {
                lines.add(
                        ("'%1$s' had another field in '%2$s' after the backup. To read that one in every row there, as the lost"
                                        + " catalog did, run: fedcat schema remap-column %4$s %1$s %2$s '%3$s'")
                                .formatted(column.name(), source.name(), field, table.name()));
            }
        }
        return lines;
    }
}
