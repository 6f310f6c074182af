package io.fedcat.harness.queries.scans;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.local.stores.S3Server;
import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares repeated scans of history on S3 with the same scans of the same rows on the local disk. */
@Command(
        name = "s3",
        description = "Time repeated scans of files on S3, against the local disk. It downloads and starts S3Proxy.",
        showDefaultValues = true)
public final class S3Benchmark extends Benchmark {
    private static final TableName ON_DISK = TableName.parse("bench.on_disk");
    private static final TableName ON_S3 = TableName.parse("bench.on_s3");
    private static final double MAX_RATIO = 2;

    @Option(names = "--file-rows", paramLabel = "N", description = "Rows of history.")
    long fileRows = 30_000_000;

    @Option(names = "--threads", paramLabel = "N", description = "Threads of the engine.")
    int threads = 4;

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of each query, after the first.")
    int repeats = 15;

    @Override
    protected Report run(Testbed testbed) {
        Limits.between("--file-rows", fileRows, 1, Integer.MAX_VALUE);
        Limits.between("--repeats", repeats, 1, Integer.MAX_VALUE);
        Events events = new Events(fileRows, 1, 0, 1, 1);
        S3Server s3 = new S3Server(testbed.dir().resolve("s3"));
        testbed.start(s3);
        testbed.say("Writing %s rows to the disk, and to S3".formatted(fileRows));
        Map.of(ON_DISK, testbed.dir().resolve("files").toString(), ON_S3, s3.location() + "/files")
                .forEach((table, location) -> Backfill.createTable(
                        WorkerContext.of(testbed.connect(), testbed.openStores(), table, "loader"),
                        testbed.dir(),
                        location,
                        List.of(),
                        events,
                        fileRows));
        testbed.say("Querying S3 and the disk");
        Analyst analyst = new Analyst(testbed, events, threads);
        List<Figure> figures = new ArrayList<>(measure("Group by", Query.all(Query.Shape.GROUPS), analyst));
        figures.addAll(measure("One old day", Query.day(events, 7), analyst));
        return analyst.report("%s rows in files.".formatted(fileRows), figures);
    }

    private List<Figure> measure(String name, Query query, Analyst analyst) {
        List<Duration> onDisk = new ArrayList<>();
        List<Duration> onS3 = new ArrayList<>();
        for (int round = 0; round <= repeats; round++) {
            onDisk.add(analyst.timeStatic(query, ON_DISK, fileRows));
            onS3.add(analyst.timeStatic(query, ON_S3, fileRows));
        }
        Figure disk = Figure.of(name + ", on the disk", onDisk.subList(1, onDisk.size()));
        Figure repeated = Figure.of(name + ", on S3, repeated", onS3.subList(1, onS3.size()));
        double limit = MAX_RATIO * disk.medianMs();
        return List.of(
                disk,
                Figure.of(name + ", on S3, first", onS3.subList(0, 1)),
                repeated.withTarget("median of " + Figure.format(limit), repeated.medianMs() <= limit));
    }
}
