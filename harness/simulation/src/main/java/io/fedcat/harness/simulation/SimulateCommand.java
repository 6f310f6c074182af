package io.fedcat.harness.simulation;

import java.io.PrintWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "harness/simulation/run",
        mixinStandardHelpOptions = true,
        description = "Play seeded histories of the real workers, commands and local stores, and check every row.")
@SuppressWarnings("NullAway.Init") // Picocli fills the field.
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--from", paramLabel = "SEED", description = "The first seed. Default: 1.")
    long from = 1;

    @Option(names = "--seeds", paramLabel = "N", description = "How many to play. Default: 100.")
    long seeds = 100;

    @Option(names = "--seconds", paramLabel = "N", description = "Begin no seed after this long.")
    long seconds = Long.MAX_VALUE;

    @Option(names = "--keep-going", description = "Go on after a seed has failed.")
    boolean keepGoing;

    @Option(names = "--trace", description = "Print all that happens.")
    boolean trace;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        SortedMap<String, Long> counts = new TreeMap<>();
        long beganAtNanos = System.nanoTime();
        int played = 0;
        int failed = 0;
        while (played < seeds
                && (failed == 0 || keepGoing)
                && TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganAtNanos) < seconds) {
            long seed = from + played++;
            Result result = Simulator.play(seed);
            result.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
            failed += result.passed() ? 0 : 1;
            if (trace) {
                result.trace().forEach(out::println);
                out.print(result.failure());
            }
            out.printf(
                    "seed %s, hash %016x: %s%n",
                    seed,
                    result.hash(),
                    result.failure()
                            .lines()
                            .findFirst()
                            .map(why -> "FAILED " + why)
                            .orElse("passed"));
        }
        out.printf("%s of %s seeds failed. They had %s%n", failed, played, counts);
        if (failed > 0 && !trace) {
            out.println("To replay one: harness/simulation/run --from SEED --seeds 1 --trace");
        }
        return failed == 0 ? 0 : 1;
    }
}
