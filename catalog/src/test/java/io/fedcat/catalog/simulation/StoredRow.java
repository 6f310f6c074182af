package io.fedcat.catalog.simulation;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A row as a store keeps it: by field, with more fields than any mapping shows. */
record StoredRow(String origin, int lane, long position, Map<String, Double> fields) {
    static final List<String> NAMES = List.of("a", "b", "c", "d");
    static final int FIELD_OFFSET = 2;

    /** The fields that hold values whether or not a column is mapped to them. A remap exposes those. */
    static List<String> foreignFields(SourceKind kind) {
        return switch (kind) {
            case LOG -> NAMES;
            case ROWS -> List.of("old1", "old2");
            case FILES -> List.of("1", "2");
        };
    }

    /** A log's record. Its numbers have more digits than a float holds. */
    static StoredRow record(String location, int lane, long position, Map<String, Long> laterKeys) {
        String origin = location + "/" + lane + "/" + position;
        Map<String, Double> fields = new HashMap<>();
        NAMES.forEach(key -> fields.put(key, arbitrary(origin + key) + 0.1));
        laterKeys.forEach((key, first) -> {
            if (position >= first) {
                fields.put(key, arbitrary(origin + key) + 0.1);
            }
        });
        return new StoredRow(origin, lane, position, fields);
    }

    /** @param salt makes the unmapped fields differ in each copy, since no writer carries them over */
    static StoredRow written(Row row, Source target, int lane, long position, long salt) {
        Map<String, Double> fields = new HashMap<>();
        foreignFields(target.kind()).forEach(field -> fields.put(field, arbitrary(row.origin() + field + salt)));
        target.mapping()
                .forEach(field ->
                        fields.compute(field.name(), (name, old) -> row.values().get(field.column())));
        return new StoredRow(row.origin(), lane, position, fields);
    }

    Row read(Schema schema, Source source) {
        Map<Integer, Double> values = new TreeMap<>();
        Map<Integer, Long> firstPositions = source.marks().firstPositions(lane);
        for (int i = 0; i < schema.columns().size(); i++) {
            Column column = schema.columns().get(i);
            Field field = source.mapping().get(i);
            if (source.kind() != SourceKind.LOG || position >= firstPositions.getOrDefault(column.id(), 0L)) {
                ColumnType type = field.wasFloatAt(lane, position) ? ColumnType.parse("float") : column.type();
                values.compute(column.id(), (id, old) -> Row.fit(type, fields.get(field.name())));
            }
        }
        return new Row(origin, values);
    }

    private static double arbitrary(String seed) {
        return Math.floorMod(seed.hashCode(), 100_000);
    }
}
