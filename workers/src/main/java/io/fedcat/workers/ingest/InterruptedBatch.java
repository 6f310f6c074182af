package io.fedcat.workers.ingest;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.input.ColumnValues;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds out which rows of a batch an earlier run wrote, when that run failed without learning it. */
record InterruptedBatch(WorkerContext context, Table table, Source source, Checkpoint checkpoint) {
    /** @throws MissingDataException if the store can no longer tell */
    <R extends Map<String, ?>> List<R> unwritten(List<R> rows) {
        if (source.kind() == SourceKind.ROWS) {
            return wasCommitted() ? List.of() : rows;
        }
        if (checkpoint.target().readsDifferentlyIn(source)) {
            throw new MissingDataException(
                    "a column has been remapped or widened, so records cannot be found by value");
        }
        Map<List<@Nullable Object>, Queue<Integer>> indexes = new HashMap<>();
        for (int i = 0; i < rows.size(); i++) {
            indexes.computeIfAbsent(ColumnValues.row(rows.get(i), table.schema()), values -> new ArrayDeque<>())
                    .add(i);
        }
        // Each record accounts for one row, so an input that repeats a row keeps all its copies.
        BitSet written = new BitSet();
        readLogSinceCheckpoint(record -> {
            Queue<Integer> equal = indexes.get(record.values());
            if (equal != null && !equal.isEmpty()) {
                written.set(equal.remove());
            }
        });
        return IntStream.range(0, rows.size())
                .filter(i -> !written.get(i))
                .mapToObj(rows::get)
                .toList();
    }

    private boolean wasCommitted() {
        if (checkpoint.revision() == 0) {
            throw new MissingDataException("other commits may have the same revision");
        }
        // Once this claim is granted the earlier one has ended, and its commit can no longer be saved.
        try (RowWriter writer = RowWriter.await(context, table, source.name(), List.of(checkpoint.lane()))) {
            long committed = writer.source().lanes().revision().get(checkpoint.lane());
            return committed <= checkpoint.revision()
                    ? committed == checkpoint.revision()
                    : context.stores()
                            .rows(table, source)
                            .isBuiltOn(checkpoint.lane(), committed, checkpoint.revision());
        }
    }

    private void readLogSinceCheckpoint(Consumer<Row> action) {
        LogStore log = context.stores().log(table, source);
        LaneVector before = checkpoint.logEnds();
        LaneVector ends = log.ends(source.lanes().count());
        for (int lane = 0; lane < source.lanes().count(); lane++) {
            long from = lane < before.size()
                    ? before.get(lane)
                    : source.lanes().start().get(lane);
            while (from < ends.get(lane)) {
                try (RowReader records =
                        log.read(LaneRange.of(lane, from, ends.get(lane)), Projection.all(table, source))) {
                    for (Row record = records.next(); record != null; record = records.next()) {
                        action.accept(record);
                    }
                    from = ends.get(lane);
                } catch (MisfitException anotherProducers) {
                    from = anotherProducers.position() + 1;
                }
            }
        }
    }
}
