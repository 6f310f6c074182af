package io.fedcat.statements;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.Sql;
import io.fedcat.engines.duckdb.SqlToken;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a statement's values their columns' types, by DuckDB's casts. Two of those would lose data, and are kept away: that of a struct drops
 * a field which the column lacks, and that of a text to a nested type knows none of JSON's escapes.
 */
final class NewValues {
    private static final String NESTED = "list_transform([%s], lambda v: {'type': typeof(v),"
            + " 'json': CASE WHEN typeof(v) IN ('VARCHAR', 'JSON') THEN v::VARCHAR END,"
            + " 'value': CASE WHEN typeof(v) NOT IN ('VARCHAR', 'JSON') THEN v::%s END})[1]";

    private final List<Column> columns;
    private final int[] nested;
    private final Set<Map.Entry<Integer, String>> soundTypes = new HashSet<>();

    /** @param filled the columns whose values have passed through {@link #cast} */
    NewValues(Schema schema, List<Column> filled) {
        this.columns = List.copyOf(schema.columns());
        this.nested = filled.stream()
                .filter(column -> column.type() instanceof NestedType)
                .mapToInt(columns::indexOf)
                .toArray();
    }

    /** The SQL whose result {@link #read} takes. */
    static String cast(String expression, ColumnType type) {
        return (type instanceof NestedType ? NESTED : "CAST(%s AS %s)")
                .formatted("(" + expression + ")", Sql.type(type));
    }

    /** The select list for a whole row, from an expression for each column that is filled. */
    static String row(
            Schema schema, List<Column> filled, IntFunction<String> expression, Function<Column, String> otherwise) {
        Map<Column, String> given = new HashMap<>();
        for (int i = 0; i < filled.size(); i++) {
            given.put(filled.get(i), expression.apply(i));
        }
        return schema.columns().stream()
                .map(column -> given.getOrDefault(column, otherwise.apply(column)))
                .collect(joining(", "));
    }

    /** @param results one for each column */
    List<@Nullable Object> read(List<@Nullable Object> results) {
        if (results.size() != columns.size()) {
            throw new QueryException("expected one value from each expression; found %d for %d columns"
                    .formatted(results.size(), columns.size()));
        }
        List<@Nullable Object> values = new ArrayList<>(results);
        for (int place : nested) {
            Map<?, ?> parts = (Map<?, ?>) requireNonNull(results.get(place));
            String type = String.valueOf(parts.get("type"));
            Object value = parts.get("value");
            if (value != null && soundTypes.add(Map.entry(place, type))) {
                requireWhole(Words.of(type), columns.get(place).type(), columns.get(place));
            }
            values.set(place, value == null ? parts.get("json") : value);
        }
        return values;
    }

    /** @param given DuckDB's name for a type that it has cast */
    private static void requireWhole(Words given, ColumnType type, Column column) {
        if (!(type instanceof NestedType) || given.sql().equals("\"NULL\"")) {
            return;
        }
        List<NestedType.Child> children = type.children();
        int last = given.size() - 1;
        if (type instanceof NestedType.ListOf list && given.get(last).text().startsWith("[")) {
            requireWhole(given.upTo(last), list.element(), column);
        } else if (last == 1 && given.startsWith("STRUCT")) {
            for (Words field : given.inside(1).items()) {
                requireWhole(field.from(1), typeUnder(field.get(0), type, column), column);
            }
        } else if (last == 1 && (given.startsWith("MAP") || given.startsWith("TUPLE"))) {
            List<Words> parts = given.inside(1).items();
            for (int i = 0; i < parts.size(); i++) {
                requireWhole(
                        parts.get(i),
                        children.get(Math.min(i, children.size() - 1)).type(),
                        column);
            }
        } else {
            throw ErrorCode.MALFORMED.exception(
                    "in column '%s', expected %.300s; found %.100s. Cast it, or give the column's whole value as JSON",
                    column.name(), type, given.sql());
        }
    }

    private static ColumnType typeUnder(SqlToken name, ColumnType type, Column column) {
        if (type instanceof NestedType.MapOf map) {
            return map.value();
        }
        return type.children().stream()
                .filter(field -> name.names(field.name()))
                .findFirst()
                .orElseThrow(() -> ErrorCode.MALFORMED.exception(
                        "in column '%s', expected only the fields of %.300s; found '%.100s'",
                        column.name(), type, name.name()))
                .type();
    }
}
