package io.fedcat.workers.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.progress.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Says, in a log or a row store from which a collector frees rows, where the table's sources are, and the fields of its row and file stores. A backup
 * from before one of those was relocated, attached or remapped does not know that, and its salvage would give up what had moved there.
 */
public final class PlaceNotes {
    /** A note must fit into one record of a Kafka log. A salvage has doubts about the newest columns first. */
    private static final int MOST_COLUMNS = 2048;

    private PlaceNotes() {}

    /** The name of a column or of its field, by the column's id. */
    public record Named(int column, String name) {}

    /**
     * @param lanes 0 except for a row store
     * @param fields those that are not their columns' {@linkplain Source#freshField fresh} ones
     */
    public record Place(
            String source,
            SourceKind kind,
            String location,
            int lanes,
            @Omittable int fieldOffset,
            @Omittable List<Named> fields) {
        private static Place of(Table table, Source source) {
            if (source.kind() == SourceKind.LOG) {
                return new Place(source.name(), source.kind(), source.location(), 0, 0, List.of());
            }
            List<Column> columns = table.schema().columns();
            List<Named> fields = IntStream.range(0, columns.size())
                    .filter(i -> !source.mapping()
                            .get(i)
                            .name()
                            .equals(Source.freshField(source.kind(), source.fieldOffset(), columns.get(i))))
                    .mapToObj(source.mapping()::get)
                    .map(field -> new Named(field.column(), field.name()))
                    .toList();
            int lanes = source.kind() == SourceKind.ROWS ? source.lanes().count() : 0;
            return new Place(source.name(), source.kind(), source.location(), lanes, source.fieldOffset(), fields);
        }
    }

    /**
     * @param since the version from which the table had these places, at the latest
     * @param columns the table's, or the newest of them if there are very many
     */
    public record Places(
            CatalogId catalogId,
            long tableId,
            long since,
            List<Place> places,
            @Omittable List<Named> columns) {
        private static Places of(Table table) {
            List<Place> places = table.sources().stream()
                    .filter(source -> !source.showsAttachedTable())
                    .map(source -> Place.of(table, source))
                    .toList();
            List<Named> columns = table.schema().columns().stream()
                    .skip(Math.max(0, table.schema().columns().size() - MOST_COLUMNS))
                    .map(column -> new Named(column.id(), column.name()))
                    .toList();
            return new Places(table.catalogId(), table.id(), sinceOf(table), places, columns);
        }

        private String text() {
            return new String(Json.write(this), UTF_8);
        }
    }

    /** Frees something in one of the table's stores. The note comes first, unless the store is too full for it. */
    public static long around(Table table, Store store, LongSupplier collection) {
        try {
            post(table, store);
        } catch (StoreException perhapsFull) {
            long bytes = collection.getAsLong();
            post(table, store);
            return bytes;
        }
        return collection.getAsLong();
    }

    /** Frees a store that was detached from the table, and leaves a note there. A backup may know no other of the table's stores. */
    public static long vacate(Table table, Retention.Departed source, Store store) {
        if (store instanceof RowStore rows) {
            return rows.vacateLeavingPlaces(
                    source, sinceOf(table), Places.of(table).text());
        }
        // A post would succeed on any disk.
        return store instanceof LogStore log && !boardOf(log).isEmpty()
                ? around(table, log, () -> log.vacate(source))
                : store.vacate(source);
    }

    /** Replaces the table's older note. A table that is still as it was created needs none, since every backup knows its places. */
    private static void post(Table table, Store store) {
        long since = sinceOf(table);
        if (table.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .allMatch(field -> field.since() == since)) {
            return;
        }
        if (store instanceof RowStore rows) {
            rows.notePlaces(since, Places.of(table).text());
        } else if (store instanceof LogStore log) {
            Map<String, Places> posted = onBoard(log, table.catalogId(), table.id());
            if (posted.values().stream().allMatch(older -> older.since() < since)) {
                log.board().post(Board.PLACES_PREFIX + UUID.randomUUID(), Json.write(Places.of(table)));
                remove(log, posted);
            }
        }
    }

    private static long sinceOf(Table table) {
        return Math.max(table.schema().id(), table.restoredAt());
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

    /** For a table that has been dropped. A row store's note goes when it is vacated. */
    public static void remove(LogStore log, CatalogId catalogId, long tableId) {
        remove(log, onBoard(log, catalogId, tableId));
    }

    private static void remove(LogStore log, Map<String, Places> notes) {
        if (!notes.isEmpty()) {
            log.board().remove(notes.keySet());
        }
    }

    private static Map<String, Places> onBoard(LogStore log, CatalogId catalogId, long tableId) {
        Map<String, Places> notes = new HashMap<>();
        boardOf(log).forEach((name, json) -> {
            if (name.startsWith(Board.PLACES_PREFIX)) {
                Note.parse(new String(json, UTF_8), Places.class)
                        .filter(note -> note.catalogId().equals(catalogId) && note.tableId() == tableId)
                        .ifPresent(note -> notes.put(name, note));
            }
        });
        return notes;
    }

    private static Map<String, byte[]> boardOf(LogStore log) {
        try {
            return log.board().read();
        } catch (MissingDataException neverJoinedOrLost) {
            return Map.of();
        }
    }
}
