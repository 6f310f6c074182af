package io.fedcat.harness.engines.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares scans by PyIceberg and Polars with the model. It allows for their own faults, which {@code docs/iceberg-rest.md} names. */
final class PythonChecker implements AutoCloseable {
    private final PythonReaders readers;
    private final AnswerChecker checker;
    private final String table;
    private final int scans;
    private final Random random;
    private final Samples samples;

    PythonChecker(PythonReaders readers, AnswerChecker checker, String table, Scenario.Options options) {
        this.readers = readers;
        this.checker = checker;
        this.table = table;
        this.scans = options.queries() / 2;
        this.random = new Random(options.seed() + table.hashCode());
        this.samples = new Samples(random);
    }

    List<String> differences(TableModel model, OptionalLong version) {
        String name = version.isPresent() ? table + "-at-" + version.getAsLong() : table;
        List<String> differences = new ArrayList<>(differencesIn(Dialect.PYICEBERG, name, model));
        differences.addAll(differencesIn(Dialect.POLARS, name, model));
        return differences;
    }

    @Override
    public void close() {
        readers.close();
    }

    private List<String> differencesIn(Dialect reader, String name, TableModel model) {
        List<String> differences = new ArrayList<>();
        Stream<Query.Select> filtered = Stream.generate(new QueryGenerator(random, samples, model, false)::nextScan)
                .filter(scan -> !uses(scan.where().tree(), "CONTAINS"))
                .limit(scans)
                .filter(scan -> !hasNaN(scan.where().tree()))
                .filter(scan ->
                        reader != Dialect.PYICEBERG || !mayBeNotIn(scan.where().tree()));
        Stream.concat(Stream.of(new Query.Select(model.names(), Condition.ALWAYS)), filtered)
                .forEach(scan ->
                        differences.addAll(checker.check(reader, scan, model, () -> readers.scan(reader, name, scan))));

        String column = Samples.pick(random, model.nestedNames());
        Query.Select whole = new Query.Select(List.of(TableModel.KEY, column), Condition.ALWAYS);
        boolean losesNull =
                reader == Dialect.PYICEBERG && model.anyType(column).toString().startsWith("list<struct");
        differences.addAll(checker.check(
                reader,
                new NestedParts(column, model.anyType(column), -1),
                losesNull ? withEmptyForNull(model, column) : model,
                () -> readers.scan(reader, name, whole).stream()
                        .map(losesNull ? PythonChecker::withSize : UnaryOperator.<List<@Nullable String>>identity())
                        .toList()));
        return differences;
    }

    /** PyIceberg lets a null pass NOT IN, in any Iceberg table. */
    private static boolean mayBeNotIn(Condition.Tree condition) {
        return uses(condition, "NOT") && uses(condition, "IN");
    }

    /** PyIceberg has no such constant, and Polars hands its filters to PyIceberg. */
    private static boolean hasNaN(Condition.Tree condition) {
        return condition.constants().contains("NaN")
                || condition.parts().stream().anyMatch(PythonChecker::hasNaN);
    }

    private static boolean uses(Condition.Tree condition, String operator) {
        return condition.operator().equals(operator)
                || condition.parts().stream().anyMatch(part -> uses(part, operator));
    }

    /** PyIceberg cannot tell a null list of structs from an empty one. */
    private static TableModel withEmptyForNull(TableModel model, String list) {
        return new TableModel(
                model.columns(),
                model.rows().stream()
                        .map(row -> row.get(list) == null ? row.with(list, List.of()) : row)
                        .toList());
    }

    /** The size follows the key. It is null if the row's file lacks the list. */
    private static List<@Nullable String> withSize(List<@Nullable String> parts) {
        List<@Nullable String> sized = new ArrayList<>(parts);
        sized.set(1, parts.get(1) == null ? "0" : parts.get(1));
        return sized;
    }
}
