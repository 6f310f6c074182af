package io.fedcat.engines.duckdb;

import static io.fedcat.engines.duckdb.PlainNames.lowerCase;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks the syntax tree of a query in the {@link Sandbox}. Whatever can produce rows must be on a list of what is allowed, so
 * a feature that a later DuckDB adds is refused until somebody has reviewed it.
 */
final class UntrustedSql {
    /** A WITH clause may also hold a COPY, an INSERT or a DELETE, and the whole still parses as a SELECT. */
    private static final Set<String> QUERY_NODES =
            Set.of("SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE", "CTE_NODE");

    private static final Set<String> PLAIN_TABLE_REFERENCES =
            Set.of("EMPTY", "JOIN", "SUBQUERY", "EXPRESSION_LIST", "PIVOT");

    /** These compute their rows from their arguments alone. */
    private static final Set<String> TABLE_FUNCTIONS =
            new TreeSet<>(Set.of("generate_series", "json_each", "json_tree", "range", "unnest"));

    /** These plan other SQL, show or change the engine's state, or trust a value to be one of the engine's own structures. */
    private static final Set<String> REFUSED_FUNCTIONS = Set.of(
            MaskFunction.NAME,
            "json_serialize_plan",
            "json_deserialize_sql",
            "current_setting",
            "getvariable",
            "pg_get_viewdef",
            "write_log",
            "combine",
            "combine_aggr",
            "finalize",
            "to_aggregate_state");

    /** These call the aggregate function that a string names. */
    private static final Set<String> CALLING_BY_NAME =
            Set.of("aggregate", "array_aggr", "array_aggregate", "list_aggr", "list_aggregate");

    private UntrustedSql() {}

    /** @throws QueryException if the query could reach anything but the catalog's tables */
    static void check(JsonNode tree) {
        PlainNames.walk(tree, Set.of(), UntrustedSql::check);
    }

    /** Whether the query could run in the sandbox, and so changes nothing in its DuckDB. */
    static boolean allows(JsonNode tree) {
        try {
            check(tree);
            return true;
        } catch (QueryException refused) {
            return false;
        }
    }

    /** @param visible the common table expressions that are in scope. Any other plain name would be taken for a file, or for a view of DuckDB's own. */
    private static void check(JsonNode node, Set<String> visible) {
        String type = node.path("type").asText();
        if (type.endsWith("_NODE")) {
            if (!QUERY_NODES.contains(type)) {
                throw new QueryException("expected only SELECTs; found another statement inside the query");
            }
        } else if (node.has("function_name")) {
            checkCall(node, lowerCase(node.path("function_name")));
        } else if (node.has("query_location") && !node.has("class")) {
            checkTableReference(node, type, visible);
        }
    }

    private static void checkTableReference(JsonNode reference, String type, Set<String> visible) {
        switch (type) {
            case "BASE_TABLE" -> checkTableName(reference, visible);
            case "TABLE_FUNCTION" -> {
                String name = lowerCase(reference.path("function").path("function_name"));
                if (!TABLE_FUNCTIONS.contains(name)) {
                    throw new QueryException("the table function %s is not allowed on a server, where only %s are"
                            .formatted(name, String.join(", ", TABLE_FUNCTIONS)));
                }
            }
            case "SHOW_REF" -> {
                if (!reference.has("query")) {
                    throw new QueryException("expected SHOW TABLES, or DESCRIBE with a table as namespace.name");
                }
            }
            default -> {
                if (!PLAIN_TABLE_REFERENCES.contains(type)) {
                    throw new QueryException("a FROM clause of the kind %s is not allowed on a server".formatted(type));
                }
            }
        }
    }

    private static void checkTableName(JsonNode table, Set<String> visible) {
        int parts = table.path("qualified_name").path("path").size();
        boolean ofTheCatalog = parts == 2 && !table.path("schema_name").asText().isEmpty();
        if (!ofTheCatalog && !(parts == 1 && visible.contains(lowerCase(table.path("table_name"))))) {
            throw new QueryException(
                    "expected one of the catalog's tables as namespace.name; found '%s'. SHOW TABLES lists them"
                            .formatted(table.path("table_name").asText()));
        }
    }

    private static void checkCall(JsonNode call, String name) {
        checkFunction(name);
        if (call.path("export_state").asBoolean()) {
            throw new QueryException("EXPORT_STATE is not allowed on a server");
        }
        if (CALLING_BY_NAME.contains(name)) {
            // In column.aggregate('sum') the list looks like a schema, and the name comes first.
            int last = Math.min(1, call.path("arguments").size() - 1);
            for (int at = call.at("/qualified_name/path").size() > 1 ? 0 : 1; at <= last; at++) {
                JsonNode called = call.path("arguments").path(at).at("/expression/literal");
                if (!called.path("kind").asText().equals("STRING")) {
                    throw new QueryException(
                            "expected %s(list, 'function') with the function's name as a plain string".formatted(name));
                }
                checkFunction(lowerCase(called.path("text")));
            }
        }
    }

    private static void checkFunction(String name) {
        if (REFUSED_FUNCTIONS.contains(name) || name.startsWith("__internal")) {
            throw new QueryException("the function %s is not allowed on a server".formatted(name));
        }
    }
}
