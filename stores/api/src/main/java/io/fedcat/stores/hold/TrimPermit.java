package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Somebody's word that a board has the hold of every table that reads its log. A board that was lost and begun again looks like that
 * of a new log, so nothing is trimmed without this word, which lies among the holds and is lost with them.
 *
 * <p>It has two halves with one random id: a question, posted before the holds are looked at, and the answer. A board that is replaced
 * in between gets only the answer, which counts for nothing alone.
 */
final class TrimPermit {
    // Workers of format level 11 pass over a takeover that names no table. They would take any other new name for a
    // hold.
    private static final String QUESTION = Holds.TAKEOVER + "question-";
    private static final String ANSWER = Holds.TAKEOVER + "permit-";
    private static final byte[] BLANK =
            Json.write(new Holds.Note(CatalogId.NONE, null, 0, LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY));

    private TrimPermit() {}

    /** @param names of all the notes in one reading of the board */
    static boolean isAmong(Set<String> names) {
        return names.stream()
                .anyMatch(
                        name -> name.startsWith(ANSWER) && names.contains(QUESTION + name.substring(ANSWER.length())));
    }

    /**
     * Gives the board a permit, if {@code isWhole} says so of one reading of it.
     *
     * @return false if it does not, or if the board was replaced before that reading
     */
    static boolean ask(Board board, Predicate<Map<String, byte[]>> isWhole) {
        String id = UUID.randomUUID().toString();
        board.post(QUESTION + id, BLANK);
        Map<String, byte[]> notes = board.read();
        boolean granted = notes.containsKey(QUESTION + id) && isWhole.test(notes);
        if (granted && !isAmong(notes.keySet())) {
            board.post(ANSWER + id, BLANK);
        } else {
            board.remove(List.of(QUESTION + id));
        }
        return granted;
    }
}
