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
        JsonNode statement = trial.tree().at(STATEMENT);
        if (statement.path("table").isObject()) {
            refuseStarOf(nameOf(statement.path("table")), statement);
        }
    }

    /** In the query that runs for the statement, the star would stand for the row's origin too. */
    private static void refuseStarOf(String alias, JsonNode node) {
        String type = node.path("type").asText();
        if (type.equals("STAR") && node.path("relation_name").asText().equalsIgnoreCase(alias)) {
            throw new QueryException(
                    "expected no %1$s.* of the table that is changed, which is not supported. Write unnest(%1$s)"
                            .formatted(alias));
        }
        if (!(type.equals("SELECT_NODE") && has(node.path("from_table"), alias))) {
            node.forEach(child -> refuseStarOf(alias, child));
        }
    }

    private static boolean has(JsonNode from, String name) {
        return from.path("type").asText().equals("JOIN")
                ? has(from.path("left"), name) || has(from.path("right"), name)
                : nameOf(from).equalsIgnoreCase(name);
    }

    private static String nameOf(JsonNode table) {
        String alias = table.path("alias").asText();
        return alias.isEmpty() ? Schemas.withoutOrigins(table.path("table_name").asText()) : alias;
    }
}
