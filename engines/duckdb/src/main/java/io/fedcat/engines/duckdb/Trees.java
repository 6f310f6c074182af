package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Searches the JSON that DuckDB makes of queries and plans. */
final class Trees {
    private Trees() {}

    /** At any depth, also inside one another, which {@link JsonNode#findParents} would miss. */
    static List<JsonNode> nodesOfType(JsonNode root, String type) {
        List<JsonNode> found = new ArrayList<>();
        collect(root, type, found);
        return found;
    }

    private static void collect(JsonNode node, String type, List<JsonNode> found) {
        if (node.path("type").asText().equals(type)) {
            found.add(node);
        }
        node.forEach(child -> collect(child, type, found));
    }
}
