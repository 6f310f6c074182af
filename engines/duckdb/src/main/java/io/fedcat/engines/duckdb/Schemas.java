package io.fedcat.engines.duckdb;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a query's tables stand in its DuckDB. A table's schema is its namespace, unless DuckDB has a use for that name, or would
 * take two of the tables for one because it ignores case. Such a table gets a schema of its own, which is written into the query.
 */
final class Schemas {
    private static final Set<String> TAKEN =
            Set.of("temp", "system", "memory", "information_schema", "pg_catalog", "recurring");

    /** What may lie between a name and the dot that follows it. */
    private static final String BEFORE_DOT = "(?![\\w$])(?=\"?[\\s\\h]*+(?:\\.|--|/\\*))";

    /** No name in the catalog has a dollar. */
    private static final String MARK = "mark$";

    /** After a table's name, it names the table with its {@link OriginColumns}. */
    static final String WITH_ORIGINS = "$origins";

    private final Map<TableName, String> own = new HashMap<>();
    private final Set<TableName> withOrigins;

    /** @param withOrigins those of them that the query names with their origins, and perhaps without them too */
    Schemas(List<TableName> tables, Set<TableName> withOrigins) {
        this.withOrigins = withOrigins;
        for (TableName table : tables) {
            long alike = tables.stream()
                    .filter(other -> other.toString().equalsIgnoreCase(table.toString()))
                    .count();
            if (alike > 1 || TAKEN.contains(table.namespace().toLowerCase(Locale.ROOT))) {
                own.put(table, table.namespace() + "$" + (own.size() + 1));
            }
        }
    }

    String of(TableName table) {
        return own.getOrDefault(table, table.namespace());
    }

    /** The name, within its schema, of the one view that reads the table. */
    String viewOf(TableName table) {
        return withOrigins.contains(table) ? table.name() + WITH_ORIGINS : table.name();
    }

    /** The columns of that view. */
    List<Column> columnsOf(Table table) {
        return withOrigins.contains(table.name())
                ? Stream.concat(table.schema().columns().stream(), OriginColumns.ALL.stream())
                        .toList()
                : table.schema().columns();
    }

    /** If that view has origins, gives the table's plain name to one without them. */
    void createPlainView(Database database, TableName table) {
        if (withOrigins.contains(table)) {
            database.execute("CREATE VIEW %s.%s WITH (DEFER_BINDING) AS SELECT * EXCLUDE (%s) FROM %s"
                    .formatted(
                            Sql.name(of(table)), Sql.name(table.name()),
                            OriginColumns.ALL.stream()
                                            .map(column -> Sql.name(column.name()))
                                            .collect(Collectors.joining(", ")),
                                    nameOf(table)));
        }
    }

    /** That view's name in DuckDB's SQL. */
    String nameOf(TableName table) {
        return Sql.name(of(table)) + "." + Sql.name(viewOf(table));
    }

    /**
     * The query with these schemas. The parser does not say where each name stands in the text. So every word that could be one
     * of the namespaces is first replaced by a mark, and the parser then shows which marks name a table, and which are in strings,
     * comments or other names.
     */
    String writeInto(String select, Database database) {
        if (own.isEmpty()) {
            return select;
        }
        Pattern candidates = Pattern.compile(own.keySet().stream()
                .map(TableName::namespace)
                .collect(Collectors.joining("|", "(?i)(?<![\\w$])(?:", ")" + BEFORE_DOT)));
        JsonNode marked = ParsedQuery.treeOf(database, replace(candidates, select, Schemas::markOf));
        Map<String, String> wordByMark =
                candidates.matcher(select).results().collect(Collectors.toMap(Schemas::markOf, MatchResult::group));
        Map<String, String> schemaByMark = new Qualifiers(wordByMark, this::ownSchemaOf).schemasIn(marked);
        return replace(candidates, select, word -> schemaByMark.getOrDefault(markOf(word), word.group()));
    }

    /** Only a column may be qualified in another case than its table's. */
    private Optional<String> ownSchemaOf(String view) {
        String written = withoutOrigins(view);
        return own.keySet().stream()
                .filter(name -> name.toString().equals(written))
                .findAny()
                .or(() -> own.keySet().stream()
                        .filter(name -> name.toString().equalsIgnoreCase(written))
                        .reduce((one, another) -> {
                            throw new QueryException("expected %s or %s; found %s".formatted(one, another, written));
                        }))
                .map(own::get);
    }

    static String withoutOrigins(String view) {
        return view.endsWith(WITH_ORIGINS) ? view.substring(0, view.length() - WITH_ORIGINS.length()) : view;
    }

    private static String markOf(MatchResult word) {
        return MARK + word.start();
    }

    private static String replace(Pattern words, String text, Function<MatchResult, String> replacement) {
        return words.matcher(text).replaceAll(word -> Matcher.quoteReplacement(replacement.apply(word)));
    }
}
