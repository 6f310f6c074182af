package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What the note of a named ingest says once it has succeeded. A job that never learnt of the success repeats it, and that must write nothing.
 * An earlier release takes it for no ingest's note, and so refuses its name.
 *
 * @param finished all of the input
 * @param forgot as {@link Beginning#forgot}
 * @param lastSalvage the tag of the note that every salvage sets, or 0
 */
record FinishedIngest(Digests finished, IngestTarget target, boolean forgot, long lastSalvage) {
    static final int KEPT = 500;
    private static final String START = "{\"finished\":";

    static FinishedIngest of(IngestNote note, Digests input, long lastSalvage) {
        return new FinishedIngest(input, note.target(), note.beginning().forgot(), lastSalvage);
    }

    /** It spares the readers of other notes hundreds of failures to parse. */
    static boolean isIn(ProgressList.Entry entry) {
        return entry.note().startsWith(START);
    }

    /** Removes all but the newest. If another run is at it too, a later one removes what is left. */
    static void forgetOldest(WorkerContext context) {
        TableClient catalog = new TableClient(context);
        ProgressList list = catalog.progress();
        List<ProgressList.Entry> oldest = list.notes().stream()
                .filter(FinishedIngest::isIn)
                .sorted(Comparator.comparingLong(ProgressList.Entry::ageMs))
                .skip(KEPT)
                .toList();
        oldest.forEach(entry -> Note.in(list, entry.id(), context).remove());
    }

    /**
     * Reads the input to its end.
     *
     * @throws StoreException unless the table got exactly these rows, and has given up none since
     */
    void requireRepeatedBy(String name, Input input, String source, IngestNotes notes, WorkerContext context) {
        if (!input.advanceTo(finished) || input.hasMore()) {
            throw new StoreException(
                    ("the ingest %s has finished with %d rows, and this input differs from those. Nothing was written."
                                    + " Give this input a name of its own with --id NAME")
                            .formatted(Refusals.quoted(name), finished.rows()));
        }
        Table table = new TableClient(context).table();
        Optional<String> doubt = notes.lastSalvage() == lastSalvage
                ? target.changeIn(table, table.source(source), context.stores())
                : Optional.of("the table has been salvaged since");
        if (doubt.isPresent()) {
            throw new StoreException(("the ingest %s has finished with this input, but %s. Nothing was written."
                            + " Query the table for its rows, and ingest those that it lacks under a new --id")
                    .formatted(Refusals.quoted(name), doubt.get()));
        }
    }
}
