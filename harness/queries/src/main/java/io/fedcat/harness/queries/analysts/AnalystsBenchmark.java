package io.fedcat.harness.queries.analysts;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Many analysts, each with a key and a connection of their own, on fresh tables. */
@Command(
        name = "analysts",
        description = {
            "Offer the short queries of many analysts, whose grants differ, to a secured SQL server.",
            "Then do so beside an export, a heavy query and a storm of logins, and while a runner is killed."
        },
        showDefaultValues = true)
public final class AnalystsBenchmark extends Benchmark {
    @Option(names = "--identities", paramLabel = "N", description = "Two fifths as many more log in during the storm.")
    int identities = 2000;

    @Option(names = "--queries", paramLabel = "N", description = "Short queries a second, of all analysts.")
    int queriesPerSecond = 300;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Saturate the servers instead, with so many queries at once.")
    int clients;

    @Option(names = "--seconds", paramLabel = "N", description = "Of the steady load.")
    int seconds = 60;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The analysts connect in its first half. It is reported apart.")
    int warmUpSeconds = 60;

    @Option(names = "--storm", paramLabel = "SECONDS", description = "Of the disturbances, and again after the kill.")
    int stormSeconds = 20;

    @Option(
            names = "--namespaces",
            paramLabel = "N",
            description = "With two tables each. All may read a third of them, and each other one by a chance of 80%%.")
    int namespaces = 12;

    @Option(
            names = "--at-own-tables",
            paramLabel = "N",
            description = "How many analysts work in their own namespaces at once, each for 30 s.")
    int atOwnTables = 4;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "Of each table at the start. The busiest has ten times as many, and is the one exported.")
    int rows = 100_000;

    @Option(names = "--events", paramLabel = "N", description = "Events a second, into all tables.")
    int eventsPerSecond = 2000;

    @Option(
            names = "--server-cores",
            paramLabel = "LIST",
            split = ":",
            description = "The cores of each SQL server, for taskset, as in 0-15 or 0-3:4-7:8-11. Default: one on all.")
    List<String> serverCores = new ArrayList<>();

    @Option(names = "--fedcat", paramLabel = "FILE", description = "The bin/fedcat of the build to measure.")
    Path launcher = Product.ownLauncher();

    @Option(
            names = "--minio",
            paramLabel = "FILE",
            description = "Serve S3 with this MinIO program. Otherwise Maven fetches S3Proxy, which is slower.")
    @Nullable
    Path minio;

    @Option(names = "--s3-tail", description = "Draw S3's delays from a lognormal, whose p99 is five times its median.")
    boolean s3Tail;

    @Option(
            names = "--jvm-options",
            paramLabel = "TEXT",
            description = "For the pool and the SQL servers. NAME stands for each one's name.")
    String jvmOptions = "-Xmx2g";

    @Option(names = "--logs", paramLabel = "DIR", description = "Keep the services' logs there.")
    @Nullable
    Path logs;

    @Option(
            names = "--plant-wrong-answers",
            description = "Send the busiest table other amounts than planned, to see that the check catches them.")
    boolean plantsAnError;

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        if (Stream.of(identities, queriesPerSecond, seconds, warmUpSeconds, stormSeconds, namespaces, rows)
                        .anyMatch(count -> count < 1)
                || Stream.of(clients, atOwnTables, eventsPerSecond).anyMatch(count -> count < 0)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected each number to be at least 1, or 0 for --clients, --at-own-tables and --events");
        }
        return new Run(testbed, this).play();
    }

    int totalSeconds() {
        return warmUpSeconds + seconds + 2 * stormSeconds;
    }
}
