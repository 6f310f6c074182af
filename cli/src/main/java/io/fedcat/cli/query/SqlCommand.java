package io.fedcat.cli.query;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.UserText;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description = {
            "Query tables, in DuckDB's dialect. Each query reads one version of all that it names.",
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

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--memory",
            paramLabel = "MIB",
            description = "Sorts and joins spill to disk beyond this. Default: 256 a thread, and at least 1024.")
    @Nullable
    Long memoryMib;

    @Override
    @SuppressWarnings("SystemConsoleNull") // bin/fedcat tells JDKs 22 to 24 to have no console without a terminal, too.
    public Integer call() throws IOException {
        try (Stores stores = new Stores()) {
            QueryRunner runner = new QueryRunner(new SqlEngine(stores, options()), this::catalog, out(), err());
            QueryRunner.Settings settings = new QueryRunner.Settings(format(), version);
            if (sql != null) {
                runner.runAll(sql, settings);
            } else if (System.console() == null) {
                runner.runAll(UserText.decode("standard input", System.in.readAllBytes()), settings);
            } else {
                Shell.openOnThisTerminal(runner, settings);
            }
        }
        return 0;
    }

    private SqlOptions options() {
        if (threads < 1 || (memoryMib != null && memoryMib < 1)) {
            throw ExitCode.USAGE.failure("expected --threads and --memory to be at least 1");
        }
        return memoryMib == null ? SqlOptions.forThreads(threads) : new SqlOptions(threads, memoryMib);
    }

    private Format format() {
        if (json() && csv) {
            throw ExitCode.USAGE.failure("expected --json or --csv; found both");
        }
        return json() ? Format.JSON : csv ? Format.CSV : Format.TABLE;
    }
}
