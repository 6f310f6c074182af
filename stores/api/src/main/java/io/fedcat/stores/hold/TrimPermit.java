package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Somebody's word that a board has the hold of every table that reads its log. A board that was lost and begun again looks like that
 * of a new log, so nothing is trimmed without this word, which lies among the holds and is lost with them.
 *
 * <p>It has two halves with one random id: a question, posted before the holds are looked at, and the answer. A board that is replaced
 * in between gets only the answer, which counts for nothing alone. In place of a version, the answer has the board's {@linkplain Board#place place}.
 */
record TrimPermit(Board board) {
    // Workers of format level 11 pass over a takeover that names no table. They would take any other new name for a
    // hold.
    private static final String QUESTION = KeepMarks.TAKEOVER + "question-";
    private static final String ANSWER = KeepMarks.TAKEOVER + "permit-";
    private static final String WITHDRAWN = KeepMarks.TAKEOVER + "withdrawn-";

    /** Whether notes of these names show that the log was being trimmed before there were permits. */
    static boolean isImpliedBy(Set<String> names) {
        return names.stream()
                        .anyMatch(name -> name.startsWith(Notes.HOLD) && !name.startsWith(Notes.HOLD_SINCE_PERMITS))
                && names.stream().noneMatch(name -> name.startsWith(WITHDRAWN));
    }

    /** Whether a note of this name could be part of a permit, or imply one. */
    static boolean mayFollowFrom(String name) {
        return name.startsWith(ANSWER) || isImpliedBy(Set.of(name));
    }

    /** @param notes one reading of the board */
    boolean isAmong(Map<String, byte[]> notes) {
        Collection<Long> places = placesIn(notes).values();
        return board.isPlaceLasting() ? places.contains(0L) || places.contains(board.place()) : !places.isEmpty();
    }

    boolean wasGivenInThisPlace(Map<String, byte[]> notes) {
        return placesIn(notes).containsValue(board.place());
    }

    /** Gives a board without a permit one, if {@code isWhole} says so of its notes' names. A permit that names no place gets one. */
    void grantIf(Predicate<Set<String>> isWhole) {
        Map<String, byte[]> notes = board.read();
        Map<String, Long> places = placesIn(notes);
        if (places.isEmpty() && isWhole.test(notes.keySet())) {
            ask(again -> isWhole.test(again.keySet()));
        } else if (places.containsValue(0L) && board.place() != 0) {
            ask(again -> placesIn(again).containsValue(0L));
        }
    }

    /**
     * Gives the board a permit, if {@code isWhole} says so of one reading of it.
     *
     * @return false if it does not, or if the board was replaced before that reading
     */
    boolean ask(Predicate<Map<String, byte[]>> isWhole) {
        String id = UUID.randomUUID().toString();
        board.post(QUESTION + id, naming(0));
        long place = board.place();
        Map<String, byte[]> notes = board.read();
        boolean granted = notes.containsKey(QUESTION + id) && isWhole.test(notes);
        Map<String, Long> earlier = granted ? placesIn(notes) : Map.of();
        List<String> ended = new ArrayList<>();
        if (granted && !earlier.containsValue(place)) {
            board.post(ANSWER + id, naming(place));
        } else {
            ended.add(QUESTION + id);
        }
        earlier.forEach((other, itsPlace) -> {
            if (itsPlace != place) {
                ended.addAll(List.of(ANSWER + other, QUESTION + other));
            }
        });
        new Notes(board).remove(ended);
        return granted;
    }

    /** For a board that turns out to be older than it was. */
    void withdraw() {
        if (isImpliedBy(board.read().keySet())) {
            board.post(WITHDRAWN + UUID.randomUUID(), naming(0));
        }
        placesIn(board.read()).keySet().forEach(id -> board.remove(List.of(ANSWER + id, QUESTION + id)));
    }

    /** By the id of each whole permit. */
    private static Map<String, Long> placesIn(Map<String, byte[]> notes) {
        Map<String, Long> places = new TreeMap<>();
        Notes.among(notes, name -> name.startsWith(ANSWER), any -> true)
                .forEach((name, answer) -> places.put(name.substring(ANSWER.length()), answer.version()));
        places.keySet().removeIf(id -> !notes.containsKey(QUESTION + id));
        return places;
    }

    private static byte[] naming(long place) {
        return Json.write(new Note(CatalogId.NONE, null, place, LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY));
    }
}
