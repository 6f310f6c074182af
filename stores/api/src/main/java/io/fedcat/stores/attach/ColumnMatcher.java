package io.fedcat.stores.attach;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.attach.ExistingTable.ExistingField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Matches a table's columns to the fields of an Iceberg table that is to be attached. It never guesses: a column has a
 * field of exactly its name, or the operator says which field it has or that it has none.
 */
public final class ColumnMatcher {
    private final ExistingTable existing;
    private final Table table;
    private final Map<Column, String> named = new HashMap<>();
    private final Set<Column> absent = new HashSet<>();

    /**
     * @param fieldNames by column name, for the columns whose fields have other names
     * @param absentColumns the names of the columns that are to be null in the attached rows
     */
    public ColumnMatcher(
            ExistingTable existing, Table table, Map<String, String> fieldNames, List<String> absentColumns) {
        this.existing = existing;
        this.table = table;
        fieldNames.forEach((column, field) -> named.put(table.schema().column(column), field));
        absentColumns.forEach(column -> absent.add(table.schema().column(column)));
    }

    /**
     * The source that shows the snapshot. If the table has a source of this name that shows an earlier snapshot of the
     * same Iceberg table, each column keeps its field, whatever either has been renamed to since.
     *
     * @throws StoreException that lists every column which does not match
     */
    public SourceSpec asSource(String name) {
        Map<Integer, Integer> kept = table.find(name).map(this::fieldsToKeep).orElse(Map.of());
        Map<String, String> mapping = new HashMap<>();
        List<String> problems = new ArrayList<>();
        Optional<Source> old = table.find(name).filter(source -> !kept.isEmpty());
        Optional<FieldNotes> earlier = old.map(source ->
                new FieldNotes(ManifestListPointer.parse(snapshotOf(source).metadata())
                        .map(ManifestListPointer::ids)
                        .orElse(Map.of())));
        Map<String, Integer> notes = new HashMap<>();
        int lastId = Source.LAST_OWNER_FIELD;
        for (Column column : table.schema().columns()) {
            try {
                Optional<ExistingField> field = fieldOf(column, kept);
                if (field.isPresent()) {
                    notes.putAll(InnerFields.match(
                            column.type(), field.get(), earlier.filter(any -> !named.containsKey(column))));
                } else if (!absent.contains(column) && isUndecided(column, old.orElseThrow(), earlier.orElseThrow())) {
                    requireNoNamesake(column, kept);
                    notes.put(FieldNotes.keyOfUndecided(column.id()), ManifestListPointer.NO_FIELD);
                }
                if (column.key() && field.filter(ExistingField::inEveryFile).isEmpty()) {
                    throw new StoreException("is a key, so it needs a field that every file has");
                }
                mapping.put(
                        column.name(),
                        Integer.toString(field.isPresent() ? field.get().id() : ++lastId));
            } catch (StoreException mismatch) {
                problems.add("'" + column.name() + "' " + mismatch.getMessage());
            }
        }
        existing.fields().stream()
                .filter(field -> !mapping.containsValue(Integer.toString(field.id())))
                .forEach(field -> notes.putAll(InnerFields.ofUnread(field)));
        if (lastId - Source.LAST_OWNER_FIELD == table.schema().columns().size()) {
            problems.add("every column would be null");
        }
        if (!problems.isEmpty()) {
            throw new StoreException(
                    "expected the columns of %s to match the Iceberg table at %s, whose fields are %s; found:\n  %s"
                            .formatted(
                                    table.name(),
                                    existing.location(),
                                    existing.fields().stream()
                                            .map(ExistingField::name)
                                            .toList(),
                                    String.join("\n  ", problems)));
        }
        SourceSpec.ExistingSnapshot snapshot = new SourceSpec.ExistingSnapshot(
                existing.snapshotId(), existing.pointer().withMore(notes).toString());
        return new SourceSpec(
                name, SourceKind.FILES, existing.location(), 0, LaneVector.EMPTY, snapshot, lastId, mapping);
    }

    /** Field ids by column id. */
    private Map<Integer, Integer> fieldsToKeep(Source old) {
        Map<Integer, Integer> kept = new HashMap<>();
        if (old.showsAttachedTable() && existing.isSameTableAs(snapshotOf(old))) {
            old.mapping().forEach(field -> kept.put(field.column(), Integer.valueOf(field.name())));
        }
        return kept;
    }

    private Optional<ExistingField> fieldOf(Column column, Map<Integer, Integer> kept) {
        if (absent.contains(column)) {
            return Optional.empty();
        }
        Integer keptId = kept.get(column.id());
        if (keptId == null || named.containsKey(column)) {
            return Optional.of(fieldNamed(named.getOrDefault(column, column.name()), column));
        }
        Optional<ExistingField> field =
                existing.fields().stream().filter(each -> each.id() == keptId).findAny();
        if (field.isEmpty() && keptId <= Source.LAST_OWNER_FIELD) {
            throw new StoreException("has the field id %d, which the Iceberg table no longer has. %s"
                    .formatted(keptId, advice(column, "FIELD")));
        }
        return field;
    }

    private ExistingField fieldNamed(String name, Column column) {
        List<ExistingField> alike = existing.fields().stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .toList();
        return alike.stream()
                .filter(field -> field.name().equals(name))
                .findAny()
                .orElseThrow(() -> new StoreException(
                        alike.isEmpty()
                                ? "finds no field named '%s'. %s".formatted(name, advice(column, "FIELD"))
                                : "differs in case from the field '%s'. %s"
                                        .formatted(
                                                alike.get(0).name(),
                                                advice(column, alike.get(0).name()))));
    }

    private static Snapshot snapshotOf(Source attached) {
        return Objects.requireNonNull(attached.files().snapshot());
    }

    /** Whether it was added beside the attached table, and has since been given neither a field nor none. */
    private static boolean isUndecided(Column column, Source old, FieldNotes earlier) {
        return earlier.ids().containsKey(FieldNotes.keyOfUndecided(column.id()))
                || old.mapping().stream()
                        .anyMatch(field -> field.column() == column.id()
                                && field.since() > snapshotOf(old).schemaId());
    }

    private void requireNoNamesake(Column column, Map<Integer, Integer> kept) {
        for (ExistingField field : existing.fields()) {
            if (field.name().equalsIgnoreCase(column.name()) && !kept.containsValue(field.id())) {
                throw new StoreException(
                        "was added after the attachment, and would be null although there is a field '%s'. Attach again with --replace. %s"
                                .formatted(field.name(), advice(column, field.name())));
            }
        }
    }

    private static String advice(Column column, String field) {
        String map = "Give --map %s=%s".formatted(column.name(), field);
        return column.key() ? map : map + ", or --absent " + column.name() + " if it is to be null in these rows";
    }
}
