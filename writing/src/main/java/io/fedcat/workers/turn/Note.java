package io.fedcat.workers.turn;

import io.fedcat.model.change.SetProgress;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.workers.WorkerContext;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One of a table's notes, as it was last read or set. A change that is made from it is refused as {@code progress_changed}
 * if anybody else has set the note since. Its text is the JSON of a value.
 *
 * @param tag 0 if there is no such note
 */
public record Note(WorkerContext context, long tableId, String id, long tag) {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Tools that keep JSON numbers as doubles can still pass such a tag on. */
    private static final long TAGS = 1L << 53;

    /** A run that begins right after another has ended must not seem to have begun before that. */
    private static final long ROUNDING_MS = 3;

    /** Longer than almost any commit takes. */
    static final Duration MARGIN = Duration.ofMillis(500);

    /** No process can be started in less. */
    private static final Duration PROMPT = Duration.ofMillis(10);

    /** A catalog that is always slower than that must still be usable. */
    private static final int MOST_BEGINNINGS = 3;

    public static Note in(ProgressList list, String id, WorkerContext context) {
        return new Note(
                context,
                list.tableId(),
                id,
                list.find(id).map(ProgressList.Entry::tag).orElse(0L));
    }

    /** Any writer of the table may set any note, so the text may be something else. */
    public static <T> Optional<T> parse(String text, Class<T> type) {
        try {
            return Optional.of(Json.read(text.getBytes(StandardCharsets.UTF_8), type));
        } catch (CatalogException unreadable) {
            return Optional.empty();
        }
    }

    /** Whether a failure says that somebody else has set the note. */
    public static boolean isLost(RuntimeException failure) {
        return failure instanceof CatalogException refusal && refusal.code() == ErrorCode.PROGRESS_CHANGED;
    }

    /** The change that sets it, for a commit that also holds the work. */
    public SetProgress change(Object value) {
        String text = new String(Json.write(value), StandardCharsets.UTF_8);
        return new SetProgress(context.table(), tableId, id, tag, RANDOM.nextLong(1, TAGS), text);
    }

    /** The note once that change is saved. */
    public Note after(SetProgress change) {
        return new Note(context, tableId, id, change.tag());
    }

    /** Sets it, in a commit of its own. */
    public Note set(Object value) {
        return save(change(value));
    }

    /**
     * Sets it for the first time in a run, unless work of this id has succeeded since that run began.
     *
     * <p>The catalog counts back from when a commit arrives, so the time on the way makes the run seem younger. The first commit
     * therefore claims an age that is greater by a margin. Only if that proves nothing do we try for a closer answer.
     */
    public Note begin(Object value, RunAge age) {
        Note note = this;
        try {
            long sentAtNanos = System.nanoTime();
            note = setUnlessFinishedSince(age.ownMs() + MARGIN.toMillis(), value);
            if (System.nanoTime() - sentAtNanos < MARGIN.toNanos()) {
                return note;
            }
        } catch (CatalogException e) {
            if (!isLost(e)) {
                throw e;
            }
        }
        for (int tries = 0; tries < MOST_BEGINNINGS; tries++) {
            long lostMs = age.lostMs();
            long sentAtNanos = System.nanoTime();
            note = note.setUnlessFinishedSince(age.ownMs() - lostMs, value);
            if (System.nanoTime() - sentAtNanos < PROMPT.toNanos()) {
                break;
            }
        }
        return note;
    }

    /** Removes it, and has the catalog remember that the work has succeeded. */
    public void finish() {
        save(removal(true));
    }

    /** Removes it, in a commit of its own. */
    public void remove() {
        save(removal(false));
    }

    /** @param finished whether the work has succeeded */
    public SetProgress removal(boolean finished) {
        return new SetProgress(context.table(), tableId, id, tag, 0, null, finished, 0);
    }

    private Note setUnlessFinishedSince(long ageMs, Object value) {
        SetProgress plain = change(value);
        long runningMs = Math.max(0, ageMs - ROUNDING_MS);
        return save(new SetProgress(plain.table(), tableId, id, tag, plain.tag(), plain.note(), false, runningMs));
    }

    private Note save(SetProgress change) {
        new TableClient(context).save(List.of(change));
        return after(change);
    }
}
