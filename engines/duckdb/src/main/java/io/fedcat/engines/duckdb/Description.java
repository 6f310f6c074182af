package io.fedcat.engines.duckdb;

import io.fedcat.data.row.DuckDbText;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import java.nio.charset.StandardCharsets;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * What a query would return, and what it must be given, as found without reading a row.
 *
 * @param parameterTypes DuckDB's name for the type of each {@code ?} or {@code $1}, in order
 * @param shape a hash that differs if a change of schema may have altered the columns or the parameters
 */
public record Description(List<ResultColumn> columns, List<String> parameterTypes, String shape) {
    /** A table's columns, as a query of all of them would return them. */
    public static List<ResultColumn> columnsOf(List<Column> columns) {
        return columns.stream()
                .map(column -> new ResultColumn(column.name(), DuckDbText.typeInResults(column.type())))
                .toList();
    }

    static Description of(PreparedStatement statement, List<Table> tables) throws SQLException {
        ParameterMetaData parameters = statement.getParameterMetaData();
        List<String> types = new ArrayList<>();
        for (int parameter = 1; parameter <= parameters.getParameterCount(); parameter++) {
            types.add(parameters.getParameterTypeName(parameter));
        }
        List<ResultColumn> columns = QueryResult.columnsOf(statement.getMetaData());
        // If DuckDB cannot infer a parameter's type, it describes no column. Any change of a table's columns then
        // counts.
        Object decisive = columns.stream().anyMatch(column -> column.type().equals("UNKNOWN"))
                ? tables.stream()
                        .map(table -> columnsOf(table.schema().columns()))
                        .toList()
                : columns;
        UUID shape = UUID.nameUUIDFromBytes((decisive + " " + types).getBytes(StandardCharsets.UTF_8));
        return new Description(columns, List.copyOf(types), shape.toString());
    }
}
