package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the files that a query names by itself, as in {@code FROM 'ports.csv'}. */
final class NamedFiles {
    /** The table functions that are known to open no file. */
    static final Pattern WITHOUT_FILES =
            Pattern.compile("(?i)range|generate_series|unnest|json_each|json_tree|repeat|repeat_row");

    private static final Pattern OF_TEXT =
            Pattern.compile("(?is)read_(csv|json|ndjson)\\w*|.*\\.(csv|tsv|json|jsonl|ndjson)(\\.gz|\\.zst)?");

    private static final Pattern READER = Pattern.compile("(?i)read_\\w+|parquet_scan");
    private static final String STAND_IN = "CREATE TABLE %s AS FROM %s LIMIT 0";

    private NamedFiles() {}

    static boolean mayBeRead(JsonNode tree) {
        return readersIn(tree).findAny().isPresent();
    }

    static boolean mayReadParquet(JsonNode tree) {
        return !readersIn(tree).allMatch(OF_TEXT.asMatchPredicate());
    }

    /** The names of the files, and of the functions that may read some. DuckDB knows a file's format by its extension. */
    private static Stream<String> readersIn(JsonNode tree) {
        return Stream.concat(
                Trees.nodesOfType(tree, "BASE_TABLE").stream()
                        .map(table -> table.path("table_name").asText())
                        .filter(name -> name.contains(".")),
                Trees.nodesOfType(tree, "TABLE_FUNCTION").stream()
                        .map(call -> call.at("/function/function_name").asText())
                        .filter(WITHOUT_FILES.asMatchPredicate().negate()));
    }

    /** DuckDB shows no plan that reads a file. This gives the query with an empty table in the place of each, and all else where it was. */
    static String withStandIns(String select, JsonNode tree, Database database) {
        TextEdits edits = new TextEdits(select);
        Set<String> names = new HashSet<>();
        for (JsonNode table : Trees.nodesOfType(tree, "TABLE_FUNCTION")) {
            String function = table.at("/function/function_name").asText();
            if (READER.matcher(function).matches()) {
                TextEdits.Span call =
                        edits.callAt(TextEdits.Span.of(table).orElseThrow().start());
                String name =
                        names.add(function) ? function : "_" + Integer.toString(call.start(), Character.MAX_RADIX);
                database.execute(STAND_IN.formatted(name, edits.at(call)));
                edits.replace(call, name + " ".repeat(call.end() - call.start() - name.length()));
            }
        }
        tree.findValues("cte_map").forEach(clauses -> names.addAll(clauses.findValuesAsText("key")));
        for (JsonNode table : Trees.nodesOfType(tree, "BASE_TABLE")) {
            String path = table.path("table_name").asText();
            if (table.path("schema_name").asText().isEmpty() && path.contains(".") && names.add(path)) {
                database.execute(STAND_IN.formatted(Sql.name(path), Sql.string(path)));
            }
        }
        return edits.result();
    }
}
