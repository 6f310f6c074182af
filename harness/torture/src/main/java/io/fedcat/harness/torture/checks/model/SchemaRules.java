package io.fedcat.harness.torture.checks.model;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** What an alter does to a table. The workload sends only edits that fit the schema which they name. */
final class SchemaRules {
    private final long version;
    private final List<Column> columns;
    private final List<Source> sources;
    private final Map<TableState.Added, LaneVector> marks;
    private Map<String, Long> formerKeys;
    private int lastColumn;
    private long remappedAt;

    private SchemaRules(TableState state, long version) {
        this.version = version;
        this.columns = new ArrayList<>(state.table().schema().columns());
        this.sources = new ArrayList<>(state.table().sources());
        this.marks = new HashMap<>(state.marks());
        this.formerKeys = state.formerKeys();
        this.lastColumn = state.lastColumn();
        this.remappedAt = state.remappedAt();
    }

    static TableState alter(TableState state, List<SchemaEdit> edits, long version) {
        SchemaRules draft = new SchemaRules(state, version);
        edits.forEach(draft::edit);
        Table old = state.table();
        Table table = new Table(old.name(), old.id(), version, new Schema(version, draft.columns), draft.sources);
        return new TableState(
                table,
                draft.lastColumn,
                draft.remappedAt,
                state.correctedAt(),
                state.corrected(),
                state.seals(),
                draft.marks,
                draft.formerKeys);
    }

    static String uniqueInfix(long schemaId) {
        return "__v" + schemaId + "_";
    }

    private static Source withMapping(Source source, List<Field> mapping) {
        return new Source(
                source.name(), source.kind(), source.location(), source.fieldOffset(), mapping, source.bounds());
    }

    private void edit(SchemaEdit edit) {
        if (edit instanceof SchemaEdit.Add add) {
            lastColumn++;
            Column column = new Column(lastColumn, add.column(), add.type(), false);
            columns.add(column);
            editMappings((source, mapping) -> mapping.add(addedField(source, column, add)));
            // No cut shows where a unique field begins, but work under an older schema must still stop there.
            sources.forEach(source -> marks.put(new TableState.Added(source.name(), column.id()), reached(source)));
            return;
        }
        int index = columns.stream().map(Column::name).toList().indexOf(edit.column());
        Column old = columns.get(index);
        if (edit instanceof SchemaEdit.Rename rename) {
            columns.set(index, new Column(old.id(), rename.to(), old.type(), old.key()));
        } else if (edit instanceof SchemaEdit.Widen widen) {
            columns.set(index, new Column(old.id(), old.name(), widen.type(), old.key()));
        } else if (edit instanceof SchemaEdit.Remap remap) {
            remappedAt = version;
            editMappings((source, mapping) -> {
                if (source.name().equals(remap.source())) {
                    lose(source, mapping.set(index, new Field(old.id(), remap.field(), version, true)));
                    marks.remove(new TableState.Added(source.name(), old.id()));
                }
            });
        } else {
            columns.remove(index);
            editMappings((source, mapping) -> lose(source, mapping.remove(index)));
        }
    }

    private void lose(Source source, Field field) {
        if (source.kind() == SourceKind.LOG && !field.name().contains(uniqueInfix(field.since()))) {
            formerKeys = new HashMap<>(formerKeys);
            formerKeys.put(field.name(), version);
        }
    }

    private Field addedField(Source source, Column column, SchemaEdit.Add add) {
        if (add.uniqueField() && source.kind() == SourceKind.LOG) {
            return new Field(
                    column.id(), column.name() + uniqueInfix(version) + Long.toHexString(add.salt()), version, false);
        }
        String fresh = Source.freshField(source.kind(), source.fieldOffset(), column);
        boolean taken = (source.kind() == SourceKind.LOG && formerKeys.containsKey(fresh))
                || source.mapping().stream().anyMatch(field -> field.name().equals(fresh));
        return new Field(column.id(), taken ? fresh + "_" + column.id() : fresh, version, false);
    }

    private static LaneVector reached(Source source) {
        return switch (source.kind()) {
            case LOG -> source.lanes().end();
            case ROWS -> source.lanes().revision();
            case FILES -> LaneVector.EMPTY;
        };
    }

    private void editMappings(BiConsumer<Source, List<Field>> edit) {
        sources.replaceAll(source -> {
            List<Field> mapping = new ArrayList<>(source.mapping());
            edit.accept(source, mapping);
            return withMapping(source, mapping);
        });
    }
}
