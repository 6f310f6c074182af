package io.fedcat.harness.engines.differential;

import static io.fedcat.model.table.SourceKind.FILES;
import static io.fedcat.model.table.SourceKind.LOG;
import static io.fedcat.model.table.SourceKind.ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.engines.Engine;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.SourceKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one table through everything that can happen to it, and queries it after each step. Unless a step changes the schema,
 * the new queries of the step before are asked again, so each is seen on both sides of a step.
 */
final class Scenario implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scenario.class);

    /** Some names have a capital I, which Turkish does not fold to i. */
    private static final String COLUMNS = """
            id long, flag boolean, Items int, big long, ratio float, weight double, d9 decimal(9,2), d18 decimal(18,4), \
            d38 decimal(38,10), due date, clock time, wall timestamp, Instant timestamptz, TITLE string, uid uuid, \
            raw binary, up long, down long, note string, spare string, \
            small int, rough float, cost decimal(9,2), price decimal(9,2)""";

    private static final String ROUTE =
            "struct<Port: string, eta: timestamptz, leg: struct<fee: decimal(38,10), uid: uuid%s>%s>";
    private static final String CARGO =
            "list<struct<mass: float, clock: time, wall: timestamp, tags: map<string, list<date>>%s>>";

    /** Each is widened, and later dropped and added again with its first type. */
    private static final List<SchemaEdit.Widen> WIDENINGS = List.of(
            new SchemaEdit.Widen("route", ColumnType.parse(ROUTE.formatted(", n: int", ", seals: list<binary>"))),
            new SchemaEdit.Widen("cargo", ColumnType.parse(CARGO.formatted(", box: struct<ok: boolean>"))),
            new SchemaEdit.Widen("small", ScalarType.parse("long")),
            new SchemaEdit.Widen("rough", ScalarType.parse("double")),
            new SchemaEdit.Widen("cost", ScalarType.parse("decimal(18,2)")),
            new SchemaEdit.Widen("price", ScalarType.parse("decimal(30,2)")));

    /** Each takes the name of a column of another type, which is renamed, and later gives it back. */
    private static final List<SchemaEdit.Add> REUSED_NAMES = List.of(
            new SchemaEdit.Add("d9", ScalarType.parse("decimal(14,4)")),
            new SchemaEdit.Add("Items", ScalarType.parse("double")));

    /** @param queries how many new queries follow each step */
    record Options(long seed, int rounds, int queries) {}

    private final Setup setup;
    private final Optional<Engine> throughFront;
    private final Optional<Engine> jdbc;
    private final Optional<PythonChecker> python;
    private final Options options;
    private final Runnable onStep;
    private final Consumer<String> onDifference;
    private final Random random;
    private final Samples samples;
    private final Optional<Engine> stockSpark;
    private final TableModel empty;
    private final TestedTable table;
    private final AnswerChecker checker;
    private List<Query> lastQueries = List.of();
    private int steps;

    Scenario(Deployment deployment, Setup setup, Options options, Runnable onStep, Consumer<String> onDifference) {
        this.setup = setup;
        this.throughFront = deployment.throughFront().filter(engine -> setup.isReadThroughFront());
        this.stockSpark = Optional.ofNullable(deployment.engines().get(Dialect.SPARK))
                .filter(engine -> setup == Setup.PLANNED_BY_THE_FRONT);
        this.empty = emptyTable();
        this.options = options;
        this.onStep = onStep;
        this.onDifference = onDifference;
        this.random = new Random(options.seed() * 1_000_003 + setup.name().hashCode());
        this.samples = new Samples(random);
        this.table = new TestedTable(deployment, setup, empty, random, samples);
        this.checker = new AnswerChecker(deployment.fedcat(setup.host()), deployment.engines(), setup.table());
        this.jdbc = setup.isReadOnlyThroughFront() ? Optional.empty() : Optional.of(deployment.connectJdbc(setup));
        this.python = setup.isReadThroughFront() && PythonReaders.areAvailable()
                ? Optional.of(new PythonChecker(deployment.startPython(setup), checker, setup.table(), options))
                : Optional.empty();
    }

    /** Runs one round. Every round ends with the columns that it began with. */
    void run() {
        step("writing to the log", table::writeToLog);
        handOff(LOG, FILES);
        step("writing to the log", table::writeToLog);
        handOff(LOG, ROWS);
        step("corrections", table::correct);
        step("writing to the log", table::writeToLog);

        TableModel pinnedModel = table.model();
        long pinned = table.pin();
        step("widening and renaming", this::widenAndSwapNames);
        step("writing, loading and correcting", () -> {
            table.load();
            table.writeToLog();
            table.ingest(ROWS);
            table.correct();
        });
        handOff(ROWS, FILES);
        step("a fold", table::fold);
        handOff(LOG, ROWS);
        step("writing to the log", table::writeToLog);
        step("a compaction", table::compact);
        step("a remap, drops and adds", this::replaceColumns);
        handOff(LOG, FILES);

        step("a collection under a pin", () -> table.collect(pinned));
        List<Query> ofPinned = newQueries(pinnedModel);
        check("a collection, at the pinned version", ofPinned, pinnedModel, OptionalLong.of(pinned));
        checkThroughJdbc("a collection, at the pinned version", ofPinned, pinnedModel, OptionalLong.of(pinned));
        checkThroughFront("a collection, at the pinned version", ofPinned, pinnedModel, OptionalLong.of(pinned));
        throughFront.or(() -> stockSpark).ifPresent(engine -> table.releaseFrontsPins());
        table.releasePin();
        long released = table.cut().version();
        step("writing to the log", table::writeToLog);
        step(
                "a collection",
                () -> assertThat(table.collect(released))
                        .as("whether anything was freed")
                        .isTrue());
    }

    @Override
    public void close() {
        checker.close();
        jdbc.ifPresent(Engine::close);
        python.ifPresent(PythonChecker::close);
        table.close();
    }

    private void handOff(SourceKind from, SourceKind to) {
        step("a hand-off from %s to %s".formatted(from, to), () -> table.handOff(from, to));
    }

    private void widenAndSwapNames() {
        List<SchemaEdit> edits = new ArrayList<>();
        WIDENINGS.forEach(widen -> edits.add(
                new SchemaEdit.Widen(widen.column(), typeOf(widen.type().toString()))));
        edits.addAll(swap("up", "down"));
        edits.addAll(swap("big", "TITLE"));
        REUSED_NAMES.forEach(add ->
                edits.addAll(List.of(new SchemaEdit.Rename(add.column(), "old_" + add.column()), add)));
        table.alter(edits);
    }

    private static List<SchemaEdit> swap(String one, String other) {
        return List.of(
                new SchemaEdit.Rename(one, "swap"),
                new SchemaEdit.Rename(other, one),
                new SchemaEdit.Rename("swap", other));
    }

    private void replaceColumns() {
        table.remapInLog("note", "spare");
        List<SchemaEdit> edits = new ArrayList<>(List.of(new SchemaEdit.Add("spare", empty.type("spare"))));
        edits.addAll(swap("big", "TITLE"));
        for (SchemaEdit reused : REUSED_NAMES) {
            edits.add(new SchemaEdit.Drop(reused.column()));
            edits.add(new SchemaEdit.Rename("old_" + reused.column(), reused.column()));
        }
        for (SchemaEdit widened : WIDENINGS) {
            edits.add(new SchemaEdit.Drop(widened.column()));
            edits.add(new SchemaEdit.Add(widened.column(), empty.anyType(widened.column()), random.nextBoolean()));
        }
        table.alter(edits);
    }

    private void step(String name, Runnable action) {
        steps++;
        onStep.run();
        Map<String, ColumnType> columnsBefore = table.model().columns();
        CompletableFuture<Void> maintenance =
                CompletableFuture.runAsync(table::maintainHistory, task -> new Thread(task).start());
        action.run();
        stockSpark.ifPresent(engine -> table.deleteSome());

        List<Query> queries = new ArrayList<>(table.model().columns().equals(columnsBefore) ? lastQueries : List.of());
        if (setup.isCached()) {
            // The cache is still the one from before the step, so each reader must find out which of its rows still
            // hold.
            check(name + ", with a stale cache", queries, table.model(), OptionalLong.empty());
            queries.clear();
            table.render();
        }
        lastQueries = newQueries(table.model());
        queries.addAll(lastQueries);
        CompletableFuture<Void> throughJdbc = CompletableFuture.runAsync(
                () -> checkThroughJdbc(name, lastQueries, table.model(), OptionalLong.empty()),
                task -> new Thread(task).start());
        check(name, queries, table.model(), OptionalLong.empty());
        checkThroughFront(name, queries, table.model(), OptionalLong.empty());
        throughJdbc.join();
        maintenance.join();
    }

    private List<Query> newQueries(TableModel model) {
        return Stream.generate(new QueryGenerator(random, samples, model, true)::next)
                .limit(setup.isReadOnlyThroughFront() ? half(options.queries()) : options.queries())
                .toList();
    }

    private void check(String after, List<Query> generated, TableModel model, OptionalLong version) {
        if (setup.isReadOnlyThroughFront()) {
            return;
        }
        List<Query> queries = afterAFullScan(generated, model);
        List<String> differences = checker.differences(queries, model, version);
        report(after, differences);
        assertThat(differences.size())
                .as("differences in one step, which must be few for later steps to say more")
                .isLessThan(queries.size());
        LOGGER.info(
                "{}: {} queries of {} rows after step {} ({})",
                setup,
                queries.size(),
                model.rows().size(),
                steps,
                after);
    }

    private void checkThroughJdbc(String after, List<Query> generated, TableModel model, OptionalLong version) {
        List<Query> queries = new ArrayList<>(generated.subList(0, half(generated.size())));
        queries.add(new Query.Select(model.names(), Condition.ALWAYS));
        queries.add(ofNestedColumn(model));
        jdbc.ifPresent(engine -> report(after, checker.differencesIn(Dialect.JDBC, engine, queries, model, version)));
    }

    /** Some readers get fewer queries, to keep the test short. */
    private static int half(int queries) {
        return (queries + 1) / 2;
    }

    private void checkThroughFront(String after, List<Query> generated, TableModel model, OptionalLong version) {
        CompletableFuture<Void> inPython = CompletableFuture.runAsync(
                () -> python.ifPresent(readers -> report(after, readers.differences(model, version))),
                task -> new Thread(task).start());
        throughFront.ifPresent(engine -> report(
                after + ", through the front",
                checker.differencesIn(Dialect.TRINO, engine, afterAFullScan(generated, model), model, version)));
        stockSpark.ifPresent(engine -> report(
                after + ", planned by the front",
                checker.differencesIn(Dialect.SPARK, engine, afterAFullScan(generated, model), model, version)));
        inPython.join();
    }

    private void report(String after, List<String> differences) {
        for (String difference : differences) {
            onDifference.accept(
                    "Seed %d, %s, after step %d (%s), %s".formatted(options.seed(), setup, steps, after, difference));
        }
    }

    /** A bare limit goes first, so that it is the first thing that a new process of {@code fedcat sql} does. */
    private List<Query> afterAFullScan(List<Query> generated, TableModel model) {
        Query.Select all = new Query.Select(model.names(), Condition.ALWAYS);
        List<Query> queries = new ArrayList<>(List.of(new Query.Limit(all, steps % 2 == 0 ? 10 : 1000), all));
        queries.addAll(generated);
        queries.add(ofNestedColumn(model));
        return queries;
    }

    /** Steps take turns among the nested columns, and every third has a filter. */
    private Query ofNestedColumn(TableModel model) {
        String column = model.nestedNames().get(steps % model.nestedNames().size());
        return new NestedParts(column, model.anyType(column), steps % 3 == 0 ? steps / 3 : -1);
    }

    private ColumnType typeOf(String text) {
        return ColumnType.parse(setup == Setup.PLANNED_BY_THE_FRONT ? text.replaceAll("\\btime\\b", "date") : text);
    }

    private TableModel emptyTable() {
        TableModel table = new TableModel(Map.of(), List.of());
        for (String column : COLUMNS.split(", ", -1)) {
            String[] words = column.split(" ", 2);
            table = table.add(words[0], typeOf(words[1]));
        }
        return table.add("route", ColumnType.parse(ROUTE.formatted("", ""))).add("cargo", typeOf(CARGO.formatted("")));
    }
}
