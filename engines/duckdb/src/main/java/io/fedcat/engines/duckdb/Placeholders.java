package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.TreeMap;

/**
 * Writes a query's parameters into its text. A constant lets the planning skip files, which a bound parameter would not. DuckDB's
 * parser says where the placeholders are, so a question mark in a string or a comment is never taken for one.
 */
final class Placeholders {
    private Placeholders() {}

    static String fill(ParsedQuery query, List<String> constants) {
        // The parser counts bytes, and may have copied an expression, as it does for a named window.
        TreeMap<Integer, JsonNode> byOffset = new TreeMap<>();
        Trees.nodesOfType(query.tree(), "VALUE_PARAMETER")
                .forEach(placeholder ->
                        byOffset.put(placeholder.path("query_location").asInt(), placeholder));
        byte[] select = query.select().getBytes(UTF_8);
        StringBuilder filled = new StringBuilder(query.explain());
        int copied = 0;
        for (JsonNode placeholder : byOffset.values()) {
            int offset = placeholder.path("query_location").asInt();
            int end = offset + placeholder.path("query_location_length").asInt();
            int number = placeholder.path("identifier").asInt();
            if (offset < copied
                    || end > select.length
                    || !new String(select, offset, end - offset, UTF_8).matches("[?$]\\d*")
                    || number < 1
                    || number > constants.size()) {
                throw new QueryException("expected a value for each placeholder, written as ? or $1; found %d values"
                        .formatted(constants.size()));
            }
            filled.append(new String(select, copied, offset - copied, UTF_8));
            filled.append('(').append(constants.get(number - 1)).append(')');
            copied = end;
        }
        return filled.append(new String(select, copied, select.length - copied, UTF_8))
                .toString();
    }
}
