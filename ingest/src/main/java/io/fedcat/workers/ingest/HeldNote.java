package io.fedcat.workers.ingest;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ingest's note, with what it said when it was last read or set. Setting it fails if anybody else has set it since.
 *
 * @param beside the note for its footprint, which changes in the same commits
 * @param footprint absent if it has a name, has written nothing, or was begun by an earlier release
 */
record HeldNote(
        Note note, IngestNote says, Note beside, @Nullable Footprint footprint) {
    /** @param after the note once these changes are saved */
    record Step(List<Change> changes, HeldNote after) {}

    static HeldNote in(ProgressList list, Note note, IngestNote says) {
        String id = note.id() + Footprint.SUFFIX;
        return new HeldNote(
                note,
                says,
                Note.in(list, id, note.context()),
                list.find(id)
                        .filter(any -> !says.wroteNothing())
                        .flatMap(entry -> Note.parse(entry.note(), Footprint.class))
                        .orElse(null));
    }

    String id() {
        return note.id();
    }

    /** Whether its footprint has all its rows, but for those of an unsettled batch. */
    boolean hasWholeFootprint() {
        return footprint != null && footprint.tag() == note.tag();
    }

    HeldNote set(IngestNote next) {
        return set(next, List.of());
    }

    HeldNote set(IngestNote next, List<LaneRange> written) {
        Step step = step(next, written);
        new TableClient(note.context()).save(step.changes());
        return step.after();
    }

    /** Gives it a new tag, so that the run that held it can record nothing more. */
    HeldNote takeOver() {
        return set(says);
    }

    /** @param written the origins of the rows that it has gained */
    Step step(IngestNote next, List<LaneRange> written) {
        SetProgress change = note.change(next);
        boolean begins =
                says.wroteNothing() && !next.wroteNothing() && !says.beginning().named();
        Footprint before = begins ? Footprint.EMPTY : footprint;
        Footprint grown = before == null
                ? null
                : new Footprint(begins || hasWholeFootprint() ? change.tag() : 0, before.ranges()).plus(written);
        if (grown == null) {
            return new Step(List.of(change), new HeldNote(note.after(change), next, beside, null));
        }
        Footprint kept = grown.fits() ? grown : Footprint.EMPTY;
        SetProgress second = beside.change(kept);
        return new Step(List.of(change, second), new HeldNote(note.after(change), next, beside.after(second), kept));
    }

    void remove() {
        end(note, beside, false);
    }

    /** Removes it, and has the catalog remember that the ingest has succeeded. */
    void finish() {
        end(note, beside, true);
    }

    static void end(Note note, Note beside, boolean finished) {
        new TableClient(note.context())
                .save(
                        beside.tag() == 0
                                ? List.of(note.removal(finished))
                                : List.of(note.removal(finished), beside.removal(false)));
    }
}
