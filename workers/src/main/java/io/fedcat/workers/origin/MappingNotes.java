package io.fedcat.workers.origin;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.progress.Note;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The names and mappings under which movers have read a log that was attached or remapped after its table was created. They are on the log's board,
 * where they outlive the catalog. A backup may have the log under another name and mapping, and its salvage could otherwise not tell
 * which record a row was made of.
 */
public record MappingNotes(LogStore log, CatalogId catalogId, long tableId) {
    /** @param fields without those of columns that were added later than the source, which no backup that lacks the source has */
    public record Mapping(CatalogId catalogId, long tableId, String source, List<Field> fields) {}

    /** Posts the note of a source, unless it needs none or has it already. */
    public static void post(Stores stores, Table table, Source source) {
        List<Field> fields = source.mapping().stream().filter(Field::exposed).toList();
        boolean isAsCreated = fields.stream().anyMatch(field -> field.since() <= table.id())
                && fields.stream()
                        .map(Field::choice)
                        .noneMatch(choice -> choice.exposed() && choice.since() > table.id());
        if (source.kind() != SourceKind.LOG || isAsCreated) {
            return;
        }
        LogStore log = stores.log(table, source);
        Mapping mapping = new Mapping(table.catalogId(), table.id(), source.name(), fields);
        if (!new MappingNotes(log, table.catalogId(), table.id()).read().contains(mapping)) {
            // A post would succeed on any disk.
            log.check(source.lanes());
            log.board().post(Board.MAPPING_PREFIX + UUID.randomUUID(), Json.write(mapping));
        }
    }

    public List<Mapping> read() {
        return List.copyOf(byName().values());
    }

    /** For a table that has been dropped. */
    public void remove() {
        Map<String, Mapping> notes = byName();
        if (!notes.isEmpty()) {
            log.board().remove(notes.keySet());
        }
    }

    private Map<String, Mapping> byName() {
        Map<String, byte[]> posted;
        try {
            posted = log.board().read();
        } catch (MissingDataException neverJoinedOrLost) {
            return Map.of();
        }
        Map<String, Mapping> notes = new HashMap<>();
        posted.forEach((name, json) -> {
            if (name.startsWith(Board.MAPPING_PREFIX)) {
                Note.parse(new String(json, StandardCharsets.UTF_8), Mapping.class)
                        .filter(note -> note.catalogId().equals(catalogId) && note.tableId() == tableId)
                        .ifPresent(note -> notes.put(name, note));
            }
        });
        return notes;
    }
}
