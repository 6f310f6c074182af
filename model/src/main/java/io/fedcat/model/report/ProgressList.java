package io.fedcat.model.report;

import java.util.List;
import java.util.Optional;

/**
 * A table's notes of progress, in the order of their ids.
 *
 * @param restoredAt the version at which the catalog began after its last restore, or 0 if it has had none
 */
public record ProgressList(long tableId, long restoredAt, List<Entry> notes) {
    /** The id of the note that every salvage sets. */
    public static final String LAST_SALVAGE = "salvage:last";

    public ProgressList {
        notes = List.copyOf(notes);
    }

    /** @param ageMs how long ago it was last set, by the catalog clock */
    public record Entry(String id, long tag, long ageMs, String note) {}

    public Optional<Entry> find(String id) {
        return notes.stream().filter(entry -> entry.id().equals(id)).findFirst();
    }
}
