package io.fedcat.harness.engines.differential;

import static java.util.stream.Collectors.joining;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.schema.ScalarType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** A condition of a WHERE clause: its SQL, and what the model says of each row. */
record Condition(Tree tree, Function<Dialect, String> sql, BiFunction<Dialect, Row, Truth> truth) {
    /** The condition for a reader without SQL. It has either a column or parts. */
    record Tree(String operator, String column, List<String> constants, List<Tree> parts) {
        static Tree of(String operator, Tree... parts) {
            return new Tree(operator, "", List.of(), List.of(parts));
        }

        static Tree on(Name name, String operator, List<Constant> constants) {
            return new Tree(
                    operator,
                    name.column(),
                    constants.stream()
                            .map(constant -> SqlValues.text(constant.value()))
                            .toList(),
                    List.of());
        }
    }

    /** SQL's three values, in an order in which AND is the minimum and OR the maximum. */
    enum Truth {
        FALSE,
        UNKNOWN,
        TRUE;

        static Truth of(boolean known) {
            return known ? TRUE : FALSE;
        }

        Truth not() {
            return this == UNKNOWN ? UNKNOWN : of(this == FALSE);
        }

        Truth and(Truth other) {
            return compareTo(other) <= 0 ? this : other;
        }

        Truth or(Truth other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    enum Operator {
        EQUAL("="),
        NOT_EQUAL("<>"),
        LESS("<"),
        AT_MOST("<="),
        GREATER(">"),
        AT_LEAST(">=");

        private final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        boolean holds(Dialect dialect, Object left, Object right) {
            if (!dialect.ordersNaN() && (SqlValues.isNaN(left) || SqlValues.isNaN(right))) {
                return this == NOT_EQUAL;
            }
            int order = SqlValues.compare(left, right);
            return switch (this) {
                case EQUAL -> order == 0;
                case NOT_EQUAL -> order != 0;
                case LESS -> order < 0;
                case AT_MOST -> order <= 0;
                case GREATER -> order > 0;
                case AT_LEAST -> order >= 0;
            };
        }
    }

    /** A column, and how the query spells it. */
    record Name(String column, String spelling) {}

    record Constant(Object value, ScalarType type) {
        String sql(Dialect dialect) {
            return dialect.literal(value, type);
        }
    }

    static final Condition ALWAYS = new Condition(Tree.of("TRUE"), dialect -> "true", (dialect, row) -> Truth.TRUE);

    static Condition compare(Name name, Operator operator, Constant constant) {
        return onValue(
                name,
                Tree.on(name, operator.symbol, List.of(constant)),
                dialect -> operator.symbol + " " + constant.sql(dialect),
                (dialect, value) -> operator.holds(dialect, value, constant.value()));
    }

    static Condition between(Name name, Constant low, Constant high) {
        return onValue(
                name,
                Tree.on(name, "BETWEEN", List.of(low, high)),
                dialect -> "BETWEEN %s AND %s".formatted(low.sql(dialect), high.sql(dialect)),
                (dialect, value) -> Operator.AT_LEAST.holds(dialect, value, low.value())
                        && Operator.AT_MOST.holds(dialect, value, high.value()));
    }

    static Condition in(Name name, List<Constant> constants) {
        return onValue(
                name,
                Tree.on(name, "IN", constants),
                dialect -> constants.stream()
                        .map(constant -> constant.sql(dialect))
                        .collect(joining(", ", "IN (", ")")),
                (dialect, value) -> constants.stream()
                        .anyMatch(constant -> Operator.EQUAL.holds(dialect, value, constant.value())));
    }

    /** @param part has no wildcard and no escape character */
    static Condition like(Name name, String part, boolean atStart) {
        return onValue(
                name,
                new Tree(atStart ? "STARTS" : "CONTAINS", name.column(), List.of(part), List.of()),
                dialect -> "LIKE " + dialect.quote((atStart ? "" : "%") + part + "%"),
                (dialect, value) -> atStart ? ((String) value).startsWith(part) : ((String) value).contains(part));
    }

    static Condition isNull(Name name) {
        return new Condition(
                Tree.on(name, "IS NULL", List.of()),
                dialect -> name.spelling() + " IS NULL",
                (dialect, row) -> Truth.of(row.get(name.column()) == null));
    }

    Condition not() {
        return new Condition(
                Tree.of("NOT", tree),
                dialect -> "NOT (" + sql.apply(dialect) + ")",
                (dialect, row) -> truth.apply(dialect, row).not());
    }

    Condition and(Condition other) {
        return new Condition(
                Tree.of("AND", tree, other.tree),
                dialect -> "(%s AND %s)".formatted(sql.apply(dialect), other.sql.apply(dialect)),
                (dialect, row) -> truth.apply(dialect, row).and(other.truth.apply(dialect, row)));
    }

    Condition or(Condition other) {
        return new Condition(
                Tree.of("OR", tree, other.tree),
                dialect -> "(%s OR %s)".formatted(sql.apply(dialect), other.sql.apply(dialect)),
                (dialect, row) -> truth.apply(dialect, row).or(other.truth.apply(dialect, row)));
    }

    List<Row> filter(Dialect dialect, TableModel table) {
        return table.rows().stream()
                .filter(row -> truth.apply(dialect, row) == Truth.TRUE)
                .toList();
    }

    private static Condition onValue(
            Name name, Tree tree, Function<Dialect, String> sql, BiPredicate<Dialect, Object> test) {
        return new Condition(tree, dialect -> name.spelling() + " " + sql.apply(dialect), (dialect, row) -> {
            Object value = row.get(name.column());
            return value == null ? Truth.UNKNOWN : Truth.of(test.test(dialect, value));
        });
    }
}
