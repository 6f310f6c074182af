package io.fedcat.harness.queries;

import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A subcommand of {@code bench-queries}. It exits with 1 if any answer was wrong. A missed target is only reported. */
public abstract class Benchmark implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description =
                    "Where to make the run's directory, which is deleted afterwards. Default: the temporary directory.")
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--report", paramLabel = "FILE", description = "Write the figures there too, as JSON.")
    @Nullable
    Path reportFile;

    /** Builds the data in the testbed, and measures. */
    protected abstract Report run(Testbed testbed) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (reportFile != null) {
            // A bad path fails now instead of after the run, and an old report cannot pass for this run's.
            Files.writeString(reportFile, "");
        }
        try (Testbed testbed = new Testbed(parent, spec.commandLine().getErr())) {
            Report report = run(testbed);
            // First, since it takes minutes to delete the files of a hundred thousand tables.
            spec.commandLine().getOut().print(report.text());
            spec.commandLine().getOut().flush();
            if (reportFile != null) {
                Files.write(reportFile, Json.write(report));
            }
            return report.wrong().isEmpty() ? 0 : 1;
        }
    }
}
