package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and searches the JSON that DuckDB makes of queries and plans. */
final class Trees {
    /** DuckDB limits the depth of a query itself, and its JSON is several times as deep. A plan holds its constants whole, however long. */
    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());
    /** DuckDB writes these constants bare, which JSON does not allow. We have no use for them. */
    private static final Pattern NOT_FINITE = Pattern.compile("(?i)\"value\":-?(nan|inf[a-z]*)");

    private Trees() {}

    static JsonNode parse(String json) {
        try {
            return JSON.readTree(NOT_FINITE.matcher(json).replaceAll("\"value\":null"));
        } catch (JsonProcessingException e) {
            throw new QueryException("could not read DuckDB's account of the query: " + e.getOriginalMessage(), e);
        }
    }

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
