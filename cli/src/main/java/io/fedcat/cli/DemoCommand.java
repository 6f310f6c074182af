package io.fedcat.cli;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.demo.Demo;
import io.fedcat.demo.DemoReport;
import io.fedcat.demo.StoreChoice;
import io.fedcat.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Run Tidewater's table on this machine, break it in four ways, and check every answer.")
final class DemoCommand implements Callable<Integer> {
    private static final int MAX_SECONDS = 1800;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long rows flow. The failures take about 40 s, and get that in any case. Default: 50.")
    int seconds = 50;

    @Option(
            names = "--stores",
            paramLabel = "local|real",
            description = "With real, it downloads and starts Kafka and PostgreSQL. Default: local.")
    StoreChoice stores = StoreChoice.LOCAL;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the counts and the verdict there, as JSON.")
    @Nullable
    Path reportFile;

    @Option(names = "--stay", description = "Stay up after the verdict, for your own queries, until Ctrl-C.")
    boolean stay;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Limits.between("--seconds", seconds, 1, MAX_SECONDS);
        if (reportFile != null) {
            // A bad path fails now instead of after the run, and an old report cannot pass for this run's.
            Files.writeString(reportFile, "");
        }
        try (Demo demo = new Demo(spec.commandLine().getOut(), Ansi.AUTO.enabled(), stores)) {
            DemoReport report = demo.run(Duration.ofSeconds(seconds));
            if (reportFile != null) {
                Files.writeString(reportFile, Text.json(report) + "\n");
            }
            if (stay && report.passed()) {
                demo.stay();
            }
            return report.passed() ? 0 : ExitCode.FAILED.number();
        }
    }
}
