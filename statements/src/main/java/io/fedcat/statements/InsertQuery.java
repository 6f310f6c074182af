package io.fedcat.statements;

import static java.util.stream.Collectors.joining;

import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An INSERT as a query.
 *
 * @param given the query that gives its values
 * @param filled the column for each of those
 * @param cast the places among them whose values have their columns' types already
 * @param isValues whether it lists its rows
 */
record InsertQuery(String with, String given, List<Column> filled, Set<Integer> cast, boolean isValues) {
    /** Constants of one of these kinds keep their values when DuckDB gives them a common type. */
    private static final List<Pattern> ALIKE = List.of(
            Pattern.compile("(?i)NULL|-?\\d{1,18}"),
            Pattern.compile("(?i)NULL|'(?:[^']++|'')*+'"),
            Pattern.compile("(?i)NULL|TRUE|FALSE"));

    /** Unless it lists its rows, it needs {@link #withNames} before it can {@link #select}. */
    static InsertQuery of(Statement statement, Schema schema) {
        List<Column> filled = statement.filled(schema);
        Words query = Words.of(statement.others()).bare();
        if (query.startsWith("DEFAULT", "VALUES")) {
            return new InsertQuery(
                    statement.with(), "VALUES (NULL)", schema.columns().subList(0, 1), Set.of(), true);
        }
        if (statement.byName()
                || !query.startsWith("VALUES")
                || !query.hasParenthesesAt(1)
                || query.find("UNION", "EXCEPT", "INTERSECT") < query.size()) {
            return new InsertQuery(statement.with(), statement.others(), filled, Set.of(), false);
        }
        List<List<String>> rows = new ArrayList<>();
        Words rest = query.from(1);
        while (rest.hasParenthesesAt(0)) {
            rows.add(rest.inside(0).items().stream().map(Words::asValue).toList());
            requireCount(filled, rows.get(rows.size() - 1).size());
            rest = rest.from(rest.from(1).startsWith(",") ? 2 : 1);
        }
        // In an INSERT each value goes straight to its column's type, but in a query the rows first get a common one.
        Set<Integer> cast = IntStream.range(0, filled.size())
                .filter(place -> ALIKE.stream()
                        .noneMatch(kind -> rows.stream()
                                .allMatch(row -> kind.matcher(row.get(place)).matches())))
                .boxed()
                .collect(Collectors.toSet());
        String values = rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(place -> cast.contains(place)
                                ? NewValues.cast(
                                        row.get(place), filled.get(place).type())
                                : row.get(place))
                        .collect(joining(", ", "(", ")")))
                .collect(joining(", ", "VALUES ", " " + rest.sql()));
        return new InsertQuery(statement.with(), values, filled, cast, true);
    }

    /** @param names those of the columns of {@link #selectGiven} */
    InsertQuery withNames(List<String> names, Statement statement, Schema schema) {
        List<Column> columns = statement.byName() ? Statement.named(names, schema) : filled;
        requireCount(columns, names.size());
        return new InsertQuery(with, given, columns, cast, isValues);
    }

    String selectGiven() {
        return "%s SELECT * FROM (%s)".formatted(with, given);
    }

    /** It has a value for each of the table's columns. */
    String select(Schema schema) {
        List<String> names =
                IntStream.range(0, filled.size()).mapToObj(i -> "given_" + i).toList();
        String row = NewValues.row(
                schema,
                filled,
                i -> cast.contains(i)
                        ? names.get(i)
                        : NewValues.cast(names.get(i), filled.get(i).type()),
                column -> "NULL");
        return "%s SELECT %s FROM (%s) AS given(%s)".formatted(with, row, given, String.join(", ", names));
    }

    private static void requireCount(List<Column> filled, int values) {
        if (filled.size() != values) {
            throw new QueryException("expected %d values, for %.500s; found %d"
                    .formatted(filled.size(), filled.stream().map(Column::name).toList(), values));
        }
    }
}
