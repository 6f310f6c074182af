package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.retention.Retention;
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

    /** Takes its place once the hold has ended. It goes on with the place at which that log believes the table to be. */
    private static final String SETTLED = Board.PLACES_PREFIX + "settled-";

    /** It must come before the relocation is saved. */
    public void postOn(Board ofTheCopy) {
        ofTheCopy.post(PREFIX + UUID.randomUUID(), Json.write(this));
    }

    /** Notes that the former location has been told of the table's {@linkplain Retention.Sharer#placeOf place}. */
    public void settleOn(Board ofTheCopy, String place) {
        ofTheCopy.post(SETTLED + place + "-" + UUID.randomUUID(), Json.write(this));
    }

    /** By their names, those that have yet to be told that the table is at this place. */
    public static Map<String, FormerLocation> on(Board board, CatalogId catalogId, TableName table, String place) {
        Map<String, FormerLocation> notes = new TreeMap<>();
        board.read().forEach((name, json) -> {
            if (name.startsWith(PREFIX) || (name.startsWith(SETTLED) && !name.startsWith(SETTLED + place))) {
                notes.put(name, Json.read(json, FormerLocation.class));
            }
        });
        notes.values().removeIf(note -> !note.catalogId.equals(catalogId) || !note.table.equals(table));
        return notes;
    }
}
