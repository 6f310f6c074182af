package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.VectorDelta;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The record of which positions a table took from its logs. The collector needs it to spare the records that the table
 * never took, and the rules need it to keep the table from taking a record twice. It is in no cut.
 *
 * @param firstPositions by source, where each lane was attached. A log whose lanes all began at 0 has no entry.
 * @param detached the former logs from which the table still has rows, or which it could resume
 * @param formerKeys by column id, the key under which the producers of a detached log sent the column
 */
public record LogIntake(
        TreePMap<String, LaneVector> firstPositions, List<DetachedLog> detached, TreePMap<Integer, String> formerKeys) {
    private static final long KEY_BYTES = 100;
    private static final long DETACHED_LOG_BYTES = 256;

    static final LogIntake NONE = new LogIntake(TreePMap.empty(), List.of(), TreePMap.empty());

    /**
     * @param takenBelow for each lane, the position after the last one that was handed off, or 0 if none was
     * @param former absent once the log has been attached again, and for one that an earlier release detached
     */
    public record DetachedLog(
            String source,
            String location,
            @Nullable String identity,
            LaneVector takenBelow,
            @Nullable FormerLog former) {
        public DetachedLog with(LaneVector newTakenBelow, @Nullable FormerLog newFormer) {
            return new DetachedLog(source, location, identity, newTakenBelow, newFormer);
        }

        LaneVector takenFrom() {
            return former == null ? LaneVector.EMPTY : former.attachedAt();
        }

        boolean matters() {
            return former != null || !isZero(takenBelow);
        }
    }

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

    public LogIntake withAttachedAt(String log, LaneVector first) {
        return new LogIntake(
                isZero(first) ? firstPositions.minus(log) : firstPositions.plus(log, first), detached, formerKeys);
    }

    /** @param keepsName whether a log must be remembered even if it has left no row */
    public LogIntake withDetached(Predicate<DetachedLog> keepsName, UnaryOperator<DetachedLog> change) {
        return new LogIntake(
                firstPositions,
                detached.stream()
                        .map(change)
                        .filter(log -> keepsName.test(log) || log.matters())
                        .toList(),
                formerKeys);
    }

    /** Notes that the lanes of a log from {@code firstLane} on are new. */
    public LogIntake withNewLanes(Source log, int firstLane) {
        LaneVector start = log.lanes().start();
        LaneVector.Editor editor = attachedAt(log).edit(start.size());
        for (int lane = firstLane; lane < start.size(); lane++) {
            editor.set(lane, start.get(lane));
        }
        return withAttachedAt(log.name(), editor.build());
    }

    /**
     * Notes that a log is detached. The rows that it still shows leave the table, so they may be taken again.
     *
     * @param keepsName whether it must be remembered even if it has published nothing
     */
    public LogIntake without(Source log, Table table, boolean keepsName) {
        LaneBounds lanes = log.lanes();
        LaneVector first = attachedAt(log);
        LaneVector.Editor editor = LaneVector.EMPTY.edit(lanes.count());
        for (int lane = 0; lane < lanes.count(); lane++) {
            if (lanes.start().get(lane) > first.get(lane)) {
                editor.set(lane, lanes.start().get(lane));
            }
        }
        FormerLog former = lanes.end().equals(first) ? null : FormerLog.of(table, log, first);
        DetachedLog gone = new DetachedLog(log.name(), log.location(), lanes.identity(), editor.build(), former);
        return new LogIntake(
                firstPositions.minus(log.name()),
                gone.matters() || keepsName
                        ? Stream.concat(detached.stream(), Stream.of(gone)).toList()
                        : detached,
                keysWith(formerKeys, log, table.schema().columns()));
    }

    /** By column id, the key under which the producers of the table's logs send the column, or sent it. */
    public Map<Integer, String> keysIn(Table table) {
        TreePMap<Integer, String> keys = formerKeys;
        for (Source source : table.sources()) {
            if (source.kind() == SourceKind.LOG) {
                keys = keysWith(keys, source, table.schema().columns());
            }
        }
        return keys;
    }

    /** Of two logs' keys for a column, one that differs from its name is kept, since only that one needs a mapping. */
    private static TreePMap<Integer, String> keysWith(Map<Integer, String> known, Source log, List<Column> columns) {
        TreePMap<Integer, String> keys = TreePMap.empty();
        for (int i = 0; i < columns.size(); i++) {
            Column column = columns.get(i);
            String key = log.mapping().get(i).name();
            keys = keys.plus(column.id(), key.equals(column.name()) ? known.getOrDefault(column.id(), key) : key);
        }
        return keys;
    }

    long estimatedBytes() {
        long bytes = 0;
        for (String key : formerKeys.values()) {
            bytes += KEY_BYTES + Shares.bytesOf(key);
        }
        for (DetachedLog log : detached) {
            bytes += DETACHED_LOG_BYTES
                    + Shares.bytesOf(log.source)
                    + Shares.bytesOf(log.location)
                    + (log.identity == null ? 0 : Shares.bytesOf(log.identity))
                    + (log.former == null ? 0 : log.former.estimatedBytes())
                    + (long) Long.BYTES * log.takenBelow.size();
        }
        for (LaneVector first : firstPositions.values()) {
            bytes += (long) Long.BYTES * first.size();
        }
        return bytes;
    }

    long bytesOfFormerDefinitions() {
        return detached.stream()
                .mapToLong(log -> log.former == null ? 0 : log.former.bytesOfDefinition())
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
            out.flag(log.former != null);
            if (log.former != null) {
                log.former.write(out);
            }
        }
        out.number(formerKeys.size());
        formerKeys.forEach((column, key) -> out.number(column).text(key));
    }

    static LogIntake read(ByteReader in) {
        TreePMap<String, LaneVector> firstPositions = TreePMap.empty();
        for (long left = in.number(); left > 0; left--) {
            firstPositions = firstPositions.plus(in.text(), VectorDelta.read(in, LaneVector.EMPTY));
        }
        List<DetachedLog> detached = in.list(log -> new DetachedLog(
                log.text(),
                log.text(),
                log.flag() ? log.text() : null,
                VectorDelta.read(log, LaneVector.EMPTY),
                !log.isFormat8() && log.flag() ? FormerLog.read(log) : null));
        TreePMap<Integer, String> formerKeys = TreePMap.empty();
        for (long left = in.number(); left > 0; left--) {
            formerKeys = formerKeys.plus(in.upTo(Integer.MAX_VALUE), in.text());
        }
        return new LogIntake(firstPositions, detached, formerKeys);
    }

    private static boolean isZero(LaneVector vector) {
        return vector.nextDifference(LaneVector.EMPTY, 0) == vector.size();
    }
}
