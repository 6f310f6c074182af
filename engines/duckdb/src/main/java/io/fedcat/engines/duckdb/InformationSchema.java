package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The views of SQL's {@code information_schema}. DuckDB's own would show only the tables that a query names, so each becomes a query of constants. */
public enum InformationSchema {
    SCHEMATA("catalog_name", "schema_name"),
    TABLES("table_catalog", "table_schema", "table_name", "table_type"),
    COLUMNS(
            "table_catalog",
            "table_schema",
            "table_name",
            "column_name",
            "ordinal_position",
            "column_default",
            "is_nullable",
            "data_type");

    private static final String NAME = "information_schema";
    private static final Pattern MENTION = Pattern.compile("(?i)" + NAME);

    @SuppressWarnings("ImmutableEnumChecker") // List.of makes it so.
    private final List<String> columns;

    InformationSchema(String... columns) {
        this.columns = List.of(columns);
    }

    /** It parses nothing. */
    public static boolean mayBeNamedIn(String sql) {
        return MENTION.matcher(sql).find();
    }

    /** @param rows gives those of a view as JSON in ASCII: an array of arrays, with the columns in order */
    static String expand(ParsedQuery query, Function<InformationSchema, String> rows) {
        TextEdits edits = new TextEdits(query.select());
        Map<InformationSchema, String> listed = new EnumMap<>(InformationSchema.class);
        for (JsonNode table : Trees.nodesOfType(query.tree(), "BASE_TABLE")) {
            Optional<InformationSchema> named = namedBy(table);
            if (named.isPresent()) {
                InformationSchema view = named.get();
                String alias = table.path("alias").asText().isEmpty() ? " AS " + Sql.name(view.name()) : "";
                edits.replace(spanOf(table, edits), view.queryOf(listed.computeIfAbsent(view, rows)) + alias);
            }
        }
        return query.explain() + edits.result();
    }

    /** Any other name in that namespace may be one of the catalog's tables. */
    private static Optional<InformationSchema> namedBy(JsonNode table) {
        boolean isInIt = table.at("/qualified_name/path").size() == 2
                && PlainNames.lowerCase(table.path("schema_name")).equals(NAME);
        return Stream.of(values())
                .filter(view -> isInIt
                        && view.name().equalsIgnoreCase(table.path("table_name").asText()))
                .findAny();
    }

    private static TextEdits.Span spanOf(JsonNode table, TextEdits edits) {
        return TextEdits.Span.of(table)
                .map(span -> edits.tokensFrom(span.start()))
                .filter(tokens -> tokens.size() >= 3 && tokens.get(0).names(NAME))
                .map(tokens ->
                        new TextEdits.Span(tokens.get(0).start(), tokens.get(2).end()))
                .orElseThrow(() -> new QueryException(
                        "expected a view of %s after FROM or JOIN; found it elsewhere".formatted(NAME)));
    }

    private String queryOf(String json) {
        String values = IntStream.range(0, columns.size())
                .mapToObj(at -> "r[%s]%s AS %s"
                        .formatted(
                                at + 1, columns.get(at).equals("ordinal_position") ? "::INTEGER" : "", columns.get(at)))
                .collect(Collectors.joining(", "));
        return "(SELECT %s FROM (SELECT unnest(%s::JSON::VARCHAR[][]) AS r))".formatted(values, Sql.string(json));
    }
}
