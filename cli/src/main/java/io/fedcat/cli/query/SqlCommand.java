package io.fedcat.cli.query;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.UserText;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.statements.Statements;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description = {
            "Query tables, in DuckDB's dialect. Each query reads one version of all that it names.",
            "UPDATE, DELETE and INSERT change rows in any of a table's own stores, each in one commit.",
            "With no SQL it reads standard input, or opens a shell if that is a terminal."
        })
public final class SqlCommand extends CatalogCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SQL", arity = "0..1", description = "One query, or several between semicolons.")
    @Nullable
    String sql;

    @Option(names = "--at", paramLabel = "VERSION", description = "Read a retained version. Default: the newest.")
    @Nullable
    Long version;

    @Option(names = "--csv", description = "Print CSV.")
    boolean csv;

    @Option(names = "--parquet", paramLabel = "FILE", description = "Write the result of one query to this file.")
    @Nullable
    Path parquet;

    @Option(
            names = "--server",
            paramLabel = "URL",
            defaultValue = "${env:FEDCAT_SQL_URL}",
            description =
                    "Run queries on this SQL server, or on the first that answers of several with commas between. Default: FEDCAT_SQL_URL, and without it this process.")
    @Nullable
    String server;

    @Option(names = "--local", description = "Run queries in this process, where they may also read local files.")
    boolean local;

    @Option(names = "--threads", paramLabel = "N", description = "Implies --local. Default: one for each core.")
    @Nullable
    Integer threads;

    @Option(
            names = "--memory",
            paramLabel = "MIB",
            description = "Implies --local. Sorts and joins spill to disk beyond this."
                    + " Default: 256 a thread, and at least 1024.")
    @Nullable
    Long memoryMib;

    @Override
    public Integer call() throws IOException {
        // DuckDB's driver gives a nested timestamp only as local time, which is exact in no zone that changes its
        // clocks.
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
        if (server == null || server.isBlank() || local || threads != null || memoryMib != null) {
            try (Stores stores = new Stores(personalStoreSettings())) {
                SqlEngine engine = new SqlEngine(stores, options());
                runOn(new WithStatements(
                        new LocalBackend(engine, this::catalog),
                        (statement, onWork) ->
                                statements(stores, engine).execute(statement, query -> onWork.accept(query::cancel))));
            }
        } else {
            try (SqlServerClient client = connect(server)) {
                if (meansACatalog(server)) {
                    client.expect(catalog().catalogTag().join());
                }
                runWith(client);
            }
        }
        return 0;
    }

    private void runWith(SqlServerClient client) throws IOException {
        runOn(new WithStatements(new ServerBackend(client), (statement, onWork) -> {
            Statements.Kind kind = Statements.kindOf(statement);
            SqlServerClient.Executed done = client.execute(statement, onWork);
            if (done.rows() > 0) {
                changed();
            }
            return new Statements.Result(kind, done.rows(), done.version());
        }));
    }

    private Statements statements(Stores stores, SqlEngine engine) {
        return new Statements(
                catalog(),
                engine,
                table -> WorkerContext.of(catalog(), stores, table, user()).withListener(event -> {
                    if (event.step() == Step.SAVED) {
                        changed();
                    }
                }));
    }

    @SuppressWarnings("SystemConsoleNull") // bin/fedcat tells JDKs 22 to 24 to have no console without a terminal, too.
    private void runOn(Backend backend) throws IOException {
        QueryRunner runner = new QueryRunner(backend, out(), err());
        QueryRunner.Settings settings = new QueryRunner.Settings(format(), version);
        if (sql == null && parquet == null && System.console() != null) {
            Shell.openOnThisTerminal(runner, settings);
            return;
        }
        String script = sql == null ? UserText.decode("standard input", System.in.readAllBytes()) : sql;
        if (parquet == null) {
            runner.runAll(script, settings);
            return;
        }
        List<String> queries = Script.of(script).queries();
        if (queries.size() != 1 || settings.format() != Format.TABLE) {
            throw ExitCode.USAGE.failure("expected --parquet with one query, and with neither --json nor --csv");
        }
        runner.writeParquet(queries.get(0), version, parquet);
    }

    /** A server that was chosen by hand overrides the shell's catalog. The shell's server may be left over from another. */
    private boolean meansACatalog(String serverUrl) {
        return catalogUrls()
                .filter(urls ->
                        !urls.equals(System.getenv("FEDCAT_URL")) || serverUrl.equals(System.getenv("FEDCAT_SQL_URL")))
                .isPresent();
    }

    private SqlServerClient connect(String url) throws IOException {
        try {
            return new SqlServerClient(
                    Stream.of(url.split(",", -1))
                            .map(String::strip)
                            .map(URI::create)
                            .toList(),
                    credentials());
        } catch (IllegalArgumentException e) {
            throw ExitCode.USAGE.failure(String.valueOf(e.getMessage()));
        }
    }

    private SqlOptions options() {
        int count = threads == null ? Runtime.getRuntime().availableProcessors() : threads;
        if (count < 1 || (memoryMib != null && memoryMib < 1)) {
            throw ExitCode.USAGE.failure("expected --threads and --memory to be at least 1");
        }
        return memoryMib == null ? SqlOptions.forThreads(count) : new SqlOptions(count, memoryMib);
    }

    private Format format() {
        if (json() && csv) {
            throw ExitCode.USAGE.failure("expected --json or --csv; found both");
        }
        return json() ? Format.JSON : csv ? Format.CSV : Format.TABLE;
    }
}
