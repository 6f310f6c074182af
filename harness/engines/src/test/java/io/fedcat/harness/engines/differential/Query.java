package io.fedcat.harness.engines.differential;

import static java.util.Comparator.nullsFirst;
import static java.util.Comparator.nullsLast;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query that can write itself in each dialect, and compute its right answer from the model. */
interface Query {
    /** @param table how the engine names the table */
    String sql(Dialect dialect, String table);

    /** The types of the answer's columns. */
    List<ScalarType> types(TableModel table);

    /** The rows of the answer, in any order. Each value is empty where SQL has a null. */
    List<List<Optional<Object>>> answer(Dialect dialect, TableModel table);

    default boolean joinsOnFloats(TableModel table) {
        return false;
    }

    /** How many rows of the {@link #answer} an engine must leave out. It may choose which. */
    default int rowsLeftOut(TableModel table) {
        return 0;
    }

    /** Any few rows. An engine may stop early for it, and so opens its stores in another way and on other threads. */
    record Limit(Select all, int limit) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            return "SELECT %s FROM %s LIMIT %s".formatted(aliased(all.columns()), table, limit);
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            return all.types(table);
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            return all.answer(dialect, table);
        }

        @Override
        public int rowsLeftOut(TableModel table) {
            return Math.max(0, table.rows().size() - limit);
        }
    }

    /** Some columns of the rows that pass a condition. */
    record Select(List<String> columns, Condition where) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            return "SELECT %s FROM %s WHERE %s"
                    .formatted(aliased(columns), table, where.sql().apply(dialect));
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            return columns.stream().map(table::type).toList();
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            return where.filter(dialect, table).stream().map(this::project).toList();
        }

        private List<Optional<Object>> project(Row row) {
            return columns.stream()
                    .map(column -> Optional.ofNullable(row.get(column)))
                    .toList();
        }
    }

    /** Scans the table once for each condition, and gives the condition's number with the key of each row that passes. */
    record UnionAll(List<Condition> conditions) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            return IntStream.range(0, conditions.size())
                    .mapToObj(i -> "SELECT %d AS c0, id AS c1 FROM %s WHERE %s"
                            .formatted(i, table, conditions.get(i).sql().apply(dialect)))
                    .collect(joining(" UNION ALL "));
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            return List.of(ColumnType.of(ColumnType.Kind.INT), table.type(TableModel.KEY));
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            return IntStream.range(0, conditions.size())
                    .boxed()
                    .flatMap(i -> conditions.get(i).filter(dialect, table).stream()
                            .map(row -> List.<Optional<Object>>of(Optional.of(i), Optional.of(row.id()))))
                    .toList();
        }
    }

    /** The first rows in the order of a column. The key breaks ties. */
    record TopN(Select select, String column, boolean descending, boolean nullsAtStart, int limit) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            return "%s ORDER BY %s %s NULLS %s, id LIMIT %d"
                    .formatted(
                            select.sql(dialect, table),
                            column,
                            descending ? "DESC" : "ASC",
                            nullsAtStart ? "FIRST" : "LAST",
                            limit);
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            return select.types(table);
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            Comparator<Object> ascending = SqlValues::compare;
            Comparator<Object> order = descending ? ascending.reversed() : ascending;
            Comparator<@Nullable Object> values = nullsAtStart ? nullsFirst(order) : nullsLast(order);
            Comparator<Row> rows = (left, right) -> values.compare(left.get(column), right.get(column));
            return select.where().filter(dialect, table).stream()
                    .sorted(rows.thenComparing(Row::id))
                    .limit(limit)
                    .map(select::project)
                    .toList();
        }
    }

    /** Counts, the least and greatest value of one column, and the sum of another, for each group or for all rows. */
    record Aggregate(List<String> groupBy, String measured, String summed, Condition where) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            List<String> outputs = new ArrayList<>(groupBy);
            Stream.of("count(*)", "count(%1$s)", "count(DISTINCT %1$s)", "min(%1$s)", "max(%1$s)", "sum(%2$s)")
                    .forEach(function ->
                            outputs.add(function.replace("%1$s", measured).replace("%2$s", summed)));
            return "SELECT %s FROM %s WHERE %s%s"
                    .formatted(
                            aliased(outputs),
                            table,
                            where.sql().apply(dialect),
                            groupBy.isEmpty() ? "" : " GROUP BY " + String.join(", ", groupBy));
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            ScalarType count = ColumnType.of(ColumnType.Kind.LONG);
            ScalarType sum = ColumnType.decimal(38, table.type(summed).scale());
            return Stream.concat(
                            groupBy.stream().map(table::type),
                            Stream.of(count, count, count, table.type(measured), table.type(measured), sum))
                    .toList();
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            List<Row> rows = where.filter(dialect, table);
            if (groupBy.isEmpty()) {
                return List.of(summarize(List.of(), rows));
            }
            return rows.stream().collect(groupingBy(new Select(groupBy, where)::project)).entrySet().stream()
                    .map(group -> summarize(group.getKey(), group.getValue()))
                    .toList();
        }

        private List<Optional<Object>> summarize(List<Optional<Object>> key, List<Row> rows) {
            List<Object> values = valuesOf(rows, measured);
            List<Optional<Object>> outputs = new ArrayList<>(key);
            outputs.add(Optional.of((long) rows.size()));
            outputs.add(Optional.of((long) values.size()));
            outputs.add(Optional.of(values.stream().distinct().count()));
            outputs.add(values.stream().min(SqlValues::compare));
            outputs.add(values.stream().max(SqlValues::compare));
            outputs.add(valuesOf(rows, summed).stream()
                    .map(number -> new BigDecimal(number.toString()))
                    .reduce(BigDecimal::add)
                    .map(Object.class::cast));
            return outputs;
        }
    }

    /**
     * Joins the table to some of its own rows, and counts the matches of each. Engines turn the keys that they find on the
     * small side into a filter of the other side's scan.
     */
    record Join(String left, String right, Condition where, boolean outer) implements Query {
        @Override
        public String sql(Dialect dialect, String table) {
            return "SELECT %s FROM (SELECT id, %s AS wanted FROM %s WHERE %s) a %s JOIN %s b ON a.wanted = b.%s GROUP BY a.id"
                    .formatted(
                            aliased(List.of("a.id", "count(b.id)", "max(b.id)")),
                            left,
                            table,
                            where.sql().apply(dialect),
                            outer ? "LEFT" : "INNER",
                            table,
                            right);
        }

        @Override
        public List<ScalarType> types(TableModel table) {
            ScalarType key = table.type(TableModel.KEY);
            return List.of(key, key, key);
        }

        @Override
        public List<List<Optional<Object>>> answer(Dialect dialect, TableModel table) {
            List<List<Optional<Object>>> answer = new ArrayList<>();
            for (Row row : where.filter(dialect, table)) {
                Object wanted = row.get(left);
                List<Object> matches = valuesOf(
                        table.rows().stream()
                                .filter(other -> equal(dialect, wanted, other.get(right)))
                                .toList(),
                        TableModel.KEY);
                if (outer || !matches.isEmpty()) {
                    answer.add(List.of(
                            Optional.of(row.id()),
                            Optional.of((long) matches.size()),
                            matches.stream().max(SqlValues::compare)));
                }
            }
            return answer;
        }

        @Override
        public boolean joinsOnFloats(TableModel table) {
            return table.type(left).kind() == ColumnType.Kind.FLOAT;
        }

        private static boolean equal(Dialect dialect, @Nullable Object one, @Nullable Object other) {
            return one != null && other != null && Condition.Operator.EQUAL.holds(dialect, one, other);
        }
    }

    /** The values of a column, without the nulls. */
    static List<Object> valuesOf(List<Row> rows, String column) {
        return rows.stream()
                .flatMap(row -> Optional.ofNullable(row.get(column)).stream())
                .toList();
    }

    private static String aliased(List<String> outputs) {
        return IntStream.range(0, outputs.size())
                .mapToObj(i -> outputs.get(i) + " AS c" + i)
                .collect(joining(", "));
    }
}
