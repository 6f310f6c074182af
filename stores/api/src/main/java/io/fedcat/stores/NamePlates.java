package io.fedcat.stores;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which tables of one name have used a file store's location. Stores keep a table's data under its id. If a restore loses the table,
 * nothing else leads the one that is created in its place to those rows.
 */
public interface NamePlates {
    /** @param columns for each row store, the names of the columns by their fields */
    record Plate(long tableId, Map<String, Map<String, String>> columns) {
        public static Plate of(Table table) {
            Map<String, Map<String, String>> columns = new TreeMap<>();
            for (Source source : table.sources()) {
                for (int i = 0;
                        source.kind() == SourceKind.ROWS && i < source.mapping().size();
                        i++) {
                    columns.computeIfAbsent(source.name(), any -> new TreeMap<>())
                            .put(
                                    source.mapping().get(i).name(),
                                    table.schema().columns().get(i).name());
                }
            }
            return new Plate(table.id(), columns);
        }
    }

    /** Leaves the table's plate, unless that of this schema or a later one is there. */
    void post(Table table);

    /** The newest plate of each table of this name. */
    List<Plate> all();
}
