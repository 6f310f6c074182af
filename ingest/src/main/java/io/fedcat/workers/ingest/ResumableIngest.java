package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.AttachedRows;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.RunAge;
import io.fedcat.workers.turn.TableClient;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Ingests a whole input so that it can be repeated after any failure, a kill included, without doubling or losing a row.
 *
 * <p>It keeps a note in the catalog, which on success it removes, or leaves as a {@link FinishedIngest} if it has a name. A later run finds the note by its first batch or by its
 * name, takes it over, checks that the input is the same as far as the note goes, and goes on from there. Rows are recognised
 * only by the note and by their batch's id, never by their values. An instance is for one run.
 */
public final class ResumableIngest {
    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private final Options options;
    private final RunAge age;

    private @Nullable BatchWriter writer;
    private @Nullable AttachedRows history;
    private long rowsDone;
    private long rowsFound;
    private @Nullable String warning;
    private boolean resumable;
    private boolean repeat;

    /**
     * @param name of the note. Without one, the note is found by the input's first batch.
     * @param forget the id of a note to give up first
     * @param stored the input, if it can be read twice. All of it is then searched for the rows of unfinished ingests first.
     */
    public record Options(
            @Nullable String name,
            @Nullable String forget,
            @Nullable StoredInput stored) {
        public static final Options NONE = new Options(null, null);

        /** For an input that is no file. */
        public Options(@Nullable String name, @Nullable String forget) {
            this(name, forget, null);
        }
    }

    public ResumableIngest(WorkerContext context, String source, Options options) {
        this(context, source, options, System.nanoTime());
    }

    /** @param startedAtNanos when the run began, by {@link System#nanoTime}. It fails if another run of its input has succeeded since. */
    public ResumableIngest(WorkerContext context, String source, Options options, long startedAtNanos) {
        this.age = new RunAge(context, startedAtNanos);
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
        this.options = options;
        if (catalog.table().source(source).kind() == SourceKind.FILES) {
            throw Ingester.notForFiles(source);
        }
    }

    /**
     * Writes the batches that no earlier run has written, and returns once every later cut shows all of them.
     *
     * @param batches none is empty, and every run must divide its input in the same way
     * @param skipped how many rows of the input come before the first batch
     * @param progress is told {@link #rowsDone} after each batch but the last
     * @param report tells the user that all rows are written, and returns whether that succeeded. If not, the note
     *     stays, because the user will take the run for a failure and repeat it.
     */
    public void run(
            Iterator<? extends List<? extends Map<String, ?>>> batches,
            long skipped,
            LongConsumer progress,
            BooleanSupplier report) {
        Input input = new Input(batches, skipped, () -> catalog.table().schema());
        if (!input.advance()) {
            if (options.forget() != null) {
                new Forgetting(context, source).forget(options.forget());
            }
            // An empty input has no note to keep.
            var unused = report.getAsBoolean();
            return;
        }
        Start start = new Start(context, source, options, input, age);
        IngestNotes notes = start.notesAfterForgetting(options.forget());
        if (repeatsAFinishedOne(input, notes)) {
            var unused = report.getAsBoolean();
            return;
        }
        try (BatchWriter opened = new BatchWriter(context, source, start.takeNote(notes, options.forget()))) {
            writer = opened;
            Overlaps overlaps = start.overlaps();
            resume(input, opened, overlaps);
            while (input.hasMore()) {
                progress.accept(rowsDone);
                input.advance();
                write(input, opened, overlaps);
            }
            if (report.getAsBoolean()) {
                end(opened.held(), FinishedIngest.of(opened.held().says(), input.digests(), notes.lastSalvage()));
            }
        } catch (RuntimeException e) {
            throw explained(e);
        }
    }

    /** How many rows are known to be written, by this run or an earlier one. It is valid after a failure too. */
    public long rowsDone() {
        return rowsDone;
    }

    /** How many of the rows an earlier run had written. */
    public long rowsFound() {
        return rowsFound;
    }

    /** Whether a run of this name and input had succeeded, so that this one wrote nothing. */
    public boolean hadFinished() {
        return repeat;
    }

    /** Whether this run has saved rows, or tried to append some. */
    public boolean changedTable() {
        return writer != null && writer.changedTable();
    }

    /** Whether this run has failed with a note from which the next run will go on. */
    public boolean isResumable() {
        return resumable;
    }

    /** What the user must know although the run has succeeded. */
    public Optional<String> warning() {
        return Optional.ofNullable(warning);
    }

    private boolean repeatsAFinishedOne(Input input, IngestNotes notes) {
        String name = options.name();
        if (name != null) {
            notes.finished(name).ifPresent(earlier -> {
                earlier.requireRepeatedBy(name, input, source, notes, context);
                rowsDone = earlier.finished().rows();
                rowsFound = rowsDone;
                repeat = true;
            });
        }
        return repeat;
    }

    /** Gets to the end of the first batch that the note does not have as done, or of the last one that it has. */
    private void resume(Input input, BatchWriter batches, Overlaps overlaps) {
        IngestNote earlier = batches.held().says();
        Digests done = earlier.done();
        Pending pending = earlier.pending();
        Digests reached = pending == null ? done : pending.digests();
        if (reached != null && !input.advanceTo(reached)) {
            throw Refusals.differs(earlier);
        }
        rowsDone = done == null ? 0 : done.rows();
        rowsFound = rowsDone;
        resumable = true;
        if (pending != null || done == null) {
            write(input, batches, overlaps);
        }
    }

    private void write(Input input, BatchWriter batches, Overlaps overlaps) {
        try {
            overlaps.requireNone(input.batch());
            Table table = catalog.table();
            history = history != null && history.isOf(table) ? history : AttachedRows.of(context.stores(), table);
            input.batch().requireNew(history, table.schema());
        } catch (StoreException refusal) {
            resumable = false;
            if (batches.held().says().wroteNothing()) {
                batches.held().remove();
            }
            throw refusal;
        }
        rowsFound += batches.write(input.batch(), input.digests());
        rowsDone = input.digests().rows();
    }

    /**
     * The run has succeeded, whatever becomes of its note: a job that took it for a failure would repeat it, and find no note
     * if the removal was only late. But a run that has lost its note must fail, or two runs would report one copy of the rows.
     */
    private void end(HeldNote held, FinishedIngest finished) {
        try {
            Table table = catalog.table();
            Copies copies = new Copies(context, table, table.source(source));
            if (options.name() != null) {
                copies.finishedNames().add(held.id(), held.says().beginning().restoredAt());
            }
            copies.remove(copies.of(held.id()));
        } catch (RuntimeException e) {
            warning =
                    "the log may keep a copy of this ingest's note, which would refuse an equal input after a restore. Remove it with --forget %s (%s)"
                            .formatted(Refusals.quoted(held.id()), e.getMessage());
        }
        if (options.name() != null) {
            keep(held, finished);
            return;
        }
        try {
            held.finish();
        } catch (RuntimeException e) {
            if (Note.isLost(e)) {
                throw e;
            }
            warning =
                    "the catalog may keep this ingest's note, and then the next equal input writes nothing. Remove it with --forget %s (%s)"
                            .formatted(Refusals.quoted(held.id()), e.getMessage());
        }
    }

    /** A note that stays unfinished has all rows as done, so a repeat writes nothing then either. */
    private void keep(HeldNote held, FinishedIngest finished) {
        try {
            held.note().set(finished);
            FinishedIngest.forgetOldest(context);
        } catch (RuntimeException e) {
            if (!Note.isLost(e)) {
                warning = "all rows are written, but the catalog may still list this ingest as unfinished (%s)"
                        .formatted(e.getMessage());
            }
        }
    }

    /** A run that has lost its note may meet a fence before it meets the refusal, and must not advise a repeat. */
    private RuntimeException explained(RuntimeException failure) {
        if (!Note.isLost(failure) && !(failure instanceof StoreException && changedTable() && hasLostNote())) {
            return failure;
        }
        resumable = false;
        return ErrorCode.PROGRESS_CHANGED.exception(
                "this ingest has lost its note: another run of the same or a similar input has taken it over, or a collector"
                        + " has settled it, or the table was created again. Repeat the command only if no other run of this"
                        + " input has succeeded, or is still running (%s)",
                failure.getMessage());
    }

    private boolean hasLostNote() {
        try {
            return writer != null
                    && IngestNotes.read(context).note(writer.held().id()).tag()
                            != writer.held().note().tag();
        } catch (RuntimeException cannotTell) {
            return false;
        }
    }
}
