package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A board's {@link Note}s. How a name begins says what its note is. */
record Notes(Board board) {
    static final String HOLD = "hold-";

    /** Begins the name of a hold whose writer knows of permits. */
    static final String HOLD_SINCE_PERMITS = HOLD + "v2-";

    Set<String> names() {
        return board.read().keySet();
    }

    /** The old notes were read before the new one is posted, so two collectors cannot take down each other's. */
    void replace(Map<String, Note> old, Note next) {
        if (!old.values().stream().map(Note::start).toList().equals(List.of(next.start()))) {
            post(next);
            board.remove(old.keySet());
        }
    }

    void post(Note note) {
        post(note.isFloor() ? Floors.FLOOR : HOLD_SINCE_PERMITS, note);
    }

    void remove(Collection<String> names) {
        if (!names.isEmpty()) {
            board.remove(names);
        }
    }

    void post(String prefix, Note note) {
        board.post(prefix + UUID.randomUUID(), Json.write(note));
    }

    static boolean isHoldOrFloor(String name) {
        return Stream.of(
                        Board.INGEST_PREFIX,
                        Board.MAPPING_PREFIX,
                        Board.PLACES_PREFIX,
                        KeepMarks.KEEP_MARK,
                        KeepMarks.TAKEOVER,
                        CopyProofs.COPIED,
                        RollCall.AWAITED)
                .noneMatch(name::startsWith);
    }

    Map<String, Note> read(Predicate<Note> wanted) {
        return read(Notes::isHoldOrFloor, wanted);
    }

    Map<String, Note> read(Predicate<String> named, Predicate<Note> wanted) {
        return among(board.read(), named, wanted);
    }

    static Map<String, Note> among(Map<String, byte[]> all, Predicate<String> named, Predicate<Note> wanted) {
        Map<String, Note> notes = new HashMap<>();
        all.forEach((name, json) -> {
            if (named.test(name)) {
                notes.put(name, Json.read(json, Note.class));
            }
        });
        notes.values().removeIf(wanted.negate());
        return notes;
    }
}
