package io.fedcat.engines.duckdb;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.List;

/** The query that runs for an UPDATE or a DELETE gives its table further columns, which a subquery's {@code alias.*} must not stand for. */
record Stars(TextEdits edits, String alias, String hidden) {
    /** @param alias of a table in the query's outermost FROM */
    static String excluding(ParsedQuery query, String alias, Collection<String> columns) {
        Stars stars = new Stars(
                new TextEdits(query.select()),
                alias,
                columns.stream().map(Sql::name).collect(joining(", ")));
        query.tree().at("/statements/0/node").forEach(stars::search);
        return stars.edits.result();
    }

    private void search(JsonNode node) {
        String type = node.path("type").asText();
        if (type.equals("STAR") && node.path("relation_name").asText().equalsIgnoreCase(alias)) {
            exclude(TextEdits.Span.of(node).orElseThrow());
        }
        if (!type.equals("SELECT_NODE")) {
            node.forEach(this::search);
        } else if (searchUntilHidden(node.path("from_table"))) {
            search(node.path("cte_map"));
        } else {
            node.propertyStream()
                    .filter(part -> !part.getKey().equals("from_table"))
                    .forEach(part -> search(part.getValue()));
        }
    }

    /** Returns whether one of these tables has the same alias. It hides the outer one from all that follows it. */
    private boolean searchUntilHidden(JsonNode from) {
        if (!from.path("type").asText().equals("JOIN")) {
            search(from);
            String own = from.path("alias").asText();
            return (own.isEmpty() ? from.path("table_name").asText() : own).equalsIgnoreCase(alias);
        }
        if (searchUntilHidden(from.path("left")) || searchUntilHidden(from.path("right"))) {
            return true;
        }
        search(from.path("condition"));
        return false;
    }

    private void exclude(TextEdits.Span star) {
        List<SqlToken> rest = edits.tokensFrom(star.start()).stream()
                .dropWhile(token -> !token.is("*"))
                .toList();
        if (!rest.get(1).is("EXCLUDE")
                && !(rest.get(1).is("EXCEPT") && rest.get(1).start() < star.end())) {
            edits.insert(rest.get(0).end(), " EXCLUDE (%s) ".formatted(hidden));
        } else if (rest.get(2).is("(")) {
            edits.insert(rest.get(2).end(), hidden + ", ");
        } else {
            edits.insert(rest.get(1).end(), " (%s, ".formatted(hidden));
            edits.insert(rest.get(rest.get(3).is(".") ? 4 : 2).end(), ")");
        }
    }
}
