package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.SpacedRow;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.RunAge;
import io.fedcat.workers.turn.TableClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out whether an ingest is a repeat, and gives it a note that no other run can set any more. */
final class Start {
    private static final String ID_PREFIX = "ingest-";
    private static final int ID_DIGITS = 32;
    private static final int MOST_NOTES = 1000;
    private static final Duration WATCH_EVERY = Duration.ofMillis(250);

    private final WorkerContext context;
    private final String source;
    private final @Nullable String name;
    private final @Nullable StoredInput stored;
    private final Input input;
    private final RunAge age;
    private final Table table;
    private final Samples.Comparison comparison;
    private final Copies copies;
    private final List<Overlaps.Earlier> others = new ArrayList<>();

    /** @param input with its first batch read */
    Start(WorkerContext context, String source, ResumableIngest.Options options, Input input, RunAge age) {
        this.age = age;
        this.context = context;
        this.source = source;
        this.name = options.name();
        this.stored = options.stored();
        this.input = input;
        this.table = new TableClient(context).table();
        this.comparison = new Samples.Comparison(input.batch(), table.schema());
        this.copies = new Copies(context, table, table.source(source));
    }

    /** Returns the notes that are left. */
    IngestNotes notesAfterForgetting(@Nullable String forget) {
        IngestNotes notes = IngestNotes.read(context);
        // Otherwise the same command, run again, would forget how far it had come itself.
        if (forget != null && !isOfThisCommand(forget, notes)) {
            new Forgetting(context, source).forget(forget);
            return IngestNotes.read(context);
        }
        return notes;
    }

    /**
     * Returns the note of an earlier run of this input, settled, or else a new one.
     *
     * @param forget the note that was forgotten first
     */
    HeldNote takeNote(IngestNotes notes, @Nullable String forget) {
        if (name != null && isLostInARestore(name, notes)) {
            showAllRowsOf(name, source, null);
            throw Refusals.finishedBeforeARestore(name);
        }
        Optional<HeldNote> earlier = notes.all().stream()
                .filter(held -> isSame(held.says().beginning()))
                .findFirst();
        HeldNote same = earlier.isEmpty() ? null : takeOver(earlier.get(), notes);
        if (same != null && !same.says().wroteNothing()) {
            seekOthers(notes, copies.read());
            return same;
        }

        // From here on the run always has a note, which its replacement would take over.
        List<Copies.Copy> posted = copies.read();
        HeldNote own = begin(
                same == null ? notes : IngestNotes.read(context),
                posted,
                same == null ? freeNote(notes) : same.note(),
                forget);

        for (HeldNote similar : abandoned(notes, held -> !isSame(held) && isSimilar(held, notes))) {
            try {
                if (mayWaitForItsPipe(similar.says())) {
                    throw Refusals.mayStillRun(
                            refusalFor(requireReliable(similar, notes).says()));
                }
                HeldNote settled = takeOver(similar, notes);
                if (!settled.says().wroteNothing()) {
                    throw refusalFor(settled.says());
                }
                remove(settled);
            } catch (StoreException refusal) {
                own.remove();
                throw refusal;
            }
        }
        seekOthers(notes, posted);
        return own;
    }

    /** Such a run shows no sign of life, yet may be another job's. Taking its note would end it. */
    private static boolean mayWaitForItsPipe(IngestNote other) {
        return other.beginning().path() == null && other.done() != null && other.pending() == null;
    }

    private StoreException refusalFor(IngestNote similar) {
        Beginning other = similar.beginning();
        // That input's count of rows would then skip the wrong ones of this.
        return other.samples().haveMovedIn(input.batch(), other.digests().rows(), table.schema())
                        && other.skipped() == input.skipped()
                ? Refusals.overlaps(similar, input.batch(), input.batch())
                : Refusals.differs(similar);
    }

    /** It follows {@link #takeNote}. */
    Overlaps overlaps() {
        return new Overlaps(others, stored, table.schema());
    }

    private void seekOthers(IngestNotes notes, List<Copies.Copy> posted) {
        Predicate<Beginning> isOther = earlier -> name == null && !earlier.named() && !isSame(earlier);
        notes.all().stream()
                .filter(held ->
                        isOther.test(held.says().beginning()) && !held.says().wroteNothing())
                .forEach(held -> others.add(new Noted(held)));
        posted.stream()
                .filter(copy -> isOther.test(copy.beginning()) && hasLostItsNote(copy, notes))
                .forEach(copy -> others.add(new Copied(copy, notes)));
    }

    private final class Noted implements Overlaps.Earlier {
        private final HeldNote held;
        private final WrittenRows written;

        Noted(HeldNote held) {
            this.held = held;
            this.written = WrittenRows.of(context, held, table.restoredAt());
        }

        @Override
        public boolean sharesARowWith(Overlaps.Rows rows) {
            return isFoundIn(rows) || written.lacksSome();
        }

        private boolean isFoundIn(Overlaps.Rows rows) {
            // The note's own samples still know rows that have since been corrected or purged.
            return rows.haveOneOf(held.says())
                    || (held.footprint() == null
                            ? mayLieBetweenTraces(rows.batch(), held.says())
                            : !held.says().wroteNothing() && rows.haveOneOf(written));
        }

        @Override
        public List<Overlaps.Earlier> foundIn(Overlaps.Rows rows) {
            IngestNotes now = IngestNotes.read(context);
            List<Overlaps.Earlier> still = new ArrayList<>();
            for (HeldNote left : abandoned(now, held.says().beginning()::equals)) {
                // A run whose input only pauses has no batch to settle, and must keep its note.
                HeldNote settled = left.says().unsettled() == null ? requireReliable(left, now) : takeOver(left, now);
                Noted again = new Noted(settled);
                if (again.sharesARowWith(rows)) {
                    again.written.requireNoFailure(settled.says().beginning());
                    throw again.isFoundIn(rows)
                            ? Refusals.overlaps(settled.says(), rows.batch(), input.batch())
                            : Refusals.changedSince(settled.says().beginning());
                }
                still.add(again);
            }
            return still;
        }
    }

    private final class Copied implements Overlaps.Earlier {
        private final WrittenRows written = new WrittenRows(context, source, 0, 0, Footprint.EMPTY::openUpTo);
        private final Copies.Copy copy;
        private final IngestNotes notes;

        Copied(Copies.Copy copy, IngestNotes notes) {
            this.copy = copy;
            this.notes = notes;
        }

        @Override
        public boolean sharesARowWith(Overlaps.Rows rows) {
            return rows.haveOneOf(copy.beginning()) || rows.haveOneOf(written);
        }

        @Override
        public List<Overlaps.Earlier> foundIn(Overlaps.Rows rows) {
            written.requireNoFailure(copy.beginning());
            throw allInDoubt(copy, notes);
        }
    }

    /** A small file of the directory that the other ingest read may have gone in without leaving one. */
    private boolean mayLieBetweenTraces(Batch batch, IngestNote other) {
        RowTraces traces = other.traces();
        return traces != null
                && stored != null
                && !other.wroteNothing()
                && batch.before() + batch.rows().size() < traces.step()
                && stored.path().toString().startsWith(other.beginning().path() + "/");
    }

    private boolean hasLostItsNote(Copies.Copy copy, IngestNotes notes) {
        return copy.beginning().restoredAt() != notes.restoredAt() || copy.tableId() != table.id();
    }

    private StoreException allInDoubt(Copies.Copy copy, IngestNotes notes) {
        Beginning earlier = copy.beginning();
        showAllRowsOf(earlier.id(), source, null);
        return Refusals.allInDoubt(
                earlier, earlier.restoredAt() != notes.restoredAt() ? Refusals.RESTORED : Refusals.CREATED_AGAIN);
    }

    /** The copies count too, since a restore may have lost the note or brought back the one that was forgotten. */
    private boolean isOfThisCommand(String id, IngestNotes notes) {
        return (id.equals(name)
                        && (notes.finished(id).filter(FinishedIngest::forgot).isPresent()
                                || isLostInARestore(id, notes)))
                || Stream.concat(
                                notes.find(id).map(held -> held.says().beginning()).stream(),
                                copies.of(id).stream().map(Copies.Copy::beginning))
                        .anyMatch(earlier -> earlier.forgot() && isSame(earlier));
    }

    /** Whether an ingest of this name has finished, of which the catalog knows nothing since its restore. */
    private boolean isLostInARestore(String id, IngestNotes notes) {
        return notes.restoredAt() > 0
                && notes.note(id).tag() == 0
                && copies.allFinishedNames().anyMatch(names -> names.hasFromBefore(notes.restoredAt(), id));
    }

    private boolean isSame(Beginning earlier) {
        return name == null
                ? !earlier.named() && earlier.digests().matches(input.digests())
                : earlier.id().equals(name);
    }

    private boolean isSimilar(Beginning earlier, IngestNotes notes) {
        return name == null
                && !earlier.named()
                && (comparison.isSimilarTo(earlier.samples()) || mayHaveReadItOtherwise(earlier, notes));
    }

    /** No hash of such a run says anything about this input. */
    private boolean mayHaveReadItOtherwise(Beginning earlier, IngestNotes notes) {
        return earlier.path() == null
                && notes.find(earlier.id())
                        .filter(held -> held.footprint() != null || held.says().traces() != null)
                        .isEmpty()
                && input.batch().rows().stream().anyMatch(SpacedRow.class::isInstance);
    }

    private HeldNote takeOver(HeldNote earlier, IngestNotes notes) {
        return requireReliable(notes.settle(requireReliable(earlier.takeOver(), notes)), notes);
    }

    private HeldNote requireReliable(HeldNote held, IngestNotes notes) {
        Optional<String> why = notes.reasonForDoubt(held.says(), table, source);
        if (why.isPresent()) {
            showAllRowsOf(held.id(), held.says().target().source(), held.says().unsettled());
            throw Refusals.inDoubt(held.says(), why.get());
        }
        return held;
    }

    /** A refusal tells the user to query the table, so the table must first show every row that it will ever have of that run. */
    private void showAllRowsOf(String id, String target, @Nullable Pending pending) {
        table.find(target).filter(log -> log.kind() == SourceKind.LOG).ifPresent(log -> {
            // A run that succeeded after the backup has left no copy, but its records must be published all the same.
            Set<UUID> writers = new HashSet<>(Set.of(pending == null ? UUID.randomUUID() : pending.writer()));
            new Copies(context, table, log).of(id).forEach(copy -> writers.add(copy.writer()));
            TableLog targetLog = new TableLog(context, target);
            writers.forEach(writer -> targetLog.fenceAndPublish(writer, targetLog.writableLanes(table)));
        });
    }

    /**
     * Watches notes for as long as a claim lasts, and returns those whose runs show no sign of life. A run that is alive is
     * another job's, and no earlier attempt of this one.
     */
    private List<HeldNote> abandoned(IngestNotes notes, Predicate<Beginning> which) {
        List<HeldNote> watched = notes.all().stream()
                .filter(held -> which.test(held.says().beginning()))
                .toList();
        Patience patience = new Patience(context.claimTtl());
        while (!watched.isEmpty() && patience.pause()) {
            LockSupport.parkNanos(WATCH_EVERY.toNanos());
            IngestNotes now = IngestNotes.read(context);
            watched = watched.stream()
                    .flatMap(before -> now.find(before.id()).filter(after -> !hasGoneOn(before, after)).stream())
                    .toList();
        }
        return watched;
    }

    /** A new tag is no sign of life: a collector, or another run that is about to be refused, may have settled the note. */
    private static boolean hasGoneOn(HeldNote before, HeldNote after) {
        UUID batch = batchOf(after);
        return after.says().lastRowTried() > before.says().lastRowTried()
                || (batch != null && !batch.equals(batchOf(before)));
    }

    private static @Nullable UUID batchOf(HeldNote held) {
        Pending pending = held.says().pending();
        return pending == null ? null : pending.batch();
    }

    private void remove(HeldNote empty) {
        empty.remove();
        copies.remove(copies.of(empty.id()));
    }

    /** Its id comes from the input, so that two runs that start at once collide. */
    private Note freeNote(IngestNotes notes) {
        String id = Objects.requireNonNullElse(
                name, ID_PREFIX + input.digests().byName().substring(0, ID_DIGITS));
        if (notes.note(id).tag() != 0) {
            throw new StoreException(
                    "expected the note '%s' to be of this ingest; found something else. Choose another with --id NAME, or use --forget %s"
                            .formatted(id, Refusals.quoted(id)));
        }
        return new Note(context, table.id(), id, 0);
    }

    /**
     * Sets the note to say that nothing is written yet, in a commit of its own and before any waiting.
     *
     * @param note one that does not exist, or that of an earlier run which wrote nothing
     */
    private HeldNote begin(IngestNotes notes, List<Copies.Copy> posted, Note note, @Nullable String forgotten) {
        String id = note.id();
        for (Copies.Copy copy : posted) {
            if (hasLostItsNote(copy, notes) && (isSame(copy.beginning()) || isSimilar(copy.beginning(), notes))) {
                throw allInDoubt(copy, notes);
            }
        }
        input.batch().requireFit(table.schema());
        if (note.tag() == 0 && notes.all().size() >= MOST_NOTES) {
            makeRoom();
        }
        // An earlier release could neither read the path nor compare such samples.
        FormatLevel level = new TableClient(context).level();
        boolean isLevel14 = level.has(FormatLevel.LEVEL_14);
        Beginning beginning = new Beginning(
                id,
                name != null,
                notes.restoredAt(),
                input.skipped(),
                id.equals(forgotten),
                input.digests(),
                Samples.of(input.batch(), table.schema(), isLevel14 ? Samples.Spelling.FITTED : Samples.Spelling.GIVEN),
                isLevel14 && stored != null ? stored.path().toString() : null);
        IngestNote says = new IngestNote(
                beginning,
                new IngestTarget(source, table.schema().id(), 0),
                null,
                null,
                null,
                level.has(FormatLevel.LEVEL_15) ? RowTraces.NONE : null);
        try {
            return notes.begun(note.begin(says, age), says);
        } catch (CatalogException e) {
            // A node refuses a long note unread, so its own message names no table.
            throw e.code() == ErrorCode.FORBIDDEN
                    ? ErrorCode.FORBIDDEN.exception(
                            "an ingest needs write on %s: %s",
                            table.name(), e.problem().message())
                    : e;
        }
    }

    private void makeRoom() {
        IngestNotes notes = IngestNotes.read(context);
        List<HeldNote> kept = new ArrayList<>();
        for (HeldNote held : notes.all()) {
            if (held.says().wroteNothing()
                    && notes.reasonForDoubt(held.says(), table, source).isEmpty()) {
                remove(held);
            } else {
                kept.add(held);
            }
        }
        if (kept.size() >= MOST_NOTES) {
            throw new StoreException(
                    "expected fewer than %d unfinished ingests into %s; found %d. Finish some, or give up the oldest with --forget %s"
                            .formatted(
                                    MOST_NOTES,
                                    table.name(),
                                    kept.size(),
                                    Refusals.quoted(kept.get(0).id())));
        }
    }
}
