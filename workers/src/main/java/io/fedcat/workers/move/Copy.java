package io.fedcat.workers.move;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.core.cache.MovingPiece;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reading side of one hand-off. A range counts as copied only once its reader has ended, and only as far as
 * its rows fit the schema and the memory. So the commit can name no position whose row was not passed on.
 */
final class Copy {
    private final Turn turn;
    private final Table table;
    private final Stores stores;
    private final LaneStore store;
    private final Projection columns;
    private final LeavingFields fields;
    private final List<LaneRange> planned;
    private final BiConsumer<RecordFailure, StoreException> onStop;

    private final List<LaneRange> copied = new ArrayList<>();
    private long rows;
    private boolean cutShort;
    private String from = "";

    Copy(
            Turn turn,
            Table table,
            Source source,
            WorkerContext context,
            LaneStore store,
            List<LaneRange> planned,
            BiConsumer<RecordFailure, StoreException> onStop) {
        this.turn = turn;
        this.table = table;
        this.stores = context.stores();
        this.fields = new LeavingFields(context, table, source, turn::noteProgress);
        this.store = store;
        this.columns = stores.deadRows()
                .pastDeadMisfits(table, Projection.all(table, source))
                .showing(fields.look());
        this.planned = planned;
        this.onStop = onStop;
    }

    /** The table that the copy is made under. */
    Table table() {
        return table;
    }

    List<LaneRange> planned() {
        return planned;
    }

    /** Reads one of the planned ranges. It ends early at a row that does not fit or cannot be read. */
    BatchReader read(LaneRange range) {
        return new Reading(range);
    }

    /** As {@link #read(LaneRange)}, but it also ends after the batch that passes so many bytes. With fewer than none, it reads no row. */
    List<Batch> readAbout(LaneRange range, long bytes) {
        if (bytes < 0) {
            cutShort = true;
            return List.of();
        }
        List<Batch> taken = new ArrayList<>();
        long left = bytes;
        try (Reading batches = new Reading(range)) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                taken.add(batch);
                left -= batch.heapBytes();
                long end = batch.position(batch.size() - 1) + 1;
                if (left < 0 && end < range.to()) {
                    cutShort = true;
                    batches.end(end);
                }
            }
        }
        return taken;
    }

    /** The cached files that are to take the place of reading what was planned. */
    List<MovingFile> beginWith(CachedPlan plan) {
        turn.report(Step.COPYING, 0, plan.files().size() + " cached files");

        return plan.files().stream()
                .<MovingFile>map(piece -> new MovingPiece(stores, table, piece))
                .toList();
    }

    /** Counts the first of those files as copied. */
    void count(List<MovingFile> files, long rowsOfAll) {
        Map<Integer, Long> ends = new HashMap<>();
        files.forEach(file -> file.ranges().forEach(range -> ends.merge(range.lane(), range.to(), Math::max)));
        planned.stream()
                .map(range -> range.upTo(ends.getOrDefault(range.lane(), range.from())))
                .filter(range -> range.length() > 0)
                .forEach(copied::add);
        rows = rowsOfAll;
        fields.add(files);
        long passedOver = files.stream().filter(MovingFile::wasReadFromStore).count();
        from = passedOver == 0
                ? " from the cache"
                : ", without %s cached files that were unsigned or outdated,".formatted(passedOver);
    }

    /** Gives the copy up, because its destination cannot hold a row that was read. The next one ends before that row. */
    void abandonAt(Origin row, String reason) {
        MisfitException misfit = new MisfitException(columns.source(), row.lane(), row.position(), reason);
        cutShort = true;
        onStop.accept(misfit, misfit);
    }

    /** Whether rows were left behind that the next copy can take. */
    boolean wasCutShort() {
        return cutShort;
    }

    private final class Reading implements BatchReader {
        private final LaneRange range;
        private final BatchReader batches;
        private boolean ended;

        Reading(LaneRange range) {
            this.range = range;
            this.batches = store.batches(range, columns);
        }

        @Override
        public @Nullable Batch next() {
            try {
                Batch batch = ended ? null : batches.next();
                turn.noteProgress();
                if (batch == null) {
                    end(range.to());
                    return null;
                }
                if (rows == 0) {
                    turn.report(Step.COPYING, 0, "");
                }
                rows += batch.size();
                return batch;
            } catch (StoreException e) {
                if (!(e instanceof RecordFailure failure)) {
                    throw e;
                }
                end(failure.position());
                onStop.accept(failure, e);
                return null;
            }
        }

        void end(long position) {
            if (!ended && position > range.from()) {
                copied.add(range.upTo(position));
            }
            ended = true;
        }

        @Override
        public void close() {
            batches.close();
        }
    }

    /** Hands off what has been read, which must by now be durable at {@code into}. Gives the refusal, if any. */
    Optional<Problem> commit(Destination into, String destination) {
        if (copied.isEmpty()) {
            return Optional.empty();
        }
        fields.note(copied);
        long skipped = copied.stream().mapToLong(LaneRange::length).sum() - rows;
        if (skipped > 0 && columns.kind() == SourceKind.ROWS && !turn.level().has(FormatLevel.LEVEL_12)) {
            // If the level rises before the commit, that is refused, and the next round counts them.
            skipped = 0;
        }
        String what = "%d rows%s to '%s'".formatted(rows, from, destination);
        turn.report(Step.COPIED, rows, what);
        HandOff handOff =
                new HandOff(table.name(), columns.source(), turn.token(), columns.schemaId(), copied, into, skipped);
        return turn.commit(List.of(handOff), rows, "moved " + what);
    }
}
