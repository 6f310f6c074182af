package io.fedcat.workers.ingest;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Inbox;
import io.fedcat.workers.load.LoadHistory;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives up an unfinished ingest, at a user's word. The rows that it wrote stay, and it can write no more.
 *
 * @param source where to look for copies too, since a restore may have left nothing else. A table of files alone has none.
 */
public record Forgetting(WorkerContext context, @Nullable String source) {
    /** An id that names nothing is no error, so that the command can be repeated. */
    public void forget(String id) {
        IngestNotes notes = IngestNotes.read(context);
        Optional<HeldNote> held = notes.find(id).map(HeldNote::takeOver);
        Note note = held.map(HeldNote::note).orElse(notes.note(id));
        if (held.isEmpty() && note.tag() != 0 && id.startsWith(Inbox.NOTE_PREFIX)) {
            throw ErrorCode.MALFORMED.exception("expected the id of an ingest's note; found an inbox's, '%s'", id);
        }
        if (held.isEmpty() && note.tag() != 0 && id.equals(LoadHistory.ID)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the id of an ingest's note; found '%s', which lists the files that were loaded. To load them once more, use 'fedcat load --again NAME'",
                    id);
        }
        Table table = new TableClient(context).table();
        String target = held.map(found -> found.says().target().source()).orElse(source);
        for (Source written : table.sources()) {
            if (written.kind() != SourceKind.FILES
                    && (written.name().equals(source) || written.name().equals(target))) {
                Copies copies = new Copies(context, table, written);
                List<Copies.Copy> posted = copies.of(id);
                if (written.kind() == SourceKind.LOG) {
                    Set<UUID> writers = new HashSet<>();
                    posted.forEach(copy -> writers.add(copy.writer()));
                    held.map(found -> found.says().unsettled()).ifPresent(pending -> writers.add(pending.writer()));
                    LogStore store = context.stores().log(table, written);
                    writers.forEach(writer -> store.fence(
                            writer, store.writableLanes(written.lanes().count())));
                }
                copies.remove(posted);
                copies.allFinishedNames().forEach(names -> names.remove(id));
            }
        }
        if (note.tag() != 0) {
            HeldNote.end(note, held.map(HeldNote::beside).orElse(notes.note(id + Footprint.SUFFIX)), false);
        }
    }
}
