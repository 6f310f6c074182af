package io.fedcat.statements;

import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.Sql;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.row.OriginColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An UPDATE, a DELETE or an INSERT, cut into its clauses.
 *
 * @param with the WITH clause that comes first, or nothing
 * @param alias what the other clauses call the table
 * @param columns those that it sets or fills, as they were written
 * @param values for an UPDATE, an expression for each of those
 * @param others the other tables of an UPDATE or a DELETE, or the query of an INSERT
 * @param where its condition, or nothing
 * @param byName whether an INSERT takes its columns from the names in its query
 */
record Statement(
        Statements.Kind kind,
        String with,
        TableName table,
        String alias,
        List<String> columns,
        List<String> values,
        String others,
        String where,
        boolean byName) {
    private static final Pattern HAS_A_VERB = Pattern.compile("(?i)\\b(UPDATE|DELETE|INSERT)\\b");

    private static final Pattern MAY_READ = Pattern.compile("(?i)\\b(FROM|TABLE)\\b");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d+");

    /** Whether it is one, however wrong its clauses may be. */
    static boolean is(String sql) {
        try {
            return HAS_A_VERB.matcher(sql).find() && verbIn(Words.of(sql)).isPresent();
        } catch (QueryException leftToDuckDb) {
            return false;
        }
    }

    private static OptionalInt verbIn(Words words) {
        for (int i = 0; i < words.size() && (i == 0 || words.startsWith("WITH")); i++) {
            Words rest = words.from(i);
            // After WITH, these may also be the names of its queries.
            if (i == 0 || words.get(i - 1).text().startsWith("(")) {
                if (rest.startsWith("UPDATE") || rest.startsWith("DELETE") || rest.startsWith("INSERT")) {
                    return OptionalInt.of(i);
                }
                if (rest.startsWith("SELECT") || rest.startsWith("FROM")) {
                    break;
                }
            }
        }
        return OptionalInt.empty();
    }

    /** @throws QueryException if it is none, or has a clause that is not supported */
    static Statement parse(String sql) {
        Words all = Words.of(Words.numbered(sql));
        int end = all.find(";");
        if (all.from(end).tokens().stream().anyMatch(token -> !token.is(";"))) {
            throw new QueryException("expected one statement; found more");
        }
        Words words = all.upTo(end);
        int verb = verbIn(words)
                .orElseThrow(() -> new QueryException("expected UPDATE, DELETE or INSERT; found another statement"));
        if (words.find("RETURNING") < words.size()) {
            throw new QueryException(
                    "expected no RETURNING, which is not supported. Query the rows with --at VERSION instead");
        }
        String with = words.upTo(verb).sql();
        Words rest = words.from(verb);
        if (rest.startsWith("UPDATE")) {
            return update(with, rest.from(1));
        } else if (rest.startsWith("DELETE", "FROM")) {
            return delete(with, rest.from(2));
        } else if (rest.startsWith("INSERT", "INTO")) {
            return insert(with, rest.from(2));
        }
        throw new QueryException("expected DELETE FROM or INSERT INTO; found "
                + rest.upTo(Math.min(3, rest.size())).sql());
    }

    private static Statement update(String with, Words words) {
        Words target = words.upTo(words.find("SET"));
        Words body = words.from(target.size() + 1);
        Words head = body.upTo(body.find("WHERE"));
        Words assignments = head.upTo(head.find("FROM"));
        List<String> columns = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (Words assignment : assignments.items()) {
            if (assignment.size() < 3 || !assignment.get(1).is("=")) {
                throw new QueryException(
                        "expected SET column = value, with one column and no table's name; found '%.200s'"
                                .formatted(assignment.sql()));
            }
            columns.add(assignment.get(0).name());
            values.add(
                    assignment.size() == 3 && assignment.get(2).is("DEFAULT")
                            ? "NULL"
                            : assignment.from(2).sql());
        }
        return new Statement(
                Statements.Kind.UPDATE,
                with,
                tableOf(target),
                aliasOf(target),
                columns,
                values,
                clause(head.from(assignments.size())),
                clause(body.from(head.size())),
                false);
    }

    private static Statement delete(String with, Words words) {
        Words head = words.upTo(words.find("WHERE"));
        Words target = head.upTo(head.find("USING"));
        return new Statement(
                Statements.Kind.DELETE,
                with,
                tableOf(target),
                aliasOf(target),
                List.of(),
                List.of(),
                clause(head.from(target.size())),
                clause(words.from(head.size())),
                false);
    }

    private static Statement insert(String with, Words words) {
        TableName table = tableOf(words);
        Words rest = words.from(3);
        boolean byName = rest.startsWith("BY", "NAME");
        rest = rest.from(byName || rest.startsWith("BY", "POSITION") ? 2 : 0);
        List<String> columns = List.of();
        String first = rest.get(0).text();
        if (first.startsWith("(") && rest.size() > 1) {
            List<Words> items = Words.of(first.substring(1, first.length() - 1)).items();
            if (items.stream().allMatch(item -> item.size() == 1)) {
                columns = items.stream().map(item -> item.get(0).name()).toList();
                rest = rest.from(1);
            }
        }
        if (byName && !columns.isEmpty()) {
            throw new QueryException("expected BY NAME or a list of columns; found both");
        }
        for (int i = 0; i < rest.size(); i++) {
            if (rest.from(i).startsWith("ON", "CONFLICT")) {
                throw new QueryException(
                        "expected no ON CONFLICT, since nothing keeps a table's keys apart. Use UPDATE, and INSERT with NOT EXISTS");
            }
        }
        return new Statement(
                Statements.Kind.INSERT, with, table, table.name(), columns, List.of(), rest.sql(), "", byName);
    }

    /** What follows a clause's keyword. An empty WHERE must not pass for none. */
    private static String clause(Words words) {
        if (words.size() == 1) {
            throw new QueryException("expected more after %s; found the end".formatted(words.sql()));
        }
        return words.from(1).sql();
    }

    private static TableName tableOf(Words words) {
        if (words.size() < 3 || !words.get(1).is(".")) {
            throw new QueryException("expected a table as namespace.name; found '%.200s'".formatted(words.sql()));
        }
        return new TableName(words.get(0).name(), words.get(2).name());
    }

    /** A mistyped WHERE must not pass for an alias and what follows it. */
    private static String aliasOf(Words target) {
        Words rest = target.from(3);
        if (rest.isEmpty()) {
            return target.get(2).text();
        }
        if (rest.size() != (rest.startsWith("AS") ? 2 : 1)) {
            throw new QueryException("expected at most an alias after the table; found '%.200s'".formatted(rest.sql()));
        }
        Words.Token alias = rest.get(rest.size() - 1);
        alias.name();
        return alias.text();
    }

    /** The query of an UPDATE or a DELETE. Each row has an origin, and then, for an UPDATE, a value for each column. */
    String selectChanged(Schema schema) {
        List<String> items = new ArrayList<>();
        OriginColumns.ALL.forEach(column -> items.add(alias + "." + Sql.name(column.name())));
        if (kind == Statements.Kind.UPDATE) {
            items.addAll(valuesOf(schema, columns, values, column -> alias + "." + Sql.name(column.name())));
        }
        return "%s SELECT %s FROM %s AS %s%s%s"
                .formatted(
                        with,
                        String.join(", ", items),
                        SqlEngine.withOrigins(table),
                        alias,
                        others.isEmpty() ? "" : ", " + others,
                        where.isEmpty() ? "" : " WHERE (" + where + ")");
    }

    /** Whether it is an INSERT of VALUES that read no table. */
    boolean insertsConstants() {
        return kind == Statements.Kind.INSERT
                && with.isEmpty()
                && Words.of(others).startsWith("VALUES")
                && !MAY_READ.matcher(others).find();
    }

    /** Casts each bare parameter among an INSERT's VALUES to its column's type, which DuckDB cannot infer in a query. */
    Statement withTypedParameters(Schema schema) {
        Words rows = Words.of(others);
        if (kind != Statements.Kind.INSERT || byName || !rows.startsWith("VALUES")) {
            return this;
        }
        List<Column> filled = columns.isEmpty()
                ? schema.columns()
                : columns.stream().map(schema::column).toList();
        StringBuilder typed = new StringBuilder();
        int copied = 0;
        for (Words row : rows.from(1).items()) {
            if (row.size() != 1 || !row.sql().startsWith("(")) {
                return this;
            }
            int start = row.get(0).start() + 1;
            List<Words> items =
                    Words.of(others.substring(start, row.get(0).end() - 1)).items();
            for (int i = 0; i < Math.min(items.size(), filled.size()); i++) {
                String item = items.get(i).sql();
                if (PARAMETER.matcher(item).matches()) {
                    int end = start + items.get(i).get(0).start() + item.length();
                    typed.append(others, copied, end)
                            .append("::")
                            .append(Sql.type(filled.get(i).type()));
                    copied = end;
                }
            }
        }
        return new Statement(kind, with, table, alias, columns, values, typed + others.substring(copied), where, false);
    }

    /** The query of an INSERT as it was written. */
    String selectGiven() {
        return "%s SELECT * FROM (%s)".formatted(with, others);
    }

    /** The query of an INSERT, with a value for each column. */
    String selectNew(Schema schema, List<String> givenNames) {
        List<String> filled = byName
                ? givenNames
                : columns.isEmpty()
                        ? schema.columns().stream().map(Column::name).toList()
                        : columns;
        if (filled.size() != givenNames.size()) {
            throw new QueryException(
                    "expected %d values, for %.500s; found %d".formatted(filled.size(), filled, givenNames.size()));
        }
        List<String> given =
                IntStream.range(0, filled.size()).mapToObj(i -> "given_" + i).toList();
        return "%s SELECT %s FROM (%s) AS given(%s)"
                .formatted(
                        with,
                        String.join(", ", valuesOf(schema, filled, given, column -> "NULL")),
                        others,
                        String.join(", ", given));
    }

    private static List<String> valuesOf(
            Schema schema, List<String> names, List<String> expressions, Function<Column, String> otherwise) {
        Map<Column, String> set = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            if (set.put(schema.column(names.get(i)), expressions.get(i)) != null) {
                throw new QueryException("expected one value for '%s'; found two".formatted(names.get(i)));
            }
        }
        return schema.columns().stream()
                .map(column -> cast(set.containsKey(column) ? set.get(column) : otherwise.apply(column), column.type()))
                .toList();
    }

    /** DuckDB's cast would drop a misspelt field of a struct, so a nested value is left to be fitted as an ingest's is. */
    private static String cast(String expression, ColumnType type) {
        return type instanceof NestedType
                ? "(%s)".formatted(expression)
                : "CAST((%s) AS %s)".formatted(expression, Sql.type(type));
    }
}
