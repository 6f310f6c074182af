package io.fedcat.workers.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Location;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.PlaceNotes;
import io.fedcat.workers.origin.PlaceNotes.Place;
import io.fedcat.workers.origin.PlaceNotes.Places;
import io.fedcat.workers.turn.Untouched;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the row and file stores that an {@link Untouched} table was given after its backup, by the {@link PlaceNotes}. */
final class OtherPlaces {
    private OtherPlaces() {}

    /** Says, for people, where each of them is, and how to give it to the table. */
    static List<String> describe(WorkerContext context, Table table) {
        if (!Untouched.is(table)) {
            return List.of();
        }
        long backupVersion = versionOfBackup(context, table);
        return table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .flatMap(source -> PlaceNotes.read(table, context.stores().open(table, source)).stream())
                .filter(note -> backupVersion < note.since() && note.since() < table.restoredAt())
                .max(Comparator.comparingLong(Places::since))
                .stream()
                .flatMap(last -> last.places().stream())
                .flatMap(place -> describe(table, place).stream())
                .toList();
    }

    /** A backup of a restored catalog that had written nothing is as old, to the stores, as the one that catalog began from. */
    private static long versionOfBackup(WorkerContext context, Table table) {
        long lastWrite = Math.max(table.id(), Untouched.lastWrite(table));
        return await(context.client().cluster().restores(null)).restores().stream()
                .filter(restore -> restore.version() > lastWrite)
                .mapToLong(RestoreList.Restore::backupVersion)
                .reduce(table.restoredAt(), Math::min);
    }

    private static Optional<String> describe(Table table, Place place) {
        Optional<Source> source = table.find(place.source()).filter(same -> same.kind() == place.kind());
        if (source.isEmpty()) {
            String kind = place.kind() == SourceKind.ROWS ? "rows, lanes: " + place.lanes() : "files";
            return Optional.of(
                    ("'%1$s' was attached after the backup. To attach it again, put {name: %1$s, kind: %2$s, location: '%3$s'}"
                                    + " in a file, and run: fedcat table attach %4$s -f FILE")
                            .formatted(place.source(), kind, place.location(), table.name()));
        }
        return source.filter(known -> !new Location(known.location()).isSameStore(new Location(place.location())))
                .map(known ->
                        "'%1$s' was relocated after the backup. To follow it, run: fedcat table relocate %3$s %1$s '%2$s' --no-check"
                                .formatted(place.source(), place.location(), table.name()));
    }
}
