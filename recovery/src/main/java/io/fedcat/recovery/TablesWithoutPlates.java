package io.fedcat.recovery;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.NamePlates.Plate;
import io.fedcat.stores.Stores;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * Stands in for the {@link io.fedcat.stores.NamePlates} of lost tables that only releases below format level 14 have written.
 *
 * @param named the ids of those that the operator knows to have had this table's name
 */
record TablesWithoutPlates(Set<Long> named) {
    /** Only those whose stores have their name. */
    static final TablesWithoutPlates FOLDED = new TablesWithoutPlates(Set.of());

    /** By numbers below the id of any schema. */
    Map<Long, Plate> before(Table present, LongPredicate wanted, Stores stores) {
        Set<Long> ids = new TreeSet<>(named);
        present.editStore()
                .ifPresent(files -> ids.addAll(stores.files(present, files).foldedNamesakes(wanted)));
        Map<Long, Plate> plates = new TreeMap<>();
        ids.stream().filter(wanted::test).forEach(id -> plates.put(-id, plateOf(id, present, stores)));
        return plates;
    }

    /** Each data file has the names of its own time, which may since have gone to other columns. */
    private static Plate plateOf(long tableId, Table present, Stores stores) {
        Map<String, Map<String, String>> columns = new TreeMap<>();
        present.editStore().ifPresent(files -> {
            Retention.Departed lost =
                    new Retention.Departed(0, 0, tableId, files.name(), SourceKind.FILES, files.location());
            Map<Integer, String> names =
                    ((FileStore) stores.open(present.catalogId(), present.name(), lost)).lastColumnNames();
            for (Source source : present.sources()) {
                if (source.kind() != SourceKind.LOG && source.fieldOffset() == files.fieldOffset()) {
                    Map<String, String> byField = columns.computeIfAbsent(source.name(), any -> new TreeMap<>());
                    names.forEach((field, name) -> byField.put(
                            source.kind() == SourceKind.ROWS ? Source.rowField(field) : field.toString(), name));
                }
            }
        });
        return new Plate(tableId, columns, Map.of());
    }
}
