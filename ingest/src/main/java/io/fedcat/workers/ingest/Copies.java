package io.fedcat.workers.ingest;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.Store;
import io.fedcat.stores.Stores;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copies that unfinished ingests keep on their store's board. A restore of the catalog loses the notes that are newer than its
 * backup, while a log keeps their rows, and an export brings a row store's back. A table that is dropped loses all its notes too.
 */
record Copies(WorkerContext context, Table table, Source source) {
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

    /** Those of this table, and of the earlier ones of its name whose rows it may have. */
    List<Copy> read() {
        // Only a log shows its rows to another table.
        Stream<Copy> own =
                copiesOn(board()).filter(copy -> source.kind() == SourceKind.LOG || copy.tableId() == table.id());
        return Stream.concat(own, source.kind() == SourceKind.LOG ? Stream.empty() : ofLostNamesakes())
                .toList();
    }

    /** Where this table's ingests leave their names. */
    FinishedNames finishedNames() {
        return new FinishedNames(table, board());
    }

    /** With those of the earlier tables of its name whose rows it may have. */
    Stream<FinishedNames> allFinishedNames() {
        Stream<Long> lost = source.kind() == SourceKind.LOG ? Stream.empty() : lostNamesakes(restoredAt());
        return Stream.concat(Stream.of(table.id()), lost).map(id -> new FinishedNames(table, boardOf(id)));
    }

    private Stream<Copy> ofLostNamesakes() {
        long restoredAt = restoredAt();
        return lostNamesakes(restoredAt)
                .flatMap(id -> copiesOn(boardOf(id)).filter(copy -> copy.tableId() == id))
                .filter(copy -> copy.beginning().restoredAt() != restoredAt);
    }

    /** A table that a restore has lost had a row store of its own here, whose rows an export brings into this one. */
    private Stream<Long> lostNamesakes(long restoredAt) {
        return Stream.of(table)
                .filter(any -> restoredAt > 0)
                .flatMap(present -> context.stores().namePlatesAround(present).values().stream())
                .map(NamePlates.Plate::tableId)
                .distinct()
                .filter(id -> id != table.id() && id < restoredAt);
    }

    private long restoredAt() {
        return Blocking.await(context.client().catalogTag()).restoredAt();
    }

    static Map<String, byte[]> notesOn(Board board) {
        try {
            return board.read();
        } catch (MissingDataException neverJoined) {
            // A log that has lost its board is refused before any append, with advice.
            return Map.of();
        }
    }

    private Stream<Copy> copiesOn(Board board) {
        return notesOn(board).entrySet().stream()
                .filter(posted ->
                        posted.getKey().startsWith(Board.INGEST_PREFIX) && !FinishedNames.isOne(posted.getKey()))
                .flatMap(posted ->
                        Note.parse(new String(posted.getValue(), StandardCharsets.UTF_8), Copy.class).stream())
                .filter(copy -> copy.catalogId().equals(table.catalogId())
                        && copy.table().equals(table.name()));
    }

    List<Copy> of(String noteId) {
        return read().stream()
                .filter(copy -> copy.beginning().id().equals(noteId))
                .toList();
    }

    void remove(List<Copy> copies) {
        copies.stream()
                .collect(Collectors.groupingBy(Copy::tableId, Collectors.mapping(Copy::name, Collectors.toList())))
                .forEach((tableId, names) -> boardOf(tableId).remove(names));
    }

    private Board board() {
        return boardOf(table.id());
    }

    private Board boardOf(long tableId) {
        Stores stores = context.stores();
        if (source.kind() == SourceKind.LOG) {
            return stores.log(table, source).board();
        }
        Store rows = tableId == table.id()
                ? stores.rows(table, source)
                : stores.open(
                        table.catalogId(),
                        table.name(),
                        new Retention.Departed(0, 0, tableId, source.name(), source.kind(), source.location()));
        return rows.noticeBoard();
    }
}
