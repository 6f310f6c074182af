package io.fedcat.workers.ingest;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The notes of a table's unfinished ingests, as they were at one moment. */
public final class IngestNotes {
    /** A batch that has been pending for less is probably still being written, and a fence would fail its run. */
    public static final Duration LIFE_OF_A_BATCH = Duration.ofMinutes(2);

    private final WorkerContext context;
    private final ProgressList list;
    private final List<HeldNote> notes;

    private IngestNotes(WorkerContext context, ProgressList list) {
        this.context = context;
        this.list = list;
        this.notes = list.notes().stream()
                .filter(entry -> !FinishedIngest.isIn(entry))
                .sorted(Comparator.comparingLong(ProgressList.Entry::ageMs).reversed())
                .flatMap(entry -> Note.parse(entry.note(), IngestNote.class).stream()
                        .map(says ->
                                HeldNote.in(list, new Note(context, list.tableId(), entry.id(), entry.tag()), says)))
                .toList();
    }

    /** It is refused while the table is in quarantine. */
    public static IngestNotes read(WorkerContext context) {
        return new IngestNotes(context, new TableClient(context).progress());
    }

    /**
     * The changes that keep every unfinished ingest from going on, for a commit that may add or drop some of their rows.
     *
     * @param why finishes the sentence "it may have written these rows, but ..."
     */
    public static List<SetProgress> doubting(WorkerContext context, String why) {
        return read(context).notes.stream()
                .filter(held -> !held.says().wroteNothing())
                .map(held -> held.note().change(held.says().withDoubt(why)))
                .toList();
    }

    /**
     * Settles the pending batches whose records a trim would take, since nobody could look for them afterwards.
     *
     * @param start what the log is about to be trimmed to
     * @param life how long a batch's own run is given to finish it
     * @return whether the trim may go ahead in this round
     */
    public boolean settleBeforeTrim(Table table, Source log, LaneVector start, Duration life) {
        boolean mayTrim = true;
        for (HeldNote held : notes) {
            Pending pending = held.says().unsettled();
            if (pending == null
                    || !held.says().target().source().equals(log.name())
                    || pending.from().entrySet().stream()
                            .noneMatch(from -> isPassed(from.getKey(), from.getValue(), start))
                    || reasonForDoubt(held.says(), table, log.name()).isPresent()) {
                continue;
            }
            mayTrim &= list.find(held.id()).orElseThrow().ageMs() >= life.toMillis() && trySettling(held);
        }
        return mayTrim;
    }

    /** A note that has just been set to say that nothing is written. */
    HeldNote begun(Note note, IngestNote says) {
        return HeldNote.in(list, note, says);
    }

    /** The oldest comes first. Notes of other kinds are left out. */
    List<HeldNote> all() {
        return notes;
    }

    Optional<HeldNote> find(String id) {
        return notes.stream().filter(held -> held.id().equals(id)).findFirst();
    }

    /** The note of any kind that has this id, or that would have it. */
    Note note(String id) {
        return Note.in(list, id, context);
    }

    Optional<FinishedIngest> finished(String name) {
        return list.find(name)
                .filter(FinishedIngest::isIn)
                .flatMap(entry -> Note.parse(entry.note(), FinishedIngest.class));
    }

    /** It changes with every salvage. */
    long lastSalvage() {
        return note(ProgressList.LAST_SALVAGE).tag();
    }

    long restoredAt() {
        return list.restoredAt();
    }

    /** Says why a run that writes to this source cannot rely on a note. It is empty if the run can. */
    Optional<String> reasonForDoubt(IngestNote note, Table table, String source) {
        if (note.beginning().restoredAt() != list.restoredAt()) {
            return Optional.of(Refusals.RESTORED);
        }
        if (note.whyInDoubt() != null || note.wroteNothing()) {
            return Optional.ofNullable(note.whyInDoubt());
        }
        return note.target().changeIn(table, table.source(source), context.stores());
    }

    /** Finds out for good which lanes have the pending batch, and records that. If the log cannot tell, it records the doubt. */
    HeldNote settle(HeldNote held) {
        IngestNote says = held.says();
        Pending pending = says.unsettled();
        if (pending == null) {
            return held;
        }
        TableLog log = new TableLog(context, says.target().source());
        log.fenceAndPublish(pending.writer(), pending.laneCount());
        try {
            List<LaneRange> found = log.rangesOf(pending.batch(), pending.from());
            return held.set(
                    says.settled(pending, found.stream().map(LaneRange::lane).toList()), found);
        } catch (MissingDataException gone) {
            return held.set(says.withDoubt("'%s' no longer has the records that would tell"
                    .formatted(says.target().source())));
        }
    }

    /** Only a run that is alive holds the trim back. A disk must not fill up because an abandoned batch cannot be settled. */
    private boolean trySettling(HeldNote held) {
        try {
            settle(held);
            return true;
        } catch (RuntimeException e) {
            if (Note.isLost(e)) {
                return false;
            }
            context.reportFailure(e);
            return true;
        }
    }

    private static boolean isPassed(int lane, long from, LaneVector start) {
        return lane >= 0 && lane < start.size() && from < start.get(lane);
    }
}
