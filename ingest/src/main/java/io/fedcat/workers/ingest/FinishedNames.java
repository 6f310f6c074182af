package io.fedcat.workers.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.hold.Board;
import io.fedcat.workers.turn.Note;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The names of a table's finished ingests, on the board of the store that has their rows. A restore of the catalog loses a {@link FinishedIngest}
 * that is newer than its backup, and not its rows. A change posts its list before it removes those that it has read, so no race loses a name.
 */
record FinishedNames(Table table, Board board) {
    private static final String PREFIX = Board.INGEST_PREFIX + "finished-";

    /**
     * @param restoredAt the catalog's last restore when they finished
     * @param hashes of the names, the oldest first
     */
    record Names(CatalogId catalogId, TableName table, long restoredAt, List<String> hashes) {}

    void add(String name, long restoredAt) {
        Map<String, Names> posted = read();
        String hash = hashOf(name);
        List<String> all = Stream.concat(
                        posted.values().stream()
                                .filter(names -> names.restoredAt() == restoredAt)
                                .flatMap(names -> names.hashes().stream())
                                .filter(other -> !other.equals(hash))
                                .distinct(),
                        Stream.of(hash))
                .toList();
        post(restoredAt, all.subList(Math.max(0, all.size() - FinishedIngest.KEPT), all.size()));
        // Those from before a restore go once none of them can be among the newest.
        posted.values().removeIf(names -> names.restoredAt() != restoredAt && all.size() < FinishedIngest.KEPT);
        if (!posted.isEmpty()) {
            board.remove(posted.keySet());
        }
    }

    boolean hasFromBefore(long restoredAt, String name) {
        return read().values().stream()
                .anyMatch(names ->
                        names.restoredAt() != restoredAt && names.hashes().contains(hashOf(name)));
    }

    void remove(String name) {
        String hash = hashOf(name);
        read().forEach((note, names) -> {
            if (names.hashes().contains(hash)) {
                post(
                        names.restoredAt(),
                        names.hashes().stream()
                                .filter(other -> !other.equals(hash))
                                .toList());
                board.remove(List.of(note));
            }
        });
    }

    private void post(long restoredAt, List<String> hashes) {
        if (!hashes.isEmpty()) {
            board.post(
                    PREFIX + UUID.randomUUID(),
                    Json.write(new Names(table.catalogId(), table.name(), restoredAt, hashes)));
        }
    }

    private Map<String, Names> read() {
        Map<String, Names> own = new HashMap<>();
        Copies.notesOn(board).forEach((note, json) -> {
            if (isOne(note)) {
                Note.parse(new String(json, UTF_8), Names.class)
                        .filter(names -> names.catalogId().equals(table.catalogId())
                                && names.table().equals(table.name()))
                        .ifPresent(names -> own.put(note, names));
            }
        });
        return own;
    }

    static boolean isOne(String note) {
        return note.startsWith(PREFIX);
    }

    private static String hashOf(String name) {
        return HexFormat.of()
                .toHexDigits(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits());
    }
}
