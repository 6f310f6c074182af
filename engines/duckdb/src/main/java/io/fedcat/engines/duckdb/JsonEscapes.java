package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.engines.duckdb.TextEdits.Span;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where text meets a list, a struct or a map, as in {@code coalesce} or a UNION, DuckDB casts it unasked. That cast takes JSON, but only
 * drops the backslash of an escape, so {@code \n} would be stored as {@code n}. The bound plan shows such casts, and each gets its text
 * with those escapes undone.
 */
final class JsonEscapes {
    private static final Set<String> NESTED = Set.of("LIST", "ARRAY", "STRUCT", "TUPLE", "MAP");
    private static final String SELECT = "SELECT";
    private static final String BEFORE = " list_transform([";
    /** It has no backslash, which {@link ParsedQuery} would take amiss beside a Unicode space. */
    private static final String AFTER = """
            ], lambda v: CASE WHEN contains(v, '~') AND json_valid(v) THEN array_to_string(list_transform(
                regexp_extract_all(v, '(?:~~u....|~~[bfnrt])+|~~.|[^~~]+'),
                lambda p: CASE WHEN regexp_matches(p, '^~~[ubfnrt]')
                    THEN regexp_replace(json_extract_string('"' || p || '"', '$'), '["~~]', '~~~0', 'g') ELSE p END), '')
            ELSE v END)[1]\s""".replace("~", "' || chr(92) || '");

    private final Database database;
    private final JsonNode tree;
    private final TextEdits edits;
    private final Map<Span, JsonNode> expressions = new HashMap<>();

    private JsonEscapes(Database database, String select) {
        this.database = database;
        this.tree = ParsedQuery.treeOf(database, select);
        this.edits = new TextEdits(select);
        index(tree);
    }

    /** @param database has a stand-in for each of the query's tables */
    static String keptIn(String select, Database database) {
        JsonEscapes escapes = new JsonEscapes(database, select);
        NamedFiles.StandIns standIns = NamedFiles.withStandIns(select, escapes.tree, database);
        JsonNode plan = escapes.planOf(standIns.select());
        if (isUnbound(plan)) {
            standIns.addVirtualColumns(database);
            plan = escapes.planOf(standIns.select());
        }
        if (isUnbound(plan) && NamedFiles.mayBeRead(escapes.tree) && escapes.binds(select)) {
            throw new QueryException("expected to see how the query casts the text of its files; could not."
                    + " Nothing was changed. Give each file an alias, as in FROM 'ports.csv' p");
        }
        if (plan.path("error").asBoolean() && !isUnbound(plan) && NamedFiles.hasQueryAsText(escapes.tree)) {
            throw new QueryException(
                    "expected to see how the query casts the text of its files; could not. Nothing was changed. Write the text of query() as a subquery");
        }
        List<JsonNode> casts = castsOfText(plan);
        List<JsonNode> marked = casts.isEmpty() ? casts : escapes.withWrittenCastsMarked(standIns.select());
        for (int i = 0; i < casts.size(); i++) {
            if (marked.size() != casts.size()
                    || !marked.get(i).at("/function_data/try_cast").asBoolean()) {
                escapes.mend(casts.get(i), marked.size() != casts.size());
            }
        }
        escapes.mendFolded(plan, new HashSet<>());
        return escapes.edits.result();
    }

    /** DuckDB works some constants out as it binds, as in {@code ['[1]', [2]][1]}. Each shows its casts if it is planned alone, in its place. */
    private void mendFolded(JsonNode plan, Set<Span> seen) {
        for (JsonNode constant : Trees.nodesOfType(plan, "VALUE_CONSTANT")) {
            Span.of(constant)
                    .filter(span -> Stream.ofNullable(expressions.get(span))
                            .anyMatch(written -> !written.path("class").asText().equals("CONSTANT")))
                    .filter(span ->
                            span.start() > SELECT.length() && edits.at(span).contains("\\") && seen.add(span))
                    .ifPresent(span -> {
                        JsonNode alone = planOf(SELECT + " ".repeat(span.start() - SELECT.length()) + edits.at(span));
                        castsOfText(alone).forEach(cast -> mend(cast, true));
                        mendFolded(alone, seen);
                    });
        }
    }

    private static boolean isUnbound(JsonNode plan) {
        return plan.path("error_type").asText().matches("(?i)binder|catalog|parser");
    }

    private JsonNode planOf(String select) {
        return Trees.parse(database.text(
                "SELECT json_serialize_plan(%s, optimize := false, skip_null := true)".formatted(Sql.string(select))));
    }

    /** A query that does not will fail with DuckDB's own words when it is run. */
    private boolean binds(String select) {
        try {
            database.execute("DESCRIBE " + select);
            return true;
        } catch (QueryException mistaken) {
            return false;
        }
    }

    private static List<JsonNode> castsOfText(JsonNode plan) {
        return Trees.nodesOfType(plan, "OPERATOR_CAST").stream()
                .filter(cast -> parsesText(cast.at("/arguments/0"), cast.path("return_type")))
                .toList();
    }

    /** A macro's argument loses its place. So this plans the query with TRY_CAST for each written cast, which DuckDB never adds. */
    private List<JsonNode> withWrittenCastsMarked(String select) {
        JsonNode marked = ParsedQuery.treeOf(database, select);
        List<JsonNode> written = Trees.nodesOfType(marked, "OPERATOR_CAST");
        written.forEach(cast -> ((ObjectNode) cast).put("try_cast", true));
        try {
            return written.isEmpty()
                    ? written
                    : castsOfText(planOf(
                            database.text("SELECT json_deserialize_sql(%s)".formatted(Sql.string(marked.toString())))));
        } catch (QueryException cannotBePrinted) {
            return List.of();
        }
    }

    /** @param mayBeWritten false if it is known to be no CAST of the query */
    private void mend(JsonNode cast, boolean mayBeWritten) {
        Span span = Span.of(cast).orElseThrow(JsonEscapes::refusal);
        JsonNode written = Optional.ofNullable(expressions.get(span)).orElseThrow(JsonEscapes::refusal);
        if (isAsked(written, new HashSet<>(), mayBeWritten)) {
            return;
        }
        String kind = written.path("class").asText();
        if (kind.equals("CONSTANT")) {
            // Only a literal is cast in most places.
            String text = written.at("/literal/text").asText();
            if (text.contains("\\")) {
                edits.replace(span, " " + Sql.string(database.text("SELECT" + BEFORE + edits.at(span) + AFTER)));
            }
            return;
        }
        if (kind.equals("STAR") || !isText(cast.at("/arguments/0"))) {
            throw refusal();
        }
        boolean namesAColumn = kind.equals("COLUMN_REF")
                && written.path("alias").asText().isEmpty()
                && selected().anyMatch(written::equals);
        JsonNode names = written.path("column_names");
        edits.insert(startOf(written, span), BEFORE);
        edits.insert(
                span.end(),
                AFTER
                        + (namesAColumn
                                ? "AS " + Sql.name(names.get(names.size() - 1).asText()) + " "
                                : ""));
    }

    /** A cast that is used again by its alias has the place of that use. */
    private boolean isAsked(JsonNode written, Set<String> followed, boolean mayBeWritten) {
        JsonNode names = written.path("column_names");
        if (names.size() != 1) {
            return ((mayBeWritten || followed.isEmpty())
                            && NESTED.contains(
                                    written.at("/type_expr/type_name").asText().toUpperCase(Locale.ROOT)))
                    || written.path("function_name").asText().equalsIgnoreCase("cast_to_type");
        }
        String name = names.get(0).asText();
        return followed.add(name)
                && Trees.nodesOfType(tree, "SELECT_NODE").stream()
                        .filter(select ->
                                Trees.nodesOfType(select, "COLUMN_REF").contains(written))
                        .flatMap(select -> select.path("select_list").valueStream())
                        .anyMatch(item -> item.path("alias").asText().equalsIgnoreCase(name)
                                && isAsked(item, followed, mayBeWritten));
    }

    private Stream<JsonNode> selected() {
        return Trees.nodesOfType(tree, "SELECT_NODE").stream()
                .flatMap(select -> select.path("select_list").valueStream());
    }

    /** The span of an operator that follows its operand lacks that, and the brackets around it. */
    private int startOf(JsonNode expression, Span span) {
        int start = expression.findValues("query_location").stream()
                .filter(JsonNode::isInt)
                .mapToInt(JsonNode::asInt)
                .min()
                .orElseThrow();
        List<SqlToken> before = edits.tokensFrom(0).stream()
                .filter(token -> token.end() <= span.end())
                .toList();
        int depth = 0;
        for (int at = before.size() - 1; ; at--) {
            SqlToken token = before.get(at);
            depth += token.is(")") ? 1 : token.is("(") ? -1 : 0;
            if (depth == 0 && token.start() <= start) {
                return token.start();
            }
        }
    }

    private void index(JsonNode node) {
        Span.of(node).filter(span -> node.has("class")).ifPresent(span -> expressions.putIfAbsent(span, node));
        node.forEach(this::index);
    }

    private static boolean parsesText(JsonNode from, JsonNode to) {
        if (!NESTED.contains(to.path("id").asText())) {
            return false;
        }
        JsonNode fields = to.at("/type_info/child_types");
        return isText(from)
                || parsesText(from.at("/type_info/child_type"), to.at("/type_info/child_type"))
                || from.at("/type_info/child_types")
                        .valueStream()
                        .anyMatch(field -> fields.valueStream()
                                .filter(other -> other.path("first")
                                        .asText()
                                        .equalsIgnoreCase(field.path("first").asText()))
                                .anyMatch(other -> parsesText(field.path("second"), other.path("second"))
                                        && fields.valueStream().noneMatch(field::equals)));
    }

    /** The cast of the type JSON knows its escapes. */
    private static boolean isText(JsonNode type) {
        return type.path("id").asText().equals("VARCHAR")
                && !type.at("/type_info/alias").asText().equals("JSON");
    }

    private static QueryException refusal() {
        return new QueryException(
                "expected a list, a struct or a map; found text, which DuckDB would here cast without JSON's escapes."
                        + " Nothing was changed. Cast it yourself, as in tags::json::varchar[]");
    }
}
