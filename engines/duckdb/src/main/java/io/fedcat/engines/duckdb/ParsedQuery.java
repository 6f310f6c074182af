package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query as DuckDB's own parser sees it.
 *
 * @param select its text, without any EXPLAIN
 * @param tables the catalog's tables that it names, each once
 * @param readsRows false for an EXPLAIN without ANALYZE
 * @param keepsOrder whether its author may expect an order of rows. The rows of a table have none.
 * @param tree the syntax tree of {@code select}
 */
record ParsedQuery(String select, List<TableName> tables, boolean readsRows, boolean keepsOrder, JsonNode tree) {
    private static final Pattern EXPLAIN = Pattern.compile("(?i)^\\s*EXPLAIN(\\s+ANALYZE)?\\b");
    static final Set<String> DUCKDB_SCHEMAS = Set.of("", "information_schema", "pg_catalog");

    static ParsedQuery parse(Database database, String sql) {
        if (sql.indexOf('\0') >= 0) {
            // Some of DuckDB's interfaces would end the text there, and others would not.
            throw new QueryException("expected SQL; found a NUL character. In a string, write chr(0)");
        }
        Matcher explain = EXPLAIN.matcher(sql);
        boolean readsRows = !explain.find() || explain.group(1) != null;
        String select = explain.replaceFirst("");
        JsonNode parsed = Trees.parse(
                database.text("SELECT json_serialize_sql(%s, skip_null := true)".formatted(Sql.string(select))));
        if (parsed.path("error").asBoolean()) {
            throw new QueryException(
                    parsed.path("error_type").asText().equals("parser")
                            ? parsed.path("error_message").asText()
                            : "expected a SELECT; found another statement, or a PIVOT without IN."
                                    + " Rows are written by 'fedcat ingest' and 'fedcat correct'");
        }
        if (parsed.path("statements").size() != 1) {
            throw new QueryException(
                    "expected one query; found " + parsed.path("statements").size());
        }
        List<TableName> tables = Trees.nodesOfType(parsed, "BASE_TABLE").stream()
                .filter(table ->
                        !DUCKDB_SCHEMAS.contains(table.path("schema_name").asText()))
                .map(ParsedQuery::nameOf)
                .distinct()
                .toList();
        boolean keepsOrder = tables.isEmpty()
                || !Trees.nodesOfType(parsed, "ORDER_MODIFIER").isEmpty()
                || !Trees.nodesOfType(parsed, "SET_OPERATION_NODE").isEmpty();
        return new ParsedQuery(select, tables, readsRows, keepsOrder, parsed);
    }

    private static TableName nameOf(JsonNode table) {
        TableName name = new TableName(
                table.path("schema_name").asText(), table.path("table_name").asText());
        if (table.has("at_clause")) {
            throw new QueryException(
                    "expected one version for the whole query; found AT after %s. Use 'fedcat sql --at VERSION'"
                            .formatted(name));
        }
        return name;
    }
}
