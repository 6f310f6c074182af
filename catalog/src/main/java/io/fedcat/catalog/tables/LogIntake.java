package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.VectorDelta;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The record of which positions a table took from its logs. The collector needs it to spare the records that the table
 * never took, and the rules need it to keep the table from taking a record twice. It is in no cut.
 *
 * @param firstPositions by source, where each lane was attached. A log whose lanes all began at 0 has no entry.
 * @param detached the former logs from which the table still has rows
 */
public record LogIntake(TreePMap<String, LaneVector> firstPositions, List<DetachedLog> detached) {
    static final LogIntake NONE = new LogIntake(TreePMap.empty(), List.of());

    /** @param takenBelow for each lane, the position after the last one that was handed off, or 0 if none was */
    public record DetachedLog(
            String source, String location, @Nullable String identity, LaneVector takenBelow) {}

    public LogIntake {
        detached = List.copyOf(detached);
    }

    /** The position at which each lane of an attached log was attached. */
    public LaneVector attachedAt(Source log) {
        return firstPositions
                .getOrDefault(log.name(), LaneVector.EMPTY)
                .edit(log.lanes().count())
                .build();
    }

    /** Notes that the lanes of a log from {@code firstLane} on are new. */
    public LogIntake withNewLanes(Source log, int firstLane) {
        LaneVector start = log.lanes().start();
        LaneVector.Editor editor = attachedAt(log).edit(start.size());
        for (int lane = firstLane; lane < start.size(); lane++) {
            editor.set(lane, start.get(lane));
        }
        LaneVector first = editor.build();
        return isZero(first) ? this : new LogIntake(firstPositions.plus(log.name(), first), detached);
    }

    /** Notes that a log is detached. The rows that it still shows leave the table, so they may be taken again. */
    public LogIntake without(Source log) {
        LaneBounds lanes = log.lanes();
        LaneVector first = attachedAt(log);
        LaneVector.Editor editor = LaneVector.EMPTY.edit(lanes.count());
        for (int lane = 0; lane < lanes.count(); lane++) {
            if (lanes.start().get(lane) > first.get(lane)) {
                editor.set(lane, lanes.start().get(lane));
            }
        }
        DetachedLog gone = new DetachedLog(log.name(), log.location(), lanes.identity(), editor.build());
        return new LogIntake(
                firstPositions.minus(log.name()),
                isZero(gone.takenBelow)
                        ? detached
                        : Stream.concat(detached.stream(), Stream.of(gone)).toList());
    }

    long estimatedBytes() {
        return Long.BYTES
                * Stream.concat(
                                firstPositions.values().stream(),
                                detached.stream().map(DetachedLog::takenBelow))
                        .mapToLong(LaneVector::size)
                        .sum();
    }

    void write(ByteWriter out) {
        out.number(firstPositions.size());
        firstPositions.forEach((source, first) -> VectorDelta.write(out.text(source), LaneVector.EMPTY, first));
        out.number(detached.size());
        for (DetachedLog log : detached) {
            out.text(log.source).text(log.location).flag(log.identity != null);
            if (log.identity != null) {
                out.text(log.identity);
            }
            VectorDelta.write(out, LaneVector.EMPTY, log.takenBelow);
        }
    }

    static LogIntake read(ByteReader in) {
        TreePMap<String, LaneVector> firstPositions = TreePMap.empty();
        for (long left = in.number(); left > 0; left--) {
            firstPositions = firstPositions.plus(in.text(), VectorDelta.read(in, LaneVector.EMPTY));
        }
        return new LogIntake(
                firstPositions,
                in.list(log -> new DetachedLog(
                        log.text(),
                        log.text(),
                        log.flag() ? log.text() : null,
                        VectorDelta.read(log, LaneVector.EMPTY))));
    }

    private static boolean isZero(LaneVector vector) {
        return vector.nextDifference(LaneVector.EMPTY, 0) == vector.size();
    }
}
