package io.fedcat.workers.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.progress.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Says, in a log or a row store from which a collector frees rows, which row and file stores the table has. A backup from before one of
 * those was relocated or attached does not know it, and its salvage would give up the rows that had moved there.
 */
public final class PlaceNotes {
    private PlaceNotes() {}

    /** @param lanes 0 for a file store */
    public record Place(String source, SourceKind kind, String location, int lanes) {}

    /** @param since the version from which the table had these places, at the latest */
    public record Places(CatalogId catalogId, long tableId, long since, List<Place> places) {}

    /** Replaces the table's older note. A table that is still as it was created needs none, since every backup knows its places. */
    public static void post(Table table, Store store) {
        long since = Math.max(table.schema().id(), table.restoredAt());
        if (table.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .allMatch(field -> field.since() == since)) {
            return;
        }
        List<Place> places = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.LOG && !source.showsAttachedTable())
                .map(source -> new Place(
                        source.name(),
                        source.kind(),
                        source.location(),
                        source.kind() == SourceKind.ROWS ? source.lanes().count() : 0))
                .toList();
        byte[] note = Json.write(new Places(table.catalogId(), table.id(), since, places));
        if (store instanceof RowStore rows) {
            rows.notePlaces(since, new String(note, UTF_8));
        } else if (store instanceof LogStore log) {
            Map<String, Places> posted = onBoard(log, table.catalogId(), table.id());
            if (posted.values().stream().allMatch(older -> older.since() < since)) {
                log.board().post(Board.PLACES_PREFIX + UUID.randomUUID(), note);
                remove(log, posted);
            }
        }
    }

    public static List<Places> read(Table table, Store store) {
        if (store instanceof RowStore rows) {
            return rows.notedPlaces().stream()
                    .flatMap(text -> Note.parse(text, Places.class).stream())
                    .toList();
        }
        return store instanceof LogStore log
                ? List.copyOf(onBoard(log, table.catalogId(), table.id()).values())
                : List.of();
    }

    /** For a table that has been dropped. A row store's note goes with its lanes. */
    public static void remove(LogStore log, CatalogId catalogId, long tableId) {
        remove(log, onBoard(log, catalogId, tableId));
    }

    private static void remove(LogStore log, Map<String, Places> notes) {
        if (!notes.isEmpty()) {
            log.board().remove(notes.keySet());
        }
    }

    private static Map<String, Places> onBoard(LogStore log, CatalogId catalogId, long tableId) {
        Map<String, byte[]> posted;
        try {
            posted = log.board().read();
        } catch (MissingDataException neverJoinedOrLost) {
            return Map.of();
        }
        Map<String, Places> notes = new HashMap<>();
        posted.forEach((name, json) -> {
            if (name.startsWith(Board.PLACES_PREFIX)) {
                Note.parse(new String(json, UTF_8), Places.class)
                        .filter(note -> note.catalogId().equals(catalogId) && note.tableId() == tableId)
                        .ifPresent(note -> notes.put(name, note));
            }
        });
        return notes;
    }
}
