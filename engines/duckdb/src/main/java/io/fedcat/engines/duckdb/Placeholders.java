package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Writes a query's parameters into its text. A constant lets the planning skip files, which a bound parameter would not. DuckDB's
 * parser says where the placeholders are, so a question mark in a string or a comment is never taken for one.
 */
final class Placeholders {
    private static final Pattern BIGINT = Pattern.compile("(?i)bigint|int8|int64|long");

    private Placeholders() {}

    /** The numbers of the parameters that have a placeholder directly under a cast. */
    static Set<Integer> cast(ParsedQuery query) {
        return Trees.nodesOfType(query.tree(), "OPERATOR_CAST").stream()
                .map(node -> node.path("child"))
                .filter(child -> child.path("type").asText().equals("VALUE_PARAMETER"))
                .map(placeholder -> placeholder.path("identifier").asInt())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The numbers of the parameters whose every placeholder is directly under a cast to BIGINT. */
    static Set<Integer> castToBigint(ParsedQuery query) {
        List<JsonNode> cast = Trees.nodesOfType(query.tree(), "OPERATOR_CAST").stream()
                .filter(node ->
                        BIGINT.matcher(node.at("/type_expr/type_name").asText()).matches())
                .map(node -> node.path("child"))
                .filter(child -> child.path("type").asText().equals("VALUE_PARAMETER"))
                .toList();
        Set<Integer> numbers = new HashSet<>();
        cast.forEach(placeholder -> numbers.add(placeholder.path("identifier").asInt()));
        Set<JsonNode> underCast = Set.copyOf(cast);
        Trees.nodesOfType(query.tree(), "VALUE_PARAMETER").stream()
                .filter(placeholder -> !underCast.contains(placeholder))
                .forEach(placeholder ->
                        numbers.remove(placeholder.path("identifier").asInt()));
        return Set.copyOf(numbers);
    }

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
