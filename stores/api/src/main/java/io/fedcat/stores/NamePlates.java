package io.fedcat.stores;

import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Which tables of one name have used a location. Stores keep a table's data under its id. If a restore loses the table,
 * nothing else leads the one that is created in its place to those rows.
 */
public interface NamePlates {
    /** @param columns for each row or file store, the names of the columns by their fields
     * @param mappings for each log and row store, also some that were detached, its last fields */
    record Plate(
            long tableId,
            Map<String, Map<String, String>> columns,
            @Omittable Map<String, List<Field>> mappings) {
        private static final int MOST_MAPPINGS = 32;

        /** @param earlier the plates of this table that it replaces */
        public static Plate of(Table table, Stream<Plate> earlier) {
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
            Map<String, List<Field>> mappings = new TreeMap<>();
            table.sources().stream()
                    .filter(source -> source.kind() != SourceKind.FILES)
                    .forEach(source -> mappings.put(source.name(), List.copyOf(source.mapping())));
            earlier.flatMap(plate -> plate.mappings.entrySet().stream())
                    .sorted(Comparator.comparingLong(source -> -source.getValue().stream()
                            .mapToLong(Field::since)
                            .max()
                            .orElse(0)))
                    .limit(MOST_MAPPINGS)
                    .forEach(source -> mappings.putIfAbsent(source.getKey(), source.getValue()));
            return new Plate(table.id(), columns, mappings);
        }

        /** One that is half written still leads to its table. */
        public static Plate parse(long tableId, byte[] json) {
            try {
                Plate read = Json.readReply(json, Plate.class);
                return new Plate(tableId, read.columns, read.mappings);
            } catch (CatalogException halfWritten) {
                return new Plate(tableId, Map.of(), Map.of());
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
