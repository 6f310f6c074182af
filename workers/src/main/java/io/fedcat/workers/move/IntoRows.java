package io.fedcat.workers.move;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Appends a log's rows to lanes of a row store. */
final class IntoRows implements Target {
    /** Correctors wait while they are staged. They are held in memory, so a share of the {@link BatchMemory} bounds them too. */
    private static final long MAX_POSITIONS = 100_000;

    private final WorkerContext context;
    private final Route route;

    IntoRows(WorkerContext context, Route route) {
        this.context = context;
        this.route = route;
    }

    @Override
    public long mostPositions() {
        return MAX_POSITIONS;
    }

    @Override
    public Optional<Problem> receive(Turn turn, Copy copy) {
        try (BatchMemory share = BatchMemory.takeShare()) {
            // Read before the write claim is taken: that leaves other writers a gap, however far behind this mover is.
            return write(copy, read(copy, share));
        }
    }

    @Override
    public Optional<Problem> receive(Turn turn, Copy copy, CachedPlan plan) {
        try (BatchMemory share = BatchMemory.takeHalf()) {
            Portions portions =
                    Portions.read(context.stores(), copy.table(), copy.beginWith(plan), share, turn::noteProgress);
            if (!portions.files().isEmpty()) {
                copy.count(portions.files(), portions.rows());
                return write(
                        copy, portions.dealtTo(copy.table().source(route.to()).lanes()));
            }
        }
        return receive(turn, copy);
    }

    private Optional<Problem> write(Copy copy, Map<Integer, List<Batch>> rowsByLane) {
        if (rowsByLane.isEmpty()) {
            return copy.commit(new Destination.Nowhere(), route.to());
        }
        Projection columns = Projection.all(copy.table(), copy.table().source(route.to()));
        try (RowWriter writer = RowWriter.await(context, copy.table(), route.to(), rowsByLane.keySet())) {
            List<LaneRange> staged;
            try {
                staged = writer.appendBatches(rowsByLane, columns);
            } catch (MisfitException e) {
                long index = e.position() - writer.source().lanes().end().get(e.lane());
                copy.abandonAt(originAt(requireNonNull(rowsByLane.get(e.lane())), index), e.reason());
                return Optional.empty();
            }
            Optional<Problem> refusal =
                    copy.commit(new Destination.ToRows(route.to(), writer.turn().token(), staged), route.to());
            if (refusal.isEmpty()) {
                writer.confirm();
            }
            return refusal;
        }
    }

    private Map<Integer, List<Batch>> read(Copy copy, BatchMemory share) {
        Map<Integer, List<Batch>> rowsByLane = new TreeMap<>();
        long positionsLeft =
                copy.planned().stream().mapToLong(LaneRange::length).sum();
        long bytes = 0;
        for (LaneRange range : copy.planned()) {
            // Each lane gets its part of what is left, so that the first ones cannot keep the others from moving.
            long part = Math.floorDiv((share.bytes() - bytes) * range.length(), Math.max(1, positionsLeft));
            positionsLeft -= range.length();
            List<Batch> rows = copy.readAbout(range, part);
            bytes += rows.stream().mapToLong(Batch::heapBytes).sum();
            if (!rows.isEmpty()) {
                rowsByLane
                        .computeIfAbsent(rowLane(copy.table(), range.lane()), lane -> new ArrayList<>())
                        .addAll(rows);
            }
        }
        share.resize(bytes);
        return rowsByLane;
    }

    private static Origin originAt(List<Batch> batches, long index) {
        long left = index;
        for (Batch batch : batches) {
            if (left < batch.size()) {
                return batch.origin((int) left);
            }
            left -= batch.size();
        }
        throw new IndexOutOfBoundsException(index);
    }

    /** Neighbours share a lane, so that movers of different blocks seldom want the same write claim. */
    private int rowLane(Table table, int logLane) {
        long rowLanes = table.source(route.to()).lanes().count();
        return (int) (logLane * rowLanes / table.source(route.from()).lanes().count());
    }
}
