package io.fedcat.catalog.simulation;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A row as a query sees it.
 *
 * @param origin where it first appeared, which stays with it wherever it moves
 * @param values by column id. A null is an absent entry.
 */
record Row(String origin, Map<Integer, Double> values) {
    Row with(int column, @Nullable Double value) {
        Map<Integer, Double> changed = new TreeMap<>(values);
        changed.compute(column, (id, old) -> value);
        return new Row(origin, changed);
    }

    /** What is left of a number in a column of this type. */
    static @Nullable Double fit(ColumnType type, @Nullable Double value) {
        if (value == null) {
            return null;
        }
        return switch (ScalarType.require(type).kind()) {
            case DOUBLE -> value;
            case FLOAT -> (double) value.floatValue();
            default -> Math.floor(value);
        };
    }
}
