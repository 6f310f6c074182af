package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    private static final Pattern READER = Pattern.compile("(?i)read_\\w+|parquet_scan|query_table");
    private static final String STAND_IN = "CREATE TABLE %s AS FROM %s LIMIT 0";

    record StandIns(String select, Set<String> tables) {
        /** A file has these too, though {@code *} leaves them out. */
        void addVirtualColumns(Database database) {
            for (String column : List.of("filename VARCHAR", "file_row_number BIGINT", "file_index UBIGINT")) {
                tables.forEach(table ->
                        database.execute("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s".formatted(table, column)));
            }
        }
    }

    private NamedFiles() {}

    static boolean mayBeRead(JsonNode tree) {
        return readersIn(tree).findAny().isPresent();
    }

    static boolean hasQueryAsText(JsonNode tree) {
        return readersIn(tree).anyMatch("query"::equalsIgnoreCase);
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
    static StandIns withStandIns(String select, JsonNode tree, Database database) {
        Map<String, String> files = new LinkedHashMap<>();
        TextEdits edits = new TextEdits(select);
        Set<String> names = new HashSet<>();
        for (JsonNode table : Trees.nodesOfType(tree, "TABLE_FUNCTION")) {
            String function = table.at("/function/function_name").asText();
            if (READER.matcher(function).matches()) {
                TextEdits.Span call =
                        edits.callAt(TextEdits.Span.of(table).orElseThrow().start());
                List<SqlToken> next = edits.tokensFrom(call.end());
                if (next.size() > 1
                        && next.get(0).text().equalsIgnoreCase("with")
                        && next.get(1).text().equalsIgnoreCase("ordinality")) {
                    call = new TextEdits.Span(call.start(), next.get(1).end());
                }
                String name =
                        names.add(function) ? function : "_" + Integer.toString(call.start(), Character.MAX_RADIX);
                files.put(name, edits.at(call));
                edits.replace(call, name + " ".repeat(call.end() - call.start() - name.length()));
            }
        }
        tree.findValues("cte_map").forEach(clauses -> names.addAll(clauses.findValuesAsText("key")));
        int schemas = 0;
        for (JsonNode table : Trees.nodesOfType(tree, "BASE_TABLE")) {
            String path = table.path("table_name").asText();
            if (!table.path("schema_name").asText().isEmpty() || !path.contains(".") || names.contains(path)) {
                continue;
            }
            String stem = path.substring(path.lastIndexOf('/') + 1).replaceFirst("(?s)^\\.*([^.]*).*", "$1");
            if (table.path("alias").asText().isEmpty() && qualifiesAColumn(stem, tree)) {
                // DuckDB calls a file by its stem, which other files and clauses may have too.
                String schema = "_" + Integer.toString(schemas++, Character.MAX_RADIX);
                String name = schema + "." + Sql.name(stem);
                SqlToken written = edits.tokensFrom(
                                TextEdits.Span.of(table).orElseThrow().start())
                        .get(0);
                int room = written.end() - written.start() - name.getBytes(UTF_8).length;
                if (room >= 0) {
                    database.execute("CREATE SCHEMA " + schema);
                    files.put(name, Sql.string(path));
                    edits.replace(new TextEdits.Span(written.start(), written.end()), " ".repeat(room) + name);
                }
            } else {
                files.put(Sql.name(path), Sql.string(path));
            }
        }
        files.forEach((name, file) -> database.execute(STAND_IN.formatted(name, file)));
        return new StandIns(edits.result(), files.keySet());
    }

    private static boolean qualifiesAColumn(String name, JsonNode tree) {
        return Stream.concat(
                        tree.findValues("column_names").stream()
                                .map(names -> names.path(0).asText()),
                        tree.findValuesAsText("relation_name").stream())
                .anyMatch(first -> !first.isEmpty() && first.equalsIgnoreCase(name));
    }
}
