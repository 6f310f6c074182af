package io.fedcat.workers.ingest;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.progress.Note;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The copies that unfinished ingests keep on their store's board. A restore of the catalog loses the notes that are newer than its
 * backup, while a log keeps their rows, and an export brings a row store's back. A table that is dropped loses all its notes too.
 */
record Copies(Stores stores, Table table, Source source) {
    /** The table goes by its name, since one that is created again has another id, and may show the same records. */
    record Copy(CatalogId catalogId, TableName table, long tableId, UUID writer, Beginning beginning) {
        String name() {
            return Board.INGEST_PREFIX + writer;
        }
    }

    void post(UUID writer, Beginning beginning) {
        Copy copy = new Copy(table.catalogId(), table.name(), table.id(), writer, beginning);
        board().post(copy.name(), Json.write(copy));
    }

    /** Those of this table. */
    List<Copy> read() {

        Map<String, byte[]> notes;
        try {
            notes = board().read();
        } catch (MissingDataException neverJoined) {
            // A log that has lost its board is refused before any append, with advice.
            return List.of();
        }
        return notes.entrySet().stream()
                .filter(posted -> posted.getKey().startsWith(Board.INGEST_PREFIX))
                .flatMap(posted ->
                        Note.parse(new String(posted.getValue(), StandardCharsets.UTF_8), Copy.class).stream())
                .filter(copy -> copy.catalogId().equals(table.catalogId())
                        && copy.table().equals(table.name()))
                // Only a log shows its rows to another table.
                .filter(copy -> source.kind() == SourceKind.LOG || copy.tableId() == table.id())
                .toList();
    }

    List<Copy> of(String noteId) {
        return read().stream()
                .filter(copy -> copy.beginning().id().equals(noteId))
                .toList();
    }

    void remove(List<Copy> copies) {
        if (!copies.isEmpty()) {
            board().remove(copies.stream().map(Copy::name).toList());
        }
    }

    private Board board() {
        return source.kind() == SourceKind.LOG
                ? stores.log(table, source).board()
                : stores.rows(table, source).noticeBoard();
    }
}
