package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.Map;
import java.util.UUID;

/**
 * What {@link Holds#take} posts for a log that has no notes yet, so that many logs can be joined in one request. The entry must be
 * durable before the hold is posted.
 */
public record FirstHold(CatalogId catalogId, TableName table, long schemaId) {
    public Map.Entry<String, byte[]> entry() {
        return Map.entry(Roster.ENTRY + UUID.randomUUID(), Json.write(new Roster.Entry(catalogId, table, schemaId)));
    }

    public Map.Entry<String, byte[]> hold() {
        return Map.entry(
                Notes.HOLD_SINCE_PERMITS + UUID.randomUUID(),
                Json.write(Note.of(catalogId, table, schemaId, LaneVector.EMPTY)));
    }

    /** Whether these boards have both, or later ones of the table's. */
    public boolean isAmong(Map<String, byte[]> holds, Map<String, byte[]> roster) {
        return hasHold(holds, schemaId)
                && roster.entrySet().stream()
                        .filter(note -> note.getKey().startsWith(Roster.ENTRY))
                        .map(note -> Json.read(note.getValue(), Roster.Entry.class))
                        .anyMatch(entry -> entry.isOf(catalogId, table));
    }

    /** Whether a table of this name has a hold among these, however old. */
    public boolean hasForerunnerAmong(Map<String, byte[]> holds) {
        return hasHold(holds, 0);
    }

    private boolean hasHold(Map<String, byte[]> holds, long since) {
        return !Notes.among(
                        holds,
                        name -> name.startsWith(Notes.HOLD),
                        note -> note.isOf(catalogId, table) && note.version() >= since)
                .isEmpty();
    }
}
