package io.fedcat.workers.recovery;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.NamePlates.Plate;
import io.fedcat.stores.Stores;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Stands in for the {@link io.fedcat.stores.NamePlates} of lost tables that only releases below format level 14 have written.
 *
 * @param named the ids of those that the operator knows to have had this table's name
 */
record TablesWithoutPlates(Set<Long> named) {
    /** Only those whose stores have their name. */
    static final TablesWithoutPlates FOLDED = new TablesWithoutPlates(Set.of());

    /** By numbers below the id of any schema, so that a real plate is newer. */
    Map<Long, Plate> before(Table present, long restoredAt, Stores stores) {
        Map<Long, Plate> plates = new TreeMap<>();
        named.forEach(id -> plates.put(-id, plateOf(id, Map.of(), present)));
        if (present.id() > restoredAt) {
            present.editStore()
                    .ifPresent(files -> stores.files(present, files)
                            .foldedNamesakes(id -> id < restoredAt)
                            .forEach((id, names) -> plates.put(-id, plateOf(id, names, present))));
        }
        return plates;
    }

    /** A data file names its columns itself. */
    private static Plate plateOf(long tableId, Map<Integer, String> names, Table present) {
        Map<String, String> byField = new TreeMap<>();
        names.forEach((column, name) -> byField.put(Source.rowField(column), name));
        Map<String, Map<String, String>> columns = new TreeMap<>();
        present.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS
                        && present.editStore()
                                .filter(files -> files.fieldOffset() == source.fieldOffset())
                                .isPresent())
                .forEach(source -> columns.put(source.name(), byField));
        return new Plate(tableId, columns, Map.of());
    }
}
