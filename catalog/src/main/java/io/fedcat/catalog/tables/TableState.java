package io.fedcat.catalog.tables;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * A table, with what the rules must know about it but a cut need not.
 *
 * @param lastColumnId the highest id that any of its columns has had
 * @param rowLanes the row-store lanes that have been corrected or sealed
 * @param detachedRowStores the names of the row stores that it once had
 * @param marks by source, for those that have any
 * @param attachedAt by source, the id of the first schema that had it
 */
public record TableState(
        Table table,
        int lastColumnId,
        RowLanes rowLanes,
        TreePSet<String> detachedRowStores,
        TreePMap<String, Marks> marks,
        LogIntake intake,
        Progress progress,
        Tally tally,
        TreePMap<String, Long> attachedAt,
        RetiredKeys retiredKeys) {
    private static final long LANE_BYTES = 3L * Long.BYTES;

    private static final int FEW = 32;

    public record LaneId(String source, int lane) {}

    public static TableState of(Table table, int lastColumnId) {
        return new TableState(
                table,
                lastColumnId,
                RowLanes.NONE,
                TreePSet.empty(),
                TreePMap.empty(),
                LogIntake.NONE,
                Progress.NONE,
                Tally.NONE,
                TreePMap.empty(),
                RetiredKeys.NONE);
    }

    public TableName name() {
        return table.name();
    }

    public long id() {
        return table.id();
    }

    public long changedAt() {
        return table.changedAt();
    }

    public long schemaId() {
        return table.schema().id();
    }

    /** Whether all that the rules keep beside the table is quick to decode. */
    boolean hasLittleBesideTable() {
        return rowLanes.stairs()
                                + rowLanes.byId().size()
                                + marks.size()
                                + detachedRowStores.size()
                                + retiredKeys.size()
                                + progress.finishes().latest().size()
                                + tally.backedUp().size()
                        <= FEW
                && progress.notes().isEmpty()
                && intake.detached().isEmpty()
                && intake.formerKeys().size() <= FEW
                && marks.values().stream().allMatch(own -> own.byFirstColumn().size() <= FEW);
    }

    public TableState with(Table changed) {
        return with(changed, lastColumnId);
    }

    public TableState with(Table changed, int newLastColumnId) {
        return new TableState(
                changed,
                newLastColumnId,
                rowLanes,
                detachedRowStores,
                marks,
                intake,
                progress,
                tally,
                attachedAt,
                retiredKeys);
    }

    public TableState with(Source changed) {
        return with(table.with(changed));
    }

    public TableState with(LogIntake changed) {
        return new TableState(
                table,
                lastColumnId,
                rowLanes,
                detachedRowStores,
                marks,
                changed,
                progress,
                tally,
                attachedAt,
                retiredKeys);
    }

    public TableState with(Progress changed) {
        return new TableState(
                table,
                lastColumnId,
                rowLanes,
                detachedRowStores,
                marks,
                intake,
                changed,
                tally,
                attachedAt,
                retiredKeys);
    }

    /** See {@link io.fedcat.model.report.RowCounts#formerSources}. */
    public List<FormerSource> formerSources() {
        return Stream.concat(
                        intake.detached().stream()
                                .map(log -> new FormerSource(
                                        log.source(), log.identity(), log.takenBelow(), log.takenFrom())),
                        detachedRowStores.stream()
                                .map(name -> new FormerSource(name, null, LaneVector.EMPTY, LaneVector.EMPTY)))
                .toList();
    }

    public TableState with(Tally changed) {
        return new TableState(
                table,
                lastColumnId,
                rowLanes,
                detachedRowStores,
                marks,
                intake,
                progress,
                changed,
                attachedAt,
                retiredKeys);
    }

    public TableState with(RetiredKeys changed) {
        return new TableState(
                table, lastColumnId, rowLanes, detachedRowStores, marks, intake, progress, tally, attachedAt, changed);
    }

    public long attachedAt(Source source) {
        return Objects.requireNonNull(attachedAt.get(source.name()));
    }

    /** Notes that a source has just been attached, under this schema. */
    public TableState withAttached(String source, long schemaId) {
        return withAttachedAt(attachedAt.plus(source, schemaId));
    }

    public TableState withDetached(String source) {
        return withAttachedAt(attachedAt.minus(source));
    }

    private TableState withAttachedAt(TreePMap<String, Long> changed) {
        return new TableState(
                table, lastColumnId, rowLanes, detachedRowStores, marks, intake, progress, tally, changed, retiredKeys);
    }

    public RowLane rowLane(String source, int lane) {
        return rowLanes.get(new LaneId(source, lane));
    }

    public TableState withRowLane(String source, int lane, RowLane changed) {
        LaneId id = new LaneId(source, lane);
        return new TableState(
                table,
                lastColumnId,
                rowLanes.with(id, changed),
                detachedRowStores,
                marks,
                intake,
                progress,
                tally,
                attachedAt,
                retiredKeys);
    }

    public Marks marks(String source) {
        return Objects.requireNonNullElse(marks.get(source), Marks.NONE);
    }

    public TableState withMarks(String source, Marks changed) {
        return new TableState(
                table,
                lastColumnId,
                rowLanes,
                detachedRowStores,
                changed.byFirstColumn().isEmpty() ? marks.minus(source) : marks.plus(source, changed),
                intake,
                progress,
                tally,
                attachedAt,
                retiredKeys);
    }

    public TableState withoutRowStore(String source) {
        return new TableState(
                table,
                lastColumnId,
                rowLanes.without(source),
                detachedRowStores.plus(source),
                marks,
                intake,
                progress,
                tally.without(source),
                attachedAt,
                retiredKeys);
    }

    /** Roughly the memory that its mappings, marks and lanes take, when they share nothing. */
    public long estimatedBytes() {
        long bytes = intake.estimatedBytes();
        for (Source source : table.sources()) {
            bytes += Fields.estimatedBytes(source.mapping());
            bytes += Long.BYTES * marks(source.name()).positions()
                    + source.marks().bytes();
            bytes += source.bounds() instanceof LaneBounds lanes ? LANE_BYTES * lanes.count() : 0;
        }
        return bytes;
    }

    /** Checks what every reader of a cut relies on. It looks at every column and lane. */
    public void verify() {
        List<Integer> ids = table.schema().columns().stream().map(Column::id).toList();
        expect(!ids.isEmpty() && Collections.max(ids) <= lastColumnId, "columns with ids that were issued");
        for (Source source : table.sources()) {
            expect(source.mapping().stream().map(Field::column).toList().equals(ids), "a field for each column");
            expect(
                    source.marks().isEmpty() || isMarkedInOrder(source, ids),
                    "marks only for a log's columns, in order");
            if (source.bounds() instanceof LaneBounds lanes) {
                boolean noEpochs =
                        source.kind() == SourceKind.LOG && lanes.revision().size() == 0;
                int revisions = noEpochs ? 0 : lanes.count();
                expect(
                        lanes.end().size() == lanes.count() && lanes.revision().size() == revisions,
                        "bounds for each lane");
                expect(
                        IntStream.range(0, lanes.count())
                                .allMatch(lane ->
                                        lanes.start().get(lane) <= lanes.end().get(lane)),
                        "no lane to start after its end");
            }
        }
    }

    private static boolean isMarkedInOrder(Source source, List<Integer> ids) {
        List<Integer> marked = source.marks().columns();
        return source.kind() == SourceKind.LOG
                && ids.stream().filter(Set.copyOf(marked)::contains).toList().equals(marked);
    }

    private void expect(boolean holds, String expected) {
        BrokenInvariant.unless(holds, expected, table.name());
    }

    void write(ByteWriter out) {
        TableDelta.write(TableName.write(out, table.name()), TableDelta.blank(table.name()), table);
        writeBesideTable(out);
    }

    void writeBesideTable(ByteWriter out) {
        out.number(lastColumnId)
                .list(List.copyOf(detachedRowStores), ByteWriter::text)
                .number(rowLanes.byId().size());
        rowLanes.byId().forEach((id, lane) -> lane.write(out.text(id.source).number(id.lane)));
        out.number(marks.size());
        marks.forEach((source, own) -> own.write(out.text(source)));
        intake.write(out);
        progress.write(out);
        tally.write(out);
        table.sources().forEach(source -> out.number(attachedAt(source)));
        if (out.level().has(FormatLevel.LEVEL_12)) {
            retiredKeys.write(out);
        }
    }

    static TableState read(ByteReader in) {
        return read(in, TableDelta.blank(TableName.read(in)));
    }

    /** Reads the table as its difference from {@code base}, and then what stands beside it. */
    static TableState read(ByteReader in, Table base) {
        TableState state = new TableState(
                TableDelta.read(in, base),
                in.upTo(Integer.MAX_VALUE),
                RowLanes.NONE,
                TreePSet.from(in.list(ByteReader::text)),
                TreePMap.empty(),
                LogIntake.NONE,
                Progress.NONE,
                Tally.NONE,
                TreePMap.empty(),
                RetiredKeys.NONE);
        for (long left = in.number(); left > 0; left--) {
            state = state.withRowLane(in.text(), Values.readLane(in), RowLane.read(in));
        }
        for (long left = in.number(); left > 0; left--) {
            state = state.withMarks(in.text(), Marks.read(in));
        }
        state = state.with(LogIntake.read(in));
        state = in.isFormat8()
                ? state.with(Tally.atMost(state))
                : state.with(Progress.read(in)).with(Tally.read(in));
        if (in.isFormat8()) {
            state = state.with(state.tally().countingAnewWhatIsUncounted(state));
        }
        for (Source source : state.table().sources()) {
            // An earlier release did not record it. No field of a source is older than the source.
            long schemaId = in.isFormat8() ? Fields.oldest(source.mapping()) : in.number();
            state = state.withAttached(source.name(), schemaId);
        }
        return in.level().has(FormatLevel.LEVEL_12) ? state.with(RetiredKeys.read(in)) : state;
    }
}
