package io.fedcat.workers.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.turn.Note;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an unfinished ingest's note says.
 *
 * @param done the input up to the last batch that is known to be written
 * @param pending the batch after that
 * @param doubt see {@link #whyInDoubt}. The {@link #traces} follow it, since an earlier release passes over a note with an unknown key, but refuses to
 *     repeat an ingest that is in doubt.
 */
record IngestNote(
        Beginning beginning,
        IngestTarget target,
        @Omittable @Nullable Digests done,
        @Omittable @Nullable Pending pending,
        @Omittable @Nullable String doubt) {
    private static final String NO_DOUBT = "a later release has written its note. Upgrade this client";
    private static final String TRACES = ". Its traces are ";

    IngestNote(
            Beginning beginning,
            IngestTarget target,
            @Nullable Digests done,
            @Nullable Pending pending,
            @Nullable String why,
            @Nullable RowTraces ofRows) {
        this(
                beginning,
                target,
                done,
                pending,
                ofRows == null
                        ? why
                        : Objects.requireNonNullElse(why, NO_DOUBT) + TRACES + new String(Json.write(ofRows), UTF_8));
    }

    /** Why nobody can tell any more which of its rows the table has. */
    @Nullable
    String whyInDoubt() {
        String why = doubt == null || !doubt.contains(TRACES) ? doubt : doubt.substring(0, doubt.lastIndexOf(TRACES));
        return NO_DOUBT.equals(why) ? null : why;
    }

    /** Those of its rows, with the pending batch, if it began at format level 15 or later. */
    @Nullable
    RowTraces traces() {
        return doubt == null || !doubt.contains(TRACES)
                ? null
                : Note.parse(doubt.substring(doubt.lastIndexOf(TRACES) + TRACES.length()), RowTraces.class)
                        .orElse(null);
    }

    /** Before this batch is done or pending. */
    IngestNote tracing(Batch batch, Schema schema) {
        RowTraces traces = traces();
        return traces == null
                ? this
                : new IngestNote(beginning, target, done, pending, whyInDoubt(), traces.with(batch, schema));
    }

    IngestNote withTarget(IngestTarget next) {
        return new IngestNote(beginning, next, done, pending, doubt);
    }

    IngestNote withDone(Digests written) {
        return new IngestNote(beginning, target, written, null, doubt);
    }

    IngestNote withPending(Pending next) {
        return new IngestNote(beginning, target, done, next, doubt);
    }

    IngestNote withDoubt(String why) {
        return new IngestNote(beginning, target, done, pending, why, traces());
    }

    /** Records which lanes have the pending batch. It stays pending only if some have it and some do not. */
    IngestNote settled(Pending batch, Collection<Integer> lanes) {
        Pending settled = batch.settledWith(lanes);
        if (settled.from().isEmpty()) {
            return withDone(settled.digests());
        }
        return new IngestNote(beginning, target, done, settled.found().isEmpty() ? null : settled, doubt);
    }

    /** The pending batch, unless it has been settled. */
    @Nullable
    Pending unsettled() {
        return pending == null || pending.settled() ? null : pending;
    }

    /** Whether it says that no row was written. */
    boolean wroteNothing() {
        return done == null && pending == null;
    }

    /** The number in the input of the last row that is known to be written, or else skipped. */
    long lastRowDone() {
        return beginning.skipped() + (done == null ? 0 : done.rows());
    }

    /** The number in the input of the last row that may be written. */
    long lastRowTried() {
        return pending == null
                ? lastRowDone()
                : beginning.skipped() + pending.digests().rows();
    }
}
