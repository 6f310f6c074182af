package io.fedcat.harness.torture.checks.model;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A table as the documents say that it must be, and what they imply that the catalog remembers about it.
 *
 * @param table its id is the version that created it. The catalog's own ids need only be unique.
 * @param lastColumn the highest column id so far
 * @param remappedAt the version of its last remap, or 0
 * @param correctedAt the version of its last correction, or 0
 * @param corrected the corrections to rows that are still in the row store
 * @param seals those of its seals that still cover a row. Their claims may have ended.
 * @param marks how far a source had got when a column was added: a log's ends, or a row store's revisions
 * @param formerKeys those of its log that columns have lost, each with the version at which one last did
 */
public record TableState(
        Table table,
        int lastColumn,
        long remappedAt,
        long correctedAt,
        List<Corrected> corrected,
        List<Seal> seals,
        Map<Added, LaneVector> marks,
        Map<String, Long> formerKeys) {
    public record Added(String source, int column) {}

    /** @param revision the first that shows the correction */
    public record Corrected(int lane, long position, long revision) {}

    static TableState created(CreateTable create, long version) {
        List<Column> columns = new ArrayList<>();
        for (ColumnSpec spec : create.columns()) {
            columns.add(new Column(columns.size() + 1, spec.name(), spec.type(), spec.key()));
        }
        List<Source> sources = create.sources().stream()
                .map(spec -> emptySource(spec, columns, version))
                .toList();
        UpsertSpec keyed = create.upsert();
        Schema plain = new Schema(version, columns);
        Schema schema = keyed == null ? plain : new Schema(version, columns, keyed.in(plain), null);
        Table table = new Table(create.table(), version, version, schema, sources);
        return new TableState(table, columns.size(), 0, 0, List.of(), List.of(), Map.of(), Map.of());
    }

    /** The first position or revision of a lane at which a field has values. */
    public long mark(Source source, Field field, int lane) {
        LaneVector mark = marks.getOrDefault(new Added(source.name(), field.column()), LaneVector.EMPTY);
        return lane < mark.size() ? mark.get(lane) : 0;
    }

    /** The mark as a cut must show it, where a unique field has none. */
    public long shownMark(Source source, Field field, int lane) {
        return field.name().contains(SchemaRules.uniqueInfix(field.since())) ? 0 : mark(source, field, lane);
    }

    public long createdAt() {
        return table.id();
    }

    TableState with(Table changed) {
        return new TableState(changed, lastColumn, remappedAt, correctedAt, corrected, seals, marks, formerKeys);
    }

    TableState with(List<Corrected> newCorrected, List<Seal> newSeals) {
        return new TableState(
                table,
                lastColumn,
                remappedAt,
                correctedAt,
                List.copyOf(newCorrected),
                List.copyOf(newSeals),
                marks,
                formerKeys);
    }

    TableState with(String source, Bounds bounds) {
        return with(table.with(table.source(source).with(bounds)));
    }

    TableState withCorrectionAt(long version) {
        return new TableState(table, lastColumn, remappedAt, version, corrected, seals, marks, formerKeys);
    }

    TableState changedAt(long version) {
        return with(new Table(table.name(), table.id(), version, table.schema(), table.sources()));
    }

    private static Source emptySource(SourceSpec spec, List<Column> columns, long version) {
        List<Field> mapping = columns.stream()
                .map(column -> new Field(column.id(), Source.freshField(spec.kind(), 0, column), version, false))
                .toList();
        LaneVector zeros = LaneVector.zeros(spec.lanes());
        Bounds bounds = switch (spec.kind()) {
            case LOG -> new LaneBounds(zeros, zeros, LaneVector.EMPTY);
            case ROWS -> new LaneBounds(zeros, zeros, zeros);
            case FILES -> FileBounds.NONE;
        };
        return new Source(spec.name(), spec.kind(), spec.location(), 0, mapping, bounds);
    }
}
