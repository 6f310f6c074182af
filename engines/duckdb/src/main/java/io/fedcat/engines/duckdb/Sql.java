package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import io.fedcat.data.row.DuckDbText;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.List;

/** How DuckDB spells the model's names, strings and types. */
public final class Sql {
    private Sql() {}

    public static String name(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static String string(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    public static String type(ColumnType type) {
        return DuckDbText.type(type);
    }

    /** An item of a select list that has the name and type of {@code column}. */
    static String as(String expression, Column column) {
        return "CAST(%s AS %s) AS %s".formatted(expression, type(column.type()), name(column.name()));
    }

    static String createTable(String name, List<Column> columns) {
        return columns.stream()
                .map(column -> name(column.name()) + " " + type(column.type()))
                .collect(joining(", ", "CREATE TABLE " + name + " (", ")"));
    }
}
