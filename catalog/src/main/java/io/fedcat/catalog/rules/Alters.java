package io.fedcat.catalog.rules;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.history.Summaries;
import io.fedcat.catalog.tables.RetiredKeys;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.SourcePosition;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Changes a table's columns and the mapping of every source in one step. */
final class Alters {
    private final ColumnEditor columns;
    private final Map<String, MappingEditor> mappings = new LinkedHashMap<>();
    private final Table table;
    private final TableState before;
    private final Draft draft;
    private RetiredKeys retired;

    private Alters(TableState state, Draft draft) {
        this.draft = draft;
        before = state;
        retired = state.retiredKeys();
        long version = draft.version();
        table = state.table();
        columns = new ColumnEditor(table.schema().columns(), state.lastColumnId());
        table.sources()
                .forEach(source ->
                        mappings.put(source.name(), new MappingEditor(source, state.marks(source.name()), version)));
    }

    static History.Note apply(Draft draft, Alter alter) {
        TableState state = draft.get(alter.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, alter.schemaId(), draft.version());
        Alters editing = new Alters(state, draft);
        List<String> done = new ArrayList<>();
        alter.edits().forEach(edit -> done.add(editing.edit(edit)));

        boolean movesKeys = alter.edits().stream()
                .anyMatch(edit -> edit instanceof SchemaEdit.Drop || edit instanceof SchemaEdit.Remap);
        editing.define(source -> movesKeys ? NewFieldRules.rereadingTheRest(source, draft.version()) : source);
        if (movesKeys && draft.level().has(FormatLevel.LEVEL_18)) {
            MovedRests.requireNoneHoldsADropped(state, draft.get(alter.table()).table());
        }
        return new History.Note("alter", 0, Summaries.firstFew(done));
    }

    static History.Note apply(Draft draft, AddFields add) {
        TableState state = draft.get(add.table());
        SchemaFit.requireReplaceable(state.table(), add.schemaId(), draft.version());
        NewFields setting = NewFieldRules.after(state, add);
        Alters editing = new Alters(state, draft);
        List<String> done = new ArrayList<>();
        add.fields().forEach(field -> done.add(editing.addField(add.source(), field)));
        editing.define(source -> source.name().equals(add.source()) ? source.taking(setting) : source);
        return new History.Note("alter", 0, Summaries.firstFew(done));
    }

    private void define(UnaryOperator<Source> lastStep) {
        List<Source> sources = mappings.values().stream()
                .map(MappingEditor::build)
                .map(lastStep)
                .toList();
        Table altered = Definitions.redefined(table, draft.version(), columns.build(), sources);
        if (draft.isInherited(table)) {
            altered = FormerFields.withNoMoreUnplaced(table, altered);
        }
        KeyedDefinition.require(altered);
        TableState next = before.with(altered, columns.lastId()).with(retired);
        for (Map.Entry<String, MappingEditor> mapping : mappings.entrySet()) {
            next = next.withMarks(mapping.getKey(), mapping.getValue().marks());
        }
        draft.define(NewFieldRules.withDropped(next));
    }

    private String addField(String log, AddFields.Added field) {
        Column added = columns.add(field.column(), field.type(), false);
        boolean besideAttached = table.sources().stream().anyMatch(Source::showsAttachedTable);
        mappings.forEach((source, mapping) -> {
            if (source.equals(log)) {
                mapping.addAt(added, field.field(), draft.level());
            } else {
                mapping.add(added, "", besideAttached, table.schema().recordFormat(), formerKeys());
            }
        });
        return "add %s %.200s for a new field".formatted(added.name(), added.type());
    }

    /** Makes one edit, and says what it was. */
    private String edit(SchemaEdit edit) {
        if (edit instanceof SchemaEdit.Add add) {
            Column added = columns.add(add.column(), add.type(), false);
            String ending = add.uniqueField()
                    ? SchemaEdit.Add.uniqueEnding(draft.version(), add.salt() == 0 ? draft.salt() : add.salt())
                    : "";
            boolean besideAttached = table.sources().stream().anyMatch(Source::showsAttachedTable);
            mappings.values()
                    .forEach(mapping -> mapping.add(
                            added, ending, besideAttached, table.schema().recordFormat(), formerKeys()));
            if (draft.level().has(FormatLevel.LEVEL_18)) {
                settleKeys(added, add);
            }
            return "add %s %.200s".formatted(added.name(), added.type());
        }
        Column column = columns.get(edit.column());
        if (edit instanceof SchemaEdit.Rename rename) {
            columns.rename(column, rename.to());
            return "rename " + column.name() + " to " + rename.to();
        }
        if (edit instanceof SchemaEdit.Widen widen) {
            columns.widen(column, widen.type());
            if (column.type().kind() == ColumnType.Kind.FLOAT) {
                mappings.forEach(
                        (source, mapping) -> mapping.widenFloat(column, before.attachedAt(table.source(source))));
            } else if (column.type().kind() == ColumnType.Kind.NESTED) {
                if (draft.level().has(FormatLevel.LEVEL_15)) {
                    UnreadFields.requireSuited(table, column, widen.type());
                }
                mappings.values().forEach(mapping -> mapping.expose(column));
            }
            return "widen %s to %.200s".formatted(column.name(), widen.type());
        }
        if (edit instanceof SchemaEdit.Remap remap) {
            if (column.type().kind() == ColumnType.Kind.NESTED
                    && table.source(remap.source()).kind() == SourceKind.FILES) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected a scalar column to remap in the files of '%s'; found '%s', whose inner fields no other field has",
                        remap.source(), column.name());
            }
            KeyedRules.requireRemappable(table, table.source(remap.source()), column);
            if (draft.level().has(FormatLevel.LEVEL_18)) {
                KeyedRules.requireComparableOrder(table, table.source(remap.source()), column, remap.field());
            }
            MappingEditor mapping =
                    requireNonNull(mappings.get(table.source(remap.source()).name()));
            mapping.keyOf(column).ifPresent(this::abandon);
            SourcePosition start = Optional.ofNullable(FormerFields.resolved(remap.since(), table))
                    .or(() -> mapping.fieldWithAStart(column).map(field -> FormerFields.keptBy(remap, field, table)))
                    .orElse(null);
            mapping.map(column, remap.field(), draft.level());
            mapping.startAt(column, start);
            return "remap " + column.name() + " in " + remap.source();
        }
        columns.drop(column);
        // The producers of a detached log may return with it.
        Optional.ofNullable(before.intake().formerKeys().get(column.id())).ifPresent(this::abandon);
        for (MappingEditor mapping : mappings.values()) {
            mapping.keyOf(column).ifPresent(this::abandon);
            mapping.drop(column);
        }
        return "drop " + column.name();
    }

    private void settleKeys(Column added, SchemaEdit.Add add) {
        if (draft.isInherited(table) && hasItsNameAsKey(added)) {
            FormerFields.requireNamedIfUnknown(add, before);
        }
        SourcePosition start = FormerFields.resolved(add.since(), table);
        String named = add.field();
        for (MappingEditor mapping : mappings.values()) {
            if (named != null) {
                mapping.nameAdded(added, named);
            }
            mapping.startAt(added, start);
        }
        if (named != null || (table.schema().recordFormat() == Upsert.Format.DEBEZIUM && !add.uniqueField())) {
            String key = mappings.values().stream()
                    .flatMap(mapping -> mapping.keyOf(added).stream())
                    .findFirst()
                    // That which a log gets when it is attached again.
                    .orElse(table.schema().recordFormat().pathOf(added.name()));
            FormerFields.requireNoneAt(key, add, table, retired);
        }
    }

    /** A key that is known to be a former one has been avoided already, by the column's id. */
    private boolean hasItsNameAsKey(Column added) {
        return mappings.values().stream()
                .flatMap(mapping -> mapping.keyOf(added).stream())
                .anyMatch(table.schema().recordFormat().pathOf(added.name())::equals);
    }

    private void abandon(String key) {
        if (draft.level().has(FormatLevel.LEVEL_15) && !SchemaEdit.Add.isUnique(key)) {
            retired = retired.abandoning(key);
        }
    }

    /** Debezium can send a column only under its name, so there a position parts it from a former one. */
    private @Nullable Predicate<String> formerKeys() {
        return draft.level().has(FormatLevel.LEVEL_15) && table.schema().recordFormat() != Upsert.Format.DEBEZIUM
                ? retired::mayStillBeSent
                : null;
    }
}
