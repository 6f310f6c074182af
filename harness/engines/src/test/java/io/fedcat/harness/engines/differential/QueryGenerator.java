package io.fedcat.harness.engines.differential;

import static io.fedcat.harness.engines.differential.Samples.pick;

import io.fedcat.harness.engines.differential.Condition.Constant;
import io.fedcat.harness.engines.differential.Condition.Name;
import io.fedcat.harness.engines.differential.Condition.Operator;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Makes random queries of a table. Most of their constants occur in its rows, and so lie on the bounds of its files. */
final class QueryGenerator {
    private static final int SCANS_IN_UNION = 6;
    private static final int MAX_CONSTANT_LENGTH = 600;

    private final Random random;
    private final Samples samples;
    private final TableModel table;
    private final boolean mixesTypes;

    /** @param mixesTypes whether a constant may have another type than its column */
    QueryGenerator(Random random, Samples samples, TableModel table, boolean mixesTypes) {
        this.mixesTypes = mixesTypes;
        this.random = random;
        this.samples = samples;
        this.table = table;
    }

    Query next() {
        return switch (random.nextInt(10)) {
            case 0 ->
                new Query.TopN(
                        select(maybeCondition()),
                        column(type -> !isFloating(type)),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        1 + random.nextInt(20));
            case 1, 2 -> aggregate();
            case 3 -> join();
            case 4, 5, 6 -> unionAll();
            default -> nextScan();
        };
    }

    Query.Select nextScan() {
        return select(condition(2));
    }

    private Query.Select select(Condition where) {
        Stream<String> others = Stream.generate(() -> column(type -> true)).limit(random.nextInt(4));
        return new Query.Select(Stream.concat(others, Stream.of(TableModel.KEY)).toList(), where);
    }

    /** Many conditions on one column, for the price of one query. Floating-point columns have the most traps. */
    private Query unionAll() {
        String column = random.nextInt(3) == 0 ? column(QueryGenerator::isFloating) : column(type -> true);
        return new Query.UnionAll(
                Stream.generate(() -> conditionOn(column)).limit(SCANS_IN_UNION).toList());
    }

    /** SQL leaves open which zero stands for a group, so floating-point columns are neither grouped nor measured. */
    private Query aggregate() {
        List<String> groupBy = Stream.generate(() -> column(type -> !isFloating(type)))
                .limit(random.nextInt(3))
                .distinct()
                .toList();
        String summed =
                column(type -> type.kind() == Kind.INT || (type.kind() == Kind.DECIMAL && type.precision() <= 18));
        return new Query.Aggregate(groupBy, column(type -> !isFloating(type)), summed, maybeCondition());
    }

    private Query join() {
        String left = column(type -> true);
        return new Query.Join(left, column(table.type(left)::equals), condition(1), random.nextInt(3) == 0);
    }

    private Condition maybeCondition() {
        return random.nextInt(3) == 0 ? Condition.ALWAYS : condition(1);
    }

    private Condition condition(int depth) {
        return switch (depth == 0 ? -1 : random.nextInt(8)) {
            case 0 -> condition(depth - 1).and(condition(depth - 1));
            case 1 -> condition(depth - 1).or(condition(depth - 1));
            case 2 -> condition(depth - 1).not();
            default -> conditionOn(column(type -> true));
        };
    }

    private Condition conditionOn(String column) {
        Name name = new Name(
                column,
                pick(random, List.of(column, column.toUpperCase(Locale.ROOT), column.toLowerCase(Locale.ROOT))));
        if (table.type(column).kind() == Kind.STRING && random.nextInt(3) == 0) {
            return like(name);
        }
        return switch (random.nextInt(9)) {
            case 1 -> Condition.isNull(name);
            case 2 ->
                Condition.in(
                        name,
                        Stream.generate(() -> constant(column))
                                .filter(constant -> !isZeroOrNaN(constant))
                                .limit(pick(random, List.of(2, 3, 12)))
                                .toList());
            case 3 -> {
                List<Constant> ends = Stream.of(constant(column), constant(column))
                        .sorted((one, other) -> SqlValues.compare(one.value(), other.value()))
                        .toList();
                yield Condition.between(name, ends.get(0), ends.get(1));
            }
            default ->
                Condition.compare(
                        name, pick(random, List.of(Operator.values())), perhapsOfAnotherType(constant(column)));
        };
    }

    private Condition like(Name name) {
        int[] letters = ((String) constant(name.column()).value())
                .codePoints()
                .takeWhile(letter -> "%_\\".indexOf(letter) < 0)
                .toArray();
        int length = random.nextBoolean() ? letters.length : random.nextInt(letters.length + 1);
        return Condition.like(name, new String(letters, 0, length), random.nextInt(4) > 0);
    }

    private Constant constant(String column) {
        List<Object> present = Query.valuesOf(table.rows(), column);
        ScalarType type = table.type(column);
        Object value = pick(random, present.isEmpty() || random.nextInt(4) == 0 ? samples.of(type) : present);
        boolean writable =
                !(value instanceof String text) || (text.length() <= MAX_CONSTANT_LENGTH && text.indexOf('\0') < 0);
        return writable ? new Constant(value, type) : constant(column);
    }

    /** An engine casts the column to compare it with such a constant, and may still push the comparison down. */
    private Constant perhapsOfAnotherType(Constant constant) {
        if (!mixesTypes || random.nextInt(4) > 0) {
            return constant;
        } else if (constant.value() instanceof Integer number) {
            return new Constant(number + random.nextLong(-1, 2), ColumnType.of(Kind.LONG));
        } else if (constant.value() instanceof Long number) {
            return new Constant(BigDecimal.valueOf(number).add(new BigDecimal("0.5")), ColumnType.decimal(21, 1));
        } else if (constant.value() instanceof Float number) {
            return new Constant(number.doubleValue(), ColumnType.of(Kind.DOUBLE));
        }
        return constant;
    }

    private String column(Predicate<ScalarType> wanted) {
        return pick(
                random,
                table.names().stream()
                        .filter(name -> wanted.test(table.type(name)))
                        .toList());
    }

    /** Trino 483 compares the bits of a number with those in an IN list, unlike its {@code =}, whatever table it reads. */
    private static boolean isZeroOrNaN(Constant constant) {
        return isFloating(constant.type()) && !(Math.abs(((Number) constant.value()).doubleValue()) > 0);
    }

    private static boolean isFloating(ScalarType type) {
        return type.kind() == Kind.FLOAT || type.kind() == Kind.DOUBLE;
    }
}
