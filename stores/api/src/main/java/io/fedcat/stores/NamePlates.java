package io.fedcat.stores;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which tables of one name have used a location. Stores keep a table's data under its id. If a restore loses the table,
 * nothing else leads the one that is created in its place to those rows.
 */
public interface NamePlates {
    /** @param columns for each row or file store, the names of the columns by their fields */
    record Plate(long tableId, Map<String, Map<String, String>> columns) {
        public static Plate of(Table table) {
            Map<String, Map<String, String>> columns = new TreeMap<>();
            for (Source source : table.sources()) {
                for (int i = 0;
                        source.kind() != SourceKind.LOG
                                && !source.showsAttachedTable()
                                && i < source.mapping().size();
                        i++) {
                    columns.computeIfAbsent(source.name(), any -> new TreeMap<>())
                            .put(
                                    source.mapping().get(i).name(),
                                    table.schema().columns().get(i).name());
                }
            }
            return new Plate(table.id(), columns);
        }

        /** One that is half written still leads to its table. */
        public static Plate parse(long tableId, byte[] json) {
            try {
                return new Plate(tableId, Json.readReply(json, Plate.class).columns());
            } catch (CatalogException halfWritten) {
                return new Plate(tableId, Map.of());
            }
        }
    }

    /** The name under which a plate is stored. */
    record Posted(String name, long tableId, long schemaId) {
        private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-.*");

        public static String newName(Table table) {
            return table.id() + "-" + table.schema().id() + "-" + UUID.randomUUID();
        }

        public static List<Posted> among(Collection<String> names) {
            return names.stream()
                    .map(NAME::matcher)
                    .filter(Matcher::matches)
                    .map(name -> new Posted(name.group(), Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                    .toList();
        }
    }

    /** Leaves the table's plate, unless that of this schema or a later one is there. */
    void post(Table table);

    /** The plates of the tables of this name, by the ids of their schemas. */
    Map<Long, Plate> all();
}
