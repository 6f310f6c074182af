package io.fedcat.cli.support;

import io.fedcat.data.error.StoreException;
import io.fedcat.demo.stage.DemoFailure;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.flight.client.SqlServerException;
import io.fedcat.local.LocalClusterException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command throws into a message and an exit code. Only a bug gets a stack trace. */
public final class Failures {
    private Failures() {}

    public static void register(CommandLine line) {
        line.setParameterExceptionHandler(Failures::misused).setExecutionExceptionHandler(Failures::failed);
    }

    private static int misused(ParameterException mistake, String[] arguments) {
        CommandLine command = mistake.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("fedcat: " + mistake.getMessage());
        if (!command.getSubcommands().isEmpty() && !(mistake instanceof UnmatchedArgumentException)) {
            command.usage(err);
        } else {
            UnmatchedArgumentException.printSuggestions(mistake, err);
            err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        return ExitCode.USAGE.number();
    }

    private static int failed(Exception thrown, CommandLine command, ParseResult parsed) throws Exception {
        CommandFailure failure = expected(thrown).orElseThrow(() -> thrown);
        command.getErr().println("fedcat: " + failure.getMessage());
        OptionSpec json = command.getCommandSpec().findOption("--json");
        Object answer = failure.answer();
        if (answer != null && json != null && Boolean.TRUE.equals(json.getValue())) {
            command.getOut().println(Text.json(answer));
        }
        ExitCode code = failure.exitCode();
        boolean saysUnchanged = code == ExitCode.USAGE || code == ExitCode.REFUSED;
        return (saysUnchanged && Connection.of(command.getCommandSpec()).hasChanged() ? ExitCode.PARTLY_DONE : code)
                .number();
    }

    /** The failure that a throwable stands for; empty if it is a bug. */
    public static Optional<CommandFailure> expected(@Nullable Throwable thrown) {
        if (thrown instanceof CompletionException
                || thrown instanceof ExecutionException
                || thrown instanceof UncheckedIOException) {
            return expected(thrown.getCause());
        }
        if (thrown instanceof CommandFailure failure) {
            return Optional.of(failure);
        }
        if (thrown instanceof CatalogException refusal) {
            return Optional.of(CommandFailure.of(refusal.problem()));
        }
        if (thrown instanceof UnknownOutcomeException
                || (thrown instanceof SqlServerException remote && remote.mayBeSaved())) {
            return Optional.of(ExitCode.UNKNOWN.failure(String.valueOf(thrown.getMessage())));
        }
        if (thrown instanceof NoSuchFileException missing) {
            return Optional.of(ExitCode.USAGE.failure("there is no file " + missing.getFile()));
        }
        if (thrown instanceof AccessDeniedException denied) {
            return Optional.of(ExitCode.FAILED.failure("no permission to use " + denied.getFile()));
        }
        if (thrown instanceof IOException
                || thrown instanceof LocalClusterException
                || thrown instanceof QueryException
                || thrown instanceof SqlServerException
                || thrown instanceof DemoFailure
                || thrown instanceof StoreException) {
            return Optional.of(ExitCode.FAILED.failure(String.valueOf(thrown.getMessage())));
        }
        return Optional.empty();
    }
}
