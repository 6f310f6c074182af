package io.fedcat.scan.verify;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.Runs.Run;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What the positions of a lane that have no row stand for. Some logs leave positions without a record, so the log is asked.
 * Those in which it has none are in neither list.
 *
 * @param absent positions that had a row
 * @param unknown positions of which the log can no longer say
 */
record Holes(List<Run> absent, List<Run> unknown) {
    /** Holes that are nearer than this are read in one go, since each read costs several round trips. */
    private static final long NEAR = 10_000;

    /**
     * @param holes in order
     * @param attachedAt below which the positions are those of an earlier log with the same name, or were never published
     */
    static Holes explain(Stores stores, Table table, Source source, int lane, List<Run> holes, long attachedAt) {
        if (holes.isEmpty() || source.kind() != SourceKind.LOG) {
            return new Holes(holes, List.of());
        }
        LogStore log = stores.log(table, source);
        long whole = Math.max(attachedAt, log.skipsPositions() ? log.wholeFrom(lane) : 0);
        List<Run> unknown = new ArrayList<>();
        List<Run> kept = new ArrayList<>();
        for (Run hole : holes) {
            if (hole.from() < whole) {
                unknown.add(new Run(hole.from(), Math.min(hole.to(), whole)));
            }
            if (hole.to() > whole) {
                kept.add(new Run(Math.max(hole.from(), whole), hole.to()));
            }
        }
        if (!log.skipsPositions()) {
            return new Holes(kept, unknown);
        }
        Runs absent = new Runs();
        Projection noColumns = Projection.of(table, source, List.of());
        for (List<Run> group : groupsOf(kept)) {
            Runs wanted = new Runs();
            group.forEach(wanted::add);
            LaneRange range = new LaneRange(
                    lane,
                    group.get(0).from(),
                    group.get(group.size() - 1).to(),
                    source.lanes().revisionOf(lane));
            try {
                forEachRecord(log, range, noColumns, position -> {
                    if (wanted.contains(position)) {
                        absent.add(new Run(position, position + 1));
                    }
                });
            } catch (MissingDataException trimmedMeanwhile) {
                unknown.addAll(group);
            }
        }
        return new Holes(absent.all(), unknown);
    }

    private static List<List<Run>> groupsOf(List<Run> holes) {
        List<List<Run>> groups = new ArrayList<>();
        for (int first = 0, next = 1; first < holes.size(); next++) {
            if (next == holes.size()
                    || holes.get(next).from() - holes.get(next - 1).to() > NEAR) {
                groups.add(holes.subList(first, next));
                first = next;
            }
        }
        return groups;
    }

    /** A record that fits no schema counts too: it was published, and somebody has discarded it. */
    private static void forEachRecord(LogStore log, LaneRange range, Projection columns, LongConsumer atPosition) {
        for (LaneRange rest = range; rest.length() > 0; ) {
            try (RowReader records = log.read(rest, columns)) {
                for (Row record = records.next(); record != null; record = records.next()) {
                    atPosition.accept(record.position());
                }
                return;
            } catch (MisfitException misfit) {
                atPosition.accept(misfit.position());
                rest = rest.onFrom(misfit.position() + 1);
            }
        }
    }
}
