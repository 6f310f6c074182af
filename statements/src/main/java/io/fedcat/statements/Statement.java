package io.fedcat.statements;

import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.SqlToken;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
 * @param afterTable all that follows the table's name, as it was written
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
        boolean byName,
        String afterTable) {
    private static final Pattern HAS_A_VERB = Pattern.compile("(?i)\\b(UPDATE|DELETE|INSERT)\\b");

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
            Words value = assignment.from(2);
            if (assignment.hasParenthesesAt(0)) {
                List<String> names = namesIn(assignment.inside(0));
                columns.addAll(names);
                valuesFor(names.size(), value).forEach(each -> values.add(each.asValue()));
            } else {
                columns.add(assignment.get(0).name());
                values.add(value.asValue());
            }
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
                false,
                words.from(3).sql());
    }

    /** The right side of {@code SET (a, b) = (1, 2)}. */
    private static List<Words> valuesFor(int columns, Words row) {
        Words list = row.from(row.startsWith("ROW") ? 1 : 0);
        List<Words> values = list.size() == 1 && list.hasParenthesesAt(0) && !isQuery(list.bare())
                ? list.inside(0).items()
                : List.of(row);
        if (values.size() != columns) {
            throw new QueryException("expected %d values in parentheses; found '%.200s'".formatted(columns, row.sql()));
        }
        return values;
    }

    private static boolean isQuery(Words words) {
        return Stream.of("SELECT", "FROM", "WITH", "VALUES").anyMatch(words::startsWith);
    }

    private static List<String> namesIn(Words list) {
        return list.items().stream().map(item -> item.get(0).name()).toList();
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
                false,
                words.from(3).sql());
    }

    private static Statement insert(String with, Words words) {
        TableName table = tableOf(words);
        Words rest = words.from(words.from(3).startsWith("AS") ? 5 : 3);
        boolean byName = rest.startsWith("BY", "NAME");
        rest = rest.from(byName || rest.startsWith("BY", "POSITION") ? 2 : 0);
        List<String> columns = List.of();
        if (rest.hasParenthesesAt(0)
                && rest.size() > 1
                && rest.inside(0).items().stream().allMatch(item -> item.size() == 1 && !item.hasParenthesesAt(0))) {
            columns = namesIn(rest.inside(0));
            rest = rest.from(1);
        }
        if (rest.isEmpty()) {
            throw new QueryException("expected VALUES or a query after '%.200s'; found the end".formatted(words.sql()));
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
                Statements.Kind.INSERT,
                with,
                table,
                table.name(),
                columns,
                List.of(),
                rest.sql(),
                "",
                byName,
                words.from(3).sql());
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
        SqlToken alias = rest.get(rest.size() - 1);
        alias.name();
        return alias.text();
    }

    /** Its text, with another name for its table and other clauses after that. */
    String textWith(String target, String clauses) {
        String verb = switch (kind) {
            case UPDATE -> "UPDATE";
            case DELETE -> "DELETE FROM";
            case INSERT -> "INSERT INTO";
        };
        return String.join(" ", with, verb, target, clauses);
    }

    boolean hasAlias() {
        Words rest = Words.of(afterTable);
        return !rest.isEmpty() && Stream.of("SET", "USING", "WHERE").noneMatch(rest::startsWith);
    }

    /** The columns that it gives values to, in their order. Those of an INSERT BY NAME are not known from its text. */
    List<Column> filled(Schema schema) {
        return kind == Statements.Kind.INSERT && !byName && columns.isEmpty()
                ? schema.columns()
                : named(columns, schema);
    }

    /** Whether it is an INSERT of so many bare parameters, in their order, which names no column. */
    boolean fillsByPlace(int parameters) {
        String row = IntStream.rangeClosed(1, parameters)
                .mapToObj(number -> "$" + number)
                .collect(Collectors.joining(","));
        return kind == Statements.Kind.INSERT
                && columns.isEmpty()
                && !byName
                && others.replaceAll("\\s", "").equalsIgnoreCase("VALUES(" + row + ")");
    }

    static List<Column> named(List<String> names, Schema schema) {
        Set<Column> named = new LinkedHashSet<>();
        for (String name : names) {
            if (!named.add(schema.column(name))) {
                throw new QueryException("expected one value for '%s'; found two".formatted(name));
            }
        }
        return List.copyOf(named);
    }

    /** Those that it fills, and those whose name it has anywhere. */
    List<Column> columnsNamed(Schema schema) {
        Set<String> words = SqlToken.allOf(with + "\n" + afterTable).stream()
                .map(token -> token.text().replace("\"", "").toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        return Stream.concat(
                        filled(schema).stream(),
                        schema.columns().stream()
                                .filter(column -> words.contains(column.name().toLowerCase(Locale.ROOT))))
                .toList();
    }
}
