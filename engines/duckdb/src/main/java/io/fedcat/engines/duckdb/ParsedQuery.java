package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A query as DuckDB's own parser sees it.
 *
 * @param explain the EXPLAIN with which its text begins, or nothing
 * @param select the rest of its text
 * @param tables the catalog's tables that it names, each once
 * @param readsRows false for an EXPLAIN without ANALYZE
 * @param keepsOrder whether its author may expect an order of rows. The rows of a table have none.
 * @param tree the syntax tree of the query as its author wrote it
 * @param schemas where its tables stand in DuckDB
 */
record ParsedQuery(
        String explain,
        String select,
        List<TableName> tables,
        boolean readsRows,
        boolean keepsOrder,
        JsonNode tree,
        Schemas schemas) {
    private static final Pattern EXPLAIN = Pattern.compile("(?i)^\\s*EXPLAIN(\\s+ANALYZE)?\\b");

    private static final Pattern OTHER_SPACE = Pattern.compile("[" + SqlToken.OTHER_SPACES + "]");

    private static final Pattern BEGINS_A_STRING_OR_COMMENT = Pattern.compile("['\"$]|--|/\\*");

    /** A string, a quoted name, a comment or a word, as DuckDB's pass over the spaces sees them. Its parser sees {@link SqlToken}s. */
    private static final Pattern TOKEN = Pattern.compile(
            "'[^']*+'|\"[^\"]*+\"|--[^\\n\\r]*+|(\\$(?!\\d)[\\w\\P{ASCII}]*+\\$).*?(?:\\1|\\z)"
                    + "|(?<word>[\\w\\P{ASCII}][\\w$\\P{ASCII}]*+)",
            Pattern.DOTALL);

    private static final Pattern PLAIN_COUNT = Pattern.compile(
            "(?i)\\s*SELECT\\s+count\\(([*1]?)\\)(?:\\s+AS\\s+(\\w+))?\\s+FROM\\s+[\\w\"]+\\.[\\w\"]+[\\s;]*");

    private static final Set<String> DUCKDB_SCHEMAS = Set.of("information_schema", "pg_catalog");

    static ParsedQuery parse(Database database, String sql) {
        if (sql.indexOf('\0') >= 0) {
            // Some of DuckDB's interfaces would end the text there, and others would not.
            throw new QueryException("expected SQL; found a NUL character. In a string, write chr(0)");
        }
        if (OTHER_SPACE.matcher(sql).find() && mayHideWhereStringsAre(sql)) {
            throw new QueryException(
                    "expected Unicode spaces only in a query that has no backslash before a quote, no dollar sign in"
                            + " a name without quotes, and no quote, dollar sign or comment inside a /* comment */; DuckDB would change them. In a string,"
                            + " write chr(160) and the like");
        }
        Matcher explain = EXPLAIN.matcher(sql);
        boolean readsRows = !explain.find() || explain.group(1) != null;
        String select = explain.replaceFirst("");
        JsonNode parsed = treeOf(database, select);
        List<TableName> tables = Trees.nodesOfType(parsed, "BASE_TABLE").stream()
                .filter(table -> !isDuckDbs(table))
                .map(ParsedQuery::nameOf)
                .distinct()
                .toList();
        boolean keepsOrder = tables.isEmpty()
                || NamedFiles.mayBeRead(parsed)
                || limitsOtherRows(parsed)
                || !Trees.nodesOfType(parsed, "ORDER_MODIFIER").isEmpty()
                || !Trees.nodesOfType(parsed, "SET_OPERATION_NODE").isEmpty();
        return new ParsedQuery(
                sql.substring(0, sql.length() - select.length()),
                select,
                tables,
                readsRows,
                keepsOrder,
                parsed,
                new Schemas(
                        tables,
                        Trees.nodesOfType(parsed, "BASE_TABLE").stream()
                                .filter(table -> !isDuckDbs(table)
                                        && table.path("table_name").asText().endsWith(Schemas.WITH_ORIGINS))
                                .map(ParsedQuery::nameOf)
                                .collect(Collectors.toSet())));
    }

    /** Whether a LIMIT may choose among the rows of a function or of VALUES, which have an order. */
    private static boolean limitsOtherRows(JsonNode tree) {
        return !Trees.nodesOfType(tree, "LIMIT_MODIFIER").isEmpty()
                && !(Trees.nodesOfType(tree, "TABLE_FUNCTION").isEmpty()
                        && Trees.nodesOfType(tree, "EXPRESSION_LIST").isEmpty());
    }

    /** DuckDB's pass over the spaces knows neither block comments nor escapes, and takes the end of a name like a$b$ to begin a string. */
    private static boolean mayHideWhereStringsAre(String sql) {
        for (int begin = sql.indexOf("/*"); begin >= 0; begin = sql.indexOf("/*", begin + 1)) {
            int end = sql.indexOf("*/", begin + 2);
            if (end < 0) {
                break;
            }
            if (BEGINS_A_STRING_OR_COMMENT.matcher(sql).region(begin + 2, end).find()) {
                return true;
            }
        }
        for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
            String word = token.group("word");
            if (word != null && word.contains("$")) {
                return true;
            }
        }
        return sql.contains("\\'");
    }

    static JsonNode treeOf(Database database, String select) {
        JsonNode parsed = Trees.parse(
                database.text("SELECT json_serialize_sql(%s, skip_null := true)".formatted(Sql.string(select))));
        if (parsed.path("error").asBoolean()) {
            throw new QueryException(
                    parsed.path("error_type").asText().equals("parser")
                            ? parsed.path("error_message").asText()
                            : "expected a SELECT; found another statement, or a PIVOT without IN."
                                    + " Send UPDATE, DELETE and INSERT to a SQL server as updates, as JDBC's executeUpdate does");
        }
        if (parsed.path("statements").size() != 1) {
            throw new QueryException(
                    "expected one query; found " + parsed.path("statements").size());
        }
        return parsed;
    }

    /** The query as DuckDB is to get it. The positions in its tree then no longer fit its text. */
    ParsedQuery withSchemas(Database database) {
        return withSelect(schemas.writeInto(select, database));
    }

    ParsedQuery withSelect(String changed) {
        return new ParsedQuery(explain, changed, tables, readsRows, keepsOrder, tree, schemas);
    }

    /** Whether it is a count of all the rows of one table, and nothing else. */
    boolean isPlainCount() {
        return tables.size() == 1 && PLAIN_COUNT.matcher(text()).matches();
    }

    /** What DuckDB calls the column of a plain count. */
    String nameOfCount() {
        Matcher count = PLAIN_COUNT.matcher(text());
        if (count.matches() && count.group(2) != null) {
            return count.group(2);
        }
        return count.group(1).equals("1") ? "count(1)" : "count_star()";
    }

    String text() {
        return explain + select;
    }

    /** Every name of two parts is the catalog's. DuckDB's own views can be named with three, as in system.pg_catalog.pg_type. */
    private static boolean isDuckDbs(JsonNode table) {
        String schema = table.path("schema_name").asText();
        return schema.isEmpty() || (table.at("/qualified_name/path").size() > 2 && DUCKDB_SCHEMAS.contains(schema));
    }

    private static TableName nameOf(JsonNode table) {
        TableName name = new TableName(
                table.path("schema_name").asText(),
                Schemas.withoutOrigins(table.path("table_name").asText()));
        if (table.has("at_clause")) {
            throw new QueryException(
                    "expected one version for the whole query; found AT after %s. Use 'fedcat sql --at VERSION'"
                            .formatted(name));
        }
        return name;
    }
}
