package io.fedcat.recovery;

import io.fedcat.data.row.Origin;
import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.hold.Board;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The rows that a table had lost, and that discards have given up. Their copies outlive a discard, for good in a log that is not trimmed,
 * and the table may have them again under other origins. Any store may be the next to lose data, so each has all the notes.
 */
final class DiscardedRows {
    /** Every kind of board takes a note of this size. */
    private static final int BYTES_OF_A_PART = 16 << 10;

    /**
     * @param history in which the origins named these rows. See {@link Histories}.
     * @param logs their identities, by their names
     * @param origins a {@link DeadSet}, in Base64
     */
    record Note(long history, Map<String, String> logs, String origins) {}

    private final List<Board> boards;
    private final String prefix;
    private final long restoredAt;
    private final IssuedOrigins issued;
    private final Histories histories;
    private final Map<Note, DeadSet> earlier = new HashMap<>();

    /** Their identities, by their names. One that was detached may be attached again. */
    private final Map<String, String> logs = new TreeMap<>();

    /** By history. */
    private final Map<Long, DeadSet.Builder> added = new TreeMap<>();

    DiscardedRows(Stores stores, Table table, List<FormerSource> formers, Histories histories) throws IOException {
        this.boards = withBoards(table)
                .map(source -> stores.open(table, source).noticeBoard())
                .toList();
        this.prefix = prefixOf(table);
        this.restoredAt = table.restoredAt();
        this.issued = IssuedOrigins.by(table);
        this.histories = histories;
        formers.forEach(
                former -> Optional.ofNullable(former.identity()).ifPresent(log -> logs.put(former.name(), log)));
        logs.putAll(issued.logs());
        for (Board board : boards) {
            for (Note note : notesOn(board)) {
                earlier.put(note, DeadSet.decode(Base64.getDecoder().decode(note.origins())));
            }
        }
    }

    static String prefixOf(Table table) {
        return Board.PLACES_PREFIX + "discarded-" + table.catalogId() + "-" + table.id() + "-";
    }

    static Stream<Source> withBoards(Table table) {
        return table.sources().stream()
                .filter(source ->
                        source.kind() == SourceKind.LOG ? !source.isUnwritten() : !source.showsAttachedTable());
    }

    /** Whether an earlier discard has given up this copy's row. */
    boolean contains(RowCopy copy) {
        Origin origin = copy.origin();
        String log = issued.logs().get(origin.source());
        return earlier.entrySet().stream()
                .filter(note -> note.getValue().contains(origin))
                .map(Map.Entry::getKey)
                .filter(note -> log == null || log.equals(note.logs().get(origin.source())))
                .anyMatch(note -> histories.share(origin, note.history(), copy.restoredAt()) == Histories.Answer.YES);
    }

    /** Whether the table has had this copy's row itself. To discard such a copy is not yet to give the row up. */
    boolean tableHad(RowCopy copy) {
        return issued.showed(copy.origin())
                && histories.share(copy.origin(), restoredAt, copy.restoredAt()) != Histories.Answer.NO;
    }

    /** Takes a copy at whose origin the table has no row. If the table has yet to give that origin out, it will name another one. */
    void add(RowCopy copy) {
        if (issued.has(copy.origin()).orElse(true) && !contains(copy)) {
            added.computeIfAbsent(copy.restoredAt(), none -> new DeadSet.Builder())
                    .add(copy.origin());
        }
    }

    /** Gives up those that were added. */
    void post() {
        added.forEach((history, origins) -> {
            byte[] json = Json.write(new Note(
                    history,
                    logs,
                    Base64.getEncoder().encodeToString(origins.build().encode())));
            String name = prefix + UUID.randomUUID() + checksumOf(json);
            for (int from = 0; from < json.length; from += BYTES_OF_A_PART) {
                byte[] part = Arrays.copyOfRange(json, from, Math.min(json.length, from + BYTES_OF_A_PART));
                for (Board board : boards) {
                    board.post(name + "-" + HexFormat.of().toHexDigits(from), part);
                }
            }
        });
    }

    /** A discard that was killed before its note was whole has given up nothing. */
    private List<Note> notesOn(Board board) {
        Map<String, ByteArrayOutputStream> notes = new HashMap<>();
        new TreeMap<>(board.read()).forEach((name, part) -> {
            if (name.startsWith(prefix)) {
                notes.computeIfAbsent(name.substring(0, name.lastIndexOf('-')), first -> new ByteArrayOutputStream())
                        .writeBytes(part);
            }
        });
        return notes.entrySet().stream()
                .filter(note ->
                        note.getKey().endsWith(checksumOf(note.getValue().toByteArray())))
                .map(note -> Json.readReply(note.getValue().toByteArray(), Note.class))
                .toList();
    }

    private static String checksumOf(byte[] json) {
        return "-" + HexFormat.of().formatHex(Sha256.of(json), 0, 8);
    }
}
