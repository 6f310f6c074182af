package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.TableName;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A note on a copy of a log, of where a table read it before. It leads that table's collector to the hold which it left there.
 *
 * @param schemaId the last under which the table is meant to have that location
 */
public record FormerLocation(CatalogId catalogId, TableName table, long schemaId, String location) {
    private static final String PREFIX = Board.PLACES_PREFIX + "former-";

    /** It must come before the relocation is saved. */
    public void postOn(Board ofTheCopy) {
        ofTheCopy.post(PREFIX + UUID.randomUUID(), Json.write(this));
    }

    /** By their names. */
    public static Map<String, FormerLocation> on(Board board, CatalogId catalogId, TableName table) {
        Map<String, FormerLocation> notes = new TreeMap<>();
        board.read().forEach((name, json) -> {
            if (name.startsWith(PREFIX)) {
                notes.put(name, Json.read(json, FormerLocation.class));
            }
        });
        notes.values().removeIf(note -> !note.catalogId.equals(catalogId) || !note.table.equals(table));
        return notes;
    }
}
