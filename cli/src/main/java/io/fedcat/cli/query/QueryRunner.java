package io.fedcat.cli.query;

import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.Text;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.table.TableName;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs queries and prints their results. Only rows go to standard output, so that it can be piped. */
final class QueryRunner {
    /** @param version null for the newest */
    record Settings(Format format, @Nullable Long version) {}

    /** DuckDB would answer for its own database, which has only the tables that a query names. */
    private static final Pattern SHOW_TABLES = Pattern.compile("(?i)SHOW\\s+(ALL\\s+)?TABLES");

    private final SqlEngine engine;
    private final Supplier<FedcatClient> catalog;
    private final PrintWriter out;
    private final PrintWriter err;
    private volatile @Nullable QueryResult running;

    QueryRunner(SqlEngine engine, Supplier<FedcatClient> catalog, PrintWriter out, PrintWriter err) {
        this.engine = engine;
        this.catalog = catalog;
        this.out = out;
        this.err = err;
    }

    /** Stops at the first query that fails, or whose result cannot be written. */
    void runAll(String script, Settings settings) {
        for (String query : Script.of(script).queries()) {
            if (out.checkError()) {
                return;
            }
            if (SHOW_TABLES.matcher(query).matches()) {
                run(listing(tables()), settings);
            } else {
                run(query, settings);
            }
        }
    }

    /** Cancels the query under way, from any thread. */
    void cancel() {
        QueryResult result = running;
        if (result != null) {
            result.cancel();
        }
    }

    List<String> tables() {
        return TableNames.all(catalog.get()).map(TableName::toString).toList();
    }

    private void run(String query, Settings settings) {
        long start = System.nanoTime();
        try (QueryResult result = engine.query(query, tables -> cuts(settings).take(tables))) {
            running = result;
            long rows = print(result, settings.format().printer(result.columns(), out));
            if (settings.format() == Format.TABLE && !out.checkError()) {
                err.printf(
                        "%s%s in %s%n",
                        Text.count(rows, "row"),
                        result.cut().map(cut -> " at version " + cut.version()).orElse(""),
                        Text.duration(
                                Duration.ofNanos(System.nanoTime() - start).toMillis()));
            }
        } finally {
            running = null;
        }
    }

    private CutSource cuts(Settings settings) {
        Long version = settings.version();
        return version == null ? CutSource.newest(catalog.get()) : CutSource.at(catalog.get(), version);
    }

    private long print(QueryResult result, Format.Printer printer) {
        long rows = 0;
        List<List<@Nullable Object>> page;
        do {
            page = Stream.generate(result::next)
                    .takeWhile(Objects::nonNull)
                    .limit(Format.PAGE)
                    .toList();
            printer.print(page, rows == 0);
            rows += page.size();
            // A closed pipe, as after 'head', shows only as an error on the stream. Asking also flushes it.
        } while (!out.checkError() && page.size() == Format.PAGE);
        return rows;
    }

    /** Names hold only letters, digits and underscores, so they need no quoting. */
    private static String listing(List<String> tables) {
        return tables.stream()
                .map(name -> "'" + name + "'")
                .collect(joining(",", "SELECT unnest([", "]::varchar[]) AS name ORDER BY name"));
    }
}
