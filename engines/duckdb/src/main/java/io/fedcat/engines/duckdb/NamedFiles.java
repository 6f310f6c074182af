package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the files that a query names by itself, as in {@code FROM 'ports.csv'}. */
final class NamedFiles {
    /** The table functions that are known to open no file. */
    static final Pattern WITHOUT_FILES =
            Pattern.compile("(?i)range|generate_series|unnest|json_each|json_tree|repeat|repeat_row");

    private static final Pattern OF_TEXT =
            Pattern.compile("(?is)read_(csv|json|ndjson)\\w*|.*\\.(csv|tsv|json|jsonl|ndjson)(\\.gz|\\.zst)?");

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
}
