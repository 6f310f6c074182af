package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/**
 * Finds the queries in which DuckDB's expression rewriter may move an operation to the other side of a comparison, and so change its
 * meaning. A negation does not turn the order of NaN round, and a cast that was only tried makes nulls that its operand lacks.
 */
final class MovedOperands {
    private MovedOperands() {}

    static boolean misleadRewriter(ParsedQuery query) {
        JsonNode tree = query.tree();
        return Trees.nodesOfType(tree, "FUNCTION").stream().anyMatch(MovedOperands::negatesAColumn)
                || (Trees.nodesOfType(tree, "OPERATOR_CAST").stream()
                                .anyMatch(cast -> cast.path("try_cast").asBoolean())
                        && Stream.of("COMPARE_DISTINCT_FROM", "COMPARE_NOT_DISTINCT_FROM")
                                .anyMatch(type -> !Trees.nodesOfType(tree, type).isEmpty()));
    }

    private static boolean negatesAColumn(JsonNode call) {
        return call.path("function_name").asText().equals("-")
                && call.path("arguments").size() == 1
                && Stream.of("COLUMN_REF", "STAR", "POSITIONAL_REFERENCE")
                        .anyMatch(type -> !Trees.nodesOfType(call, type).isEmpty());
    }
}
