package io.fedcat.harness.engines.differential;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.fedcat.harness.engines.Engine;
import io.fedcat.model.schema.ScalarType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts queries to every engine at once, and describes each answer that differs from the model's. */
final class AnswerChecker implements AutoCloseable {
    private static final int THREADS = 10;
    private static final int QUERIES_PER_PROCESS = 6;
    private static final int MAX_ROWS_SHOWN = 3;
    private static final int MAX_VALUE_SHOWN = 60;
    private static final int MAX_ARGUMENT_LENGTH = 30_000;
    private static final JsonFactory JSON = new JsonFactory();

    private final FedcatCommand fedcat;
    private final Map<Dialect, Engine> engines;
    private final String table;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);

    AnswerChecker(FedcatCommand fedcat, Map<Dialect, Engine> engines, String table) {
        this.fedcat = fedcat;
        this.engines = engines;
        this.table = table;
    }

    /** @param version the version that the model describes, unless that is the newest */
    List<String> differences(List<Query> queries, TableModel model, OptionalLong version) {
        List<CompletableFuture<List<String>>> checks = new ArrayList<>();
        for (int from = 0; from < queries.size(); from += QUERIES_PER_PROCESS) {
            List<Query> some = queries.subList(from, Math.min(queries.size(), from + QUERIES_PER_PROCESS));
            checks.add(CompletableFuture.supplyAsync(() -> checkFedcatSql(some, model, version), threads));
        }
        for (Query query : queries) {
            engines.forEach((dialect, engine) -> checks.add(ask(dialect, engine, query, model, version)));
        }
        return checks.stream().flatMap(check -> check.join().stream()).toList();
    }

    /** Asks only this engine, which need not be among the usual ones. */
    List<String> differencesIn(
            Dialect dialect, Engine engine, List<Query> queries, TableModel model, OptionalLong version) {
        List<CompletableFuture<List<String>>> checks = queries.stream()
                .map(query -> ask(dialect, engine, query, model, version))
                .toList();
        return checks.stream().flatMap(check -> check.join().stream()).toList();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private CompletableFuture<List<String>> ask(
            Dialect dialect, Engine engine, Query query, TableModel model, OptionalLong version) {
        String sql = query.sql(dialect, "[" + table + "]");
        Engine asked = query.joinsOnFloats(model) ? engine.forJoinsOnFloats() : engine;
        return CompletableFuture.supplyAsync(
                () -> check(
                        dialect,
                        query,
                        model,
                        () -> version.isPresent() ? asked.queryAt(version.getAsLong(), sql) : asked.query(sql)),
                threads);
    }

    /** One process runs all the queries. If it fails, bisection finds the first query that fails. */
    private List<String> checkFedcatSql(List<Query> queries, TableModel model, OptionalLong version) {
        List<List<List<@Nullable String>>> answers;
        try {
            answers = fedcatSql(queries, version);
        } catch (IllegalStateException failure) {
            if (queries.size() == 1) {
                return List.of(heading(Dialect.DUCKDB, queries.get(0)) + "  failed: " + failure);
            }
            int half = queries.size() / 2;
            List<String> first = checkFedcatSql(queries.subList(0, half), model, version);
            List<String> culprits =
                    first.isEmpty() ? checkFedcatSql(queries.subList(half, queries.size()), model, version) : first;
            return culprits.isEmpty() ? List.of("only once: " + failure) : culprits;
        }
        return IntStream.range(0, queries.size())
                .boxed()
                .flatMap(i -> check(Dialect.DUCKDB, queries.get(i), model, () -> answers.get(i)).stream())
                .toList();
    }

    /** Each row begins with the number of its query, since the command prints nothing between two answers. */
    private List<List<List<@Nullable String>>> fedcatSql(List<Query> queries, OptionalLong version) {
        List<String> arguments = new ArrayList<>(List.of("sql", "--json", "--threads=2"));
        version.ifPresent(at -> arguments.add("--at=" + at));
        String script = IntStream.range(0, queries.size())
                .mapToObj(i -> "SELECT %d AS number, * FROM (%s)"
                        .formatted(i, queries.get(i).sql(Dialect.DUCKDB, table)))
                .collect(joining(";"));
        // An argument is the harder way in. But the command refuses one with U+FFFD, which marks bytes that were not
        // decoded.
        boolean asArgument = script.indexOf('\ufffd') < 0 && script.length() < MAX_ARGUMENT_LENGTH;
        if (asArgument) {
            arguments.add(script);
        }
        List<List<@Nullable String>> rows =
                rowsOf(fedcat.runWithInput(asArgument ? List.of() : List.of(script), arguments.toArray(String[]::new)));
        return IntStream.range(0, queries.size())
                .mapToObj(i -> rows.stream()
                        .filter(row -> Integer.toString(i).equals(row.get(0)))
                        .map(row -> row.subList(1, row.size()))
                        .toList())
                .toList();
    }

    /** Keeps the text of each number, since a parser might round it. */
    private static List<List<@Nullable String>> rowsOf(String jsonLines) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        try (JsonParser json = JSON.createParser(jsonLines)) {
            while (json.nextToken() != null) {
                List<@Nullable String> row = new ArrayList<>();
                while (json.nextFieldName() != null) {
                    row.add(json.nextToken() == JsonToken.VALUE_NULL ? null : json.getText());
                }
                rows.add(row);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    List<String> check(Dialect dialect, Query query, TableModel model, Supplier<List<List<@Nullable String>>> ask) {
        String heading = heading(dialect, query);
        List<ScalarType> types = query.types(model);
        List<List<Optional<Object>>> expected = query.answer(dialect, model);
        List<List<Optional<Object>>> found;
        try {
            found = ask.get().stream().map(row -> parse(row, types)).toList();
        } catch (RuntimeException failure) {
            return List.of(heading + "  failed: %.1500s".formatted(failure));
        }
        List<List<Optional<Object>>> missing = without(expected, found);
        List<List<Optional<Object>>> extra = without(found, expected);
        return missing.size() == query.rowsLeftOut(model) && extra.isEmpty()
                ? List.of()
                : List.of(heading + describe("missing", missing) + describe("extra", extra));
    }

    private String heading(Dialect dialect, Query query) {
        return "%s: %s%n".formatted(dialect, query.sql(dialect, table));
    }

    private static List<Optional<Object>> parse(List<@Nullable String> row, List<ScalarType> types) {
        return IntStream.range(0, row.size())
                .mapToObj(i -> Optional.ofNullable(row.get(i)).map(text -> SqlValues.parse(text, types.get(i))))
                .toList();
    }

    /** The difference of two multisets. Values are equal only if their bits are, so 0.0 is not -0.0. */
    private static <T> List<T> without(List<T> rows, List<T> others) {
        List<T> left = new ArrayList<>(rows);
        others.forEach(left::remove);
        return left;
    }

    private static String describe(String what, List<List<Optional<Object>>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> value.map(AnswerChecker::shorten).orElse("NULL"))
                        .collect(joining(" | ", "    ", "\n")))
                .sorted()
                .limit(MAX_ROWS_SHOWN)
                .collect(joining("", "  %d %s%n".formatted(rows.size(), what), ""));
    }

    private static String shorten(Object value) {
        String text = SqlValues.text(value);
        return text.length() <= MAX_VALUE_SHOWN ? text : text.substring(0, MAX_VALUE_SHOWN) + "...";
    }
}
