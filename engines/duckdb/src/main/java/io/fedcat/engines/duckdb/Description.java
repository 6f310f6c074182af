package io.fedcat.engines.duckdb;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.model.schema.Column;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What a query would return, and what it must be given, as found without reading a row.
 *
 * @param parameterTypes DuckDB's name for the type of each {@code ?} or {@code $1}, in order
 */
public record Description(List<ResultColumn> columns, List<String> parameterTypes) {
    /** A table's columns, as a query of all of them would return them. */
    public static List<ResultColumn> columnsOf(List<Column> columns) {
        return columns.stream()
                .map(column ->
                        new ResultColumn(column.name(), Sql.type(column.type()).toUpperCase(Locale.ROOT)))
                .toList();
    }

    static Description of(PreparedStatement statement) throws SQLException {
        ParameterMetaData parameters = statement.getParameterMetaData();
        List<String> types = new ArrayList<>();
        for (int parameter = 1; parameter <= parameters.getParameterCount(); parameter++) {
            types.add(parameters.getParameterTypeName(parameter));
        }
        return new Description(QueryResult.columnsOf(statement.getMetaData()), List.copyOf(types));
    }
}
