package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.model.Limits;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The whole scenario. Every request is timed from when it was due, and every answer is checked. */
@Command(
        name = "tidewater",
        description = {
            "Run Tidewater's table whole, on Kafka, PostgreSQL and S3: events, inserts, corrections, loadTable and SQL at once.",
            "The defaults need 32 cores, 24 GB of memory and 15 GB of disk. Maven fetches the servers."
        },
        showDefaultValues = true)
public final class TidewaterBenchmark extends Benchmark {
    static final class FaultConverter implements ITypeConverter<Fault> {
        @Override
        public Fault convert(String text) {
            return Fault.parse(text);
        }
    }

    @Mixin
    Traffic traffic = new Traffic();

    @Mixin
    Deployment.Options deployment = new Deployment.Options();

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The time before the measurement, under the same load.")
    int warmUpSeconds = 45;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    int seconds = 60;

    @Option(names = "--load-tables", paramLabel = "N", description = "Calls of the front's loadTable a second.")
    int loadTables = 1000;

    @Option(names = "--queries", paramLabel = "N", description = "SQL queries a second, of five kinds in turn.")
    double queries = 1;

    @Option(
            names = "--probes",
            paramLabel = "N",
            description = "New events a second that SQL is asked for until it has them.")
    double probes = 2;

    @Option(
            names = "--statements",
            paramLabel = "N",
            description = "Statements a second, which in turn delete and update one event by its key.")
    double statements;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "In place of --queries, so many clients that never pause.")
    int clients;

    @Option(
            names = "--fault",
            paramLabel = "ACTION-VICTIM",
            converter = FaultConverter.class,
            description =
                    "A quarter into the measurement, kill or freeze the pool, front, sql or leader, as in kill-pool.")
    @Nullable
    Fault fault;

    @Option(
            names = "--plans",
            paramLabel = "N",
            description = "Scans of the last minute a second that Iceberg's own library loads and plans.")
    double plans = 0.5;

    @Option(names = "--front-plans", description = "Let the front plan the scans, for those and for every loadTable.")
    boolean frontPlans;

    @Option(
            names = "--history-files",
            paramLabel = "N",
            description = "Files of 128 MiB that the table begins with. 300000 are 100 days.")
    int historyFiles;

    @Option(names = "--dead-rows", paramLabel = "N", description = "Deleted rows, scattered over those files.")
    int deadRows;

    @Option(
            names = "--attached",
            description = "Attach the history as somebody else's Iceberg table. The newest files keep the dead rows.")
    boolean attached;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "After so long, a query or a first answer counts as failed.")
    int patienceSeconds = 60;

    @Option(names = "--no-yardstick", description = "Check the answers, but do not time plain DuckDB afterwards.")
    boolean withoutYardstick;

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        Limits.between("--events", traffic.events, 1, 10_000_000);
        Limits.between("--hot-partitions", traffic.hotPartitions, 0, Timetable.PARTITIONS);
        Limits.between("--seconds", seconds, 1, 86_400);
        Limits.between("--pools", deployment.pools, 1, 64);
        Limits.between("--sql-servers", deployment.sqlServers, 1, 64);
        Limits.between("--fronts", deployment.fronts, 1, 64);
        Limits.between("--history-files", historyFiles, attached ? 1 : 0, 10_000_000);
        Limits.between("--patience", patienceSeconds, 1, 86_400);
        Limits.between("--late-percent", (long) Math.ceil(traffic.latePercent), 0, 100);
        if (traffic.latePercent > 0) {
            // A late event's time must lie before every range that is asked for.
            Limits.between("--warm-up and --seconds together, with late events", warmUpSeconds + seconds, 1, 80_000);
        }
        History history = History.of(historyFiles, deadRows, attached);
        try {
            return new Run(this, testbed, history).play();
        } catch (SQLException e) {
            throw new IOException("plain DuckDB failed: " + e.getMessage(), e);
        }
    }

    Duration patience() {
        return Duration.ofSeconds(patienceSeconds);
    }

    String describe(String s3) {
        return ("%s events a second%s, as %s with %s columns, to %s, with %s hot partitions. %s inserts, %s corrections and %s statements a second."
                        + " Pools: %s. S3: %s%s. Cores: %s. Seed: %s. %s s were measured, after %s s.")
                .formatted(
                        traffic.events,
                        (traffic.bursts ? " in bursts" : "")
                                + (traffic.latePercent > 0 ? ", %s%% of them late".formatted(traffic.latePercent) : ""),
                        traffic.format.name().toUpperCase(Locale.ROOT),
                        Event.columns(traffic.extraColumns).size(),
                        traffic.route,
                        traffic.hotPartitions,
                        traffic.inserts(),
                        traffic.corrections,
                        statements,
                        deployment.pools,
                        s3,
                        deployment.delays().describe(),
                        Runtime.getRuntime().availableProcessors(),
                        traffic.seed,
                        seconds,
                        warmUpSeconds);
    }
}
