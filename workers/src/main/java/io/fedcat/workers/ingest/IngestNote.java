package io.fedcat.workers.ingest;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.schema.Schema;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What an unfinished ingest's note says.
 *
 * @param done the input up to the last batch that is known to be written
 * @param pending the batch after that
 * @param doubt why nobody can tell any more which of its rows the table has
 * @param traces of its rows, those of the pending batch included, if it began at format level 15 or later
 */
record IngestNote(
        Beginning beginning,
        IngestTarget target,
        @Omittable @Nullable Digests done,
        @Omittable @Nullable Pending pending,
        @Omittable @Nullable String doubt,
        @Omittable @Nullable RowTraces traces) {
    /** Before this batch is done or pending. */
    IngestNote tracing(Batch batch, Schema schema) {
        return traces == null
                ? this
                : new IngestNote(beginning, target, done, pending, doubt, traces.with(batch, schema));
    }

    IngestNote withTarget(IngestTarget next) {
        return new IngestNote(beginning, next, done, pending, doubt, traces);
    }

    IngestNote withDone(Digests written) {
        return new IngestNote(beginning, target, written, null, doubt, traces);
    }

    IngestNote withPending(Pending next) {
        return new IngestNote(beginning, target, done, next, doubt, traces);
    }

    IngestNote withDoubt(String why) {
        return new IngestNote(beginning, target, done, pending, why, traces);
    }

    /** Records which lanes have the pending batch. It stays pending only if some have it and some do not. */
    IngestNote settled(Pending batch, Collection<Integer> lanes) {
        Pending settled = batch.settledWith(lanes);
        if (settled.from().isEmpty()) {
            return withDone(settled.digests());
        }
        return new IngestNote(beginning, target, done, settled.found().isEmpty() ? null : settled, doubt, traces);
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
