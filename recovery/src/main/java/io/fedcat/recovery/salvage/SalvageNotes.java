package io.fedcat.recovery.salvage;

import io.fedcat.engines.splits.SalvageNote;
import io.fedcat.model.change.Change;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a salvage's commit tells those who have relied on the table's rows. */
final class SalvageNotes {
    private SalvageNotes() {}

    /** @param what has been salvaged, for people */
    static List<Change> of(WorkerContext context, String what) {
        List<Change> notes = new ArrayList<>(IngestNotes.doubting(context, what + " has been salvaged since"));
        notes.add(Note.in(new TableClient(context).progress(), SalvageNote.ID, context)
                .change(Map.of("salvaged", what)));
        return notes;
    }
}
