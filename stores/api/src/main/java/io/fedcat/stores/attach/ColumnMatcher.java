package io.fedcat.stores.attach;

import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.attach.ExistingTable.ExistingField;
import io.fedcat.stores.error.StoreException;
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
        int lastId = Source.LAST_OWNER_FIELD;
        for (Column column : table.schema().columns()) {
            try {
                Optional<ExistingField> field = fieldOf(column, kept);
                requireFit(column, field);
                mapping.put(
                        column.name(),
                        Integer.toString(field.isPresent() ? field.get().id() : ++lastId));
            } catch (StoreException mismatch) {
                problems.add("'" + column.name() + "' " + mismatch.getMessage());
            }
        }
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
        return new SourceSpec(
                name, SourceKind.FILES, existing.location(), 0, LaneVector.EMPTY, existing.snapshot(), lastId, mapping);
    }

    /** Field ids by column id. */
    private Map<Integer, Integer> fieldsToKeep(Source old) {
        Map<Integer, Integer> kept = new HashMap<>();
        if (old.showsAttachedTable()
                && existing.isSameTableAs(Objects.requireNonNull(old.files().snapshot()))) {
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

    private static void requireFit(Column column, Optional<ExistingField> field) {
        if (field.isPresent() && !field.get().fits(column.type())) {
            throw new StoreException("needs a field of type %s or narrower; found %s"
                    .formatted(column.type(), field.get().typeName()));
        }
        if (field.isPresent() && field.get().misfit() != null) {
            throw new StoreException("needs its field as a %s in every file, but %s. Have the owner rewrite that file"
                    .formatted(field.get().typeName(), field.get().misfit()));
        }
        if (column.key() && field.filter(ExistingField::inEveryFile).isEmpty()) {
            throw new StoreException("is a key, so it needs a field that every file has");
        }
    }

    private static String advice(Column column, String field) {
        String map = "Give --map %s=%s".formatted(column.name(), field);
        return column.key() ? map : map + ", or --absent " + column.name() + " if it is to be null in these rows";
    }
}
