package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the tables that a query names without a namespace. A WITH clause hides a table only where it is in scope. */
final class PlainNames {
    private static final List<String> BEFORE_A_TABLE = List.of("DESCRIBE", "DESC", "SUMMARIZE", "SHOW", "TABLE");

    /** Is shown each node of a tree, with the common table expressions that are in scope there, in lower case. */
    interface Visitor {
        void visit(JsonNode node, Set<String> visible);
    }

    private PlainNames() {}

    static String qualify(ParsedQuery query, String namespace) {
        TextEdits edits = new TextEdits(query.select());
        walk(query.tree(), Set.of(), (node, visible) -> {
            if (isPlainTable(node, visible)) {
                edits.insert(placeOf(node, edits), Sql.name(namespace) + ".");
            }
        });
        return query.explain() + edits.result();
    }

    /** A query's own node is shown before its parts, and what it defines is in scope only in those. */
    static void walk(JsonNode node, Set<String> outer, Visitor visitor) {
        visitor.visit(node, outer);
        String type = node.path("type").asText();
        if (!type.endsWith("_NODE")) {
            node.forEach(child -> walk(child, outer, visitor));
            return;
        }
        Set<String> visible = new HashSet<>(outer);
        for (JsonNode definition : node.path("cte_map").path("map")) {
            walk(definition.path("value"), visible, visitor);
            visible.add(lowerCase(definition.path("key")));
        }
        Set<String> withItself = new HashSet<>(visible);
        if (type.equals("RECURSIVE_CTE_NODE")) {
            withItself.add(lowerCase(node.path("cte_name")));
        }
        node.forEachEntry((field, child) -> {
            if (!field.equals("cte_map")) {
                walk(child, field.equals("right") ? withItself : visible, visitor);
            }
        });
    }

    /** As DuckDB folds names: only the letters of ASCII. Java would also fold the Kelvin sign into a k. */
    static String lowerCase(JsonNode name) {
        return name.asText()
                .chars()
                .map(letter -> letter < 128 ? Character.toLowerCase(letter) : letter)
                .collect(StringBuilder::new, (text, letter) -> text.append((char) letter), StringBuilder::append)
                .toString();
    }

    private static boolean isPlainTable(JsonNode node, Set<String> visible) {
        return node.path("type").asText().equals("BASE_TABLE")
                && node.at("/qualified_name/path").size() == 1
                && !visible.contains(lowerCase(node.path("table_name")));
    }

    /** DuckDB gives no place for the table of a DESCRIBE or a SUMMARIZE, which follows that word. */
    private static int placeOf(JsonNode table, TextEdits edits) {
        String name = table.path("table_name").asText();
        Optional<TextEdits.Span> given = TextEdits.Span.of(table);
        List<SqlToken> tokens =
                edits.tokensFrom(given.map(TextEdits.Span::start).orElse(0));
        List<SqlToken> places = IntStream.range(0, given.isPresent() ? Math.min(2, tokens.size()) : tokens.size())
                .filter(at -> tokens.get(at).names(name))
                .filter(at ->
                        given.isPresent() || (at > 0 && BEFORE_A_TABLE.stream().anyMatch(tokens.get(at - 1)::is)))
                .mapToObj(tokens::get)
                .toList();
        if (places.isEmpty() || (given.isEmpty() && places.size() > 1)) {
            throw new QueryException("expected a table as namespace.name; found '%s'".formatted(name));
        }
        return places.get(0).start();
    }
}
