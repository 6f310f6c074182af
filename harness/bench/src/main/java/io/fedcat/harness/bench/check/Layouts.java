package io.fedcat.harness.bench.check;

import io.fedcat.model.Limits;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What a definition or a schema change must make of a table's schema and mappings. */
final class Layouts {
    private Layouts() {}

    static Table created(CreateTable definition, long id, long version) {
        List<Column> columns = new ArrayList<>();
        definition
                .columns()
                .forEach(spec -> columns.add(new Column(columns.size() + 1, spec.name(), spec.type(), spec.key())));
        List<Source> sources = new ArrayList<>();
        for (SourceSpec spec : definition.sources()) {
            List<Field> mapping = columns.stream()
                    .map(column -> new Field(column.id(), Source.freshField(spec.kind(), 0, column), version, true))
                    .toList();
            sources.add(new Source(spec.name(), spec.kind(), spec.location(), 0, mapping, emptyBounds(spec)));
        }
        return new Table(definition.table(), id, version, new Schema(version, columns), sources);
    }

    /** @param freeId the lowest id that no column of the table has ever had */
    static Table altered(Table table, SchemaEdit edit, int freeId, Set<String> droppedKeys, long version) {
        List<Column> columns = new ArrayList<>(table.schema().columns());
        List<Source> sources = new ArrayList<>(table.sources());
        if (edit instanceof SchemaEdit.Add add) {
            Column added = new Column(freeId, add.column(), add.type(), false);
            columns.add(added);
            sources.replaceAll(source ->
                    remapped(source, fields -> fields.add(addedField(added, add, source, droppedKeys, version))));
        } else if (edit instanceof SchemaEdit.Rename rename) {
            Column old = table.schema().column(edit.column());
            columns.set(columns.indexOf(old), new Column(old.id(), rename.to(), old.type(), old.key()));
        } else if (edit instanceof SchemaEdit.Drop) {
            Column old = table.schema().column(edit.column());
            columns.remove(old);
            sources.replaceAll(source ->
                    remapped(source, fields -> fields.removeIf(field -> field.column() == old.id())));
        } else {
            throw new IllegalArgumentException("No workload makes " + edit);
        }
        return new Table(table.name(), table.id(), table.changedAt(), new Schema(version, columns), sources);
    }

    private static Bounds emptyBounds(SourceSpec spec) {
        LaneVector zeros = LaneVector.zeros(spec.lanes());
        return switch (spec.kind()) {
            case LOG -> new LaneBounds(spec.start(), spec.start(), LaneVector.EMPTY);
            case ROWS -> new LaneBounds(zeros, zeros, zeros);
            case FILES -> FileBounds.NONE;
        };
    }

    /** A log's key may still be that of a column which was renamed or dropped. */
    private static Field addedField(
            Column column, SchemaEdit.Add add, Source source, Set<String> droppedKeys, long version) {
        String name = Source.freshField(source.kind(), 0, column);
        if (source.kind() == SourceKind.LOG && add.uniqueField()) {
            name += SchemaEdit.Add.uniqueEnding(version, add.salt());
        } else if (source.kind() == SourceKind.LOG && droppedKeys.size() > Limits.ABANDONED_KEYS) {
            name += ("_" + column.id()).repeat(3);
        } else if (source.kind() == SourceKind.LOG
                && (droppedKeys.contains(name)
                        || source.mapping().stream().map(Field::name).anyMatch(name::equals))) {
            name += "_" + column.id();
        }
        return new Field(column.id(), name, version, false);
    }

    private static Source remapped(Source source, Consumer<List<Field>> edit) {
        List<Field> fields = new ArrayList<>(source.mapping());
        edit.accept(fields);
        return source.with(fields, source.marks());
    }
}
