package io.fedcat.lab;

import io.fedcat.cli.Fedcat;
import io.fedcat.harness.bench.BenchCommand;
import io.fedcat.harness.bench.GeneratorCommand;
import io.fedcat.harness.queries.command.BenchQueriesCommand;
import io.fedcat.harness.torture.TortureCommand;
import java.util.List;

/** The laboratory's commands. {@code bin/fedcat} hands over {@code torture}, and all whose names begin with {@code bench}. */
public final class Lab {
    private static final List<Class<?>> COMMANDS =
            List.of(BenchCommand.class, GeneratorCommand.class, BenchQueriesCommand.class, TortureCommand.class);

    private Lab() {}

    public static void main(String[] arguments) {
        Fedcat.runAndExit(COMMANDS, arguments);
    }
}
