package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import java.util.List;

/** An UPDATE, a DELETE or an INSERT that DuckDB binds against empty tables, and never runs. */
final class TrialStatement {
    private static final String STATEMENT = "/statements/0/node/cte_map/map/0/value/query_node";

    private TrialStatement() {}

    /** Only as a part of a query does a statement get a syntax tree. */
    static String asQuery(String statement) {
        return "WITH \"statement$\" AS (" + statement + "\n) SELECT 1";
    }

    /** The tree as if the statement were a SELECT, so that it can be checked as a query's is. */
    static JsonNode treeOfClauses(ParsedQuery trial) {
        JsonNode tree = trial.tree().deepCopy();
        tree.withObject(STATEMENT).put("type", "SELECT_NODE");
        return tree;
    }

    /** @param tables those that it names */
    static void bind(Database database, ParsedQuery trial, List<Table> tables, Table target) {
        Schemas schemas = trial.schemas();
        // DuckDB would at once cast a constant, and so take JSON for its own form of a nested value.
        List<Column> filled = target.schema().columns().stream()
                .map(column -> column.type() instanceof NestedType
                        ? new Column(column.id(), column.name(), ColumnType.of(ColumnType.Kind.STRING), false)
                        : column)
                .toList();
        database.execute(Sql.createTable(SqlEngine.insertTarget(target.name()), filled));
        tables.forEach(
                table -> database.execute(Sql.createTable(schemas.nameOf(table.name()), schemas.columnsOf(table))));
        database.requireBinding(trial.text());
    }
}
