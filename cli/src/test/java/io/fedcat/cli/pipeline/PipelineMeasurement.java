package io.fedcat.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.Fedcat;
import io.fedcat.cli.FedcatProcess;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.verify.Verification;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The example table under a steady stream of events, with three catalog nodes and each worker as a process. It fails
 * unless hand-offs keep up and every event is there once. It reads Linux's /proc. The system properties {@code rate},
 * {@code skew}, {@code seconds}, {@code movers} and {@code to} change the load.
 */
class PipelineMeasurement {
    private static final TableName TABLE = TableName.parse("tidewater.shipment_events");
    private static final long RATE = Long.getLong("rate", 400_000);
    private static final double SKEW = Double.parseDouble(System.getProperty("skew", "1"));
    private static final long SECONDS = Long.getLong("seconds", 300);
    private static final int MOVERS = Integer.getInteger("movers", 3);
    private static final String TO = System.getProperty("to", "files");
    private static final int EVERY_SECONDS = 30;

    /** Ten minutes of this log would be 35 GB. */
    private static final Duration RETENTION = Duration.ofSeconds(30);

    private final Map<String, FedcatProcess> workers = new LinkedHashMap<>();

    @Test
    void measure(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .retention(RETENTION)
                        .start();
                FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            createTable(cluster, dir.resolve("stores"));
            startWorkers(cluster);
            Table table = client.cut(TABLE).join().table();
            Source log = table.source("log");
            Producers producers =
                    new Producers(stores.log(table, log), log.lanes().count(), RATE, SKEW, SECONDS);
            long longestLagMs = watch(client, producers, dir.resolve("stores"));
            printUse(cluster);
            printTroubles();

            await().until(() -> published(client) == producers.events());
            Table last = client.cutAt(client.clock().join().version(), List.of(TABLE), "check", Duration.ofHours(1))
                    .join()
                    .table();
            Verification verification = Verifier.verify(stores, last);
            System.out.println("Verified: " + verification);
            assertThat(verification.findings()).isEmpty();
            assertThat(verification.rows().values().stream()
                            .mapToLong(rows -> rows)
                            .sum())
                    .isEqualTo(RATE * SECONDS);
            assertThat(longestLagMs)
                    .as("the longest that an event stayed in the log")
                    .isLessThan(2000L * EVERY_SECONDS);
        } finally {
            workers.values().forEach(FedcatProcess::close);
        }
    }

    private static void createTable(LocalCluster cluster, Path stores) {
        PrintWriter out = new PrintWriter(System.out, true, UTF_8);
        String line = "table create -f ../examples/shipment_events.yaml --catalog %s --store-dir %s";
        assertThat(Fedcat.run(
                        out, out, line.formatted(cluster.catalogUrl(), stores).split(" ", -1)))
                .isZero();
    }

    private void startWorkers(LocalCluster cluster) throws IOException {
        start(cluster, "publisher", "publisher %s");
        for (int i = 1; i <= MOVERS; i++) {
            start(
                    cluster,
                    "mover " + i,
                    "mover %s --from log --leave 0s --to " + TO + " --every " + EVERY_SECONDS + "s");
        }
        start(cluster, "folder", "folder %s");
        start(cluster, "collector", "collector %s --every 10s");
    }

    private void start(LocalCluster cluster, String name, String line) throws IOException {
        workers.put(name, new FedcatProcess(cluster, line.formatted(TABLE), "-Xmx512m", "-XX:+UseSerialGC"));
    }

    /** Looks once a second until the producers are done, and returns the age of the oldest event seen in the log. */
    private static long watch(FedcatClient client, Producers producers, Path stores) {
        System.out.println("| Second | Produced | Unpublished | In the log | Oldest there, s | Manifests | Disk, MB |");
        long longestLagMs = 0;
        long start = System.nanoTime();
        for (int second = 1; !producers.done().isDone(); second++) {
            LockSupport.parkNanos(start + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
            Table table = client.cut(TABLE).join().table();
            LaneBounds log = table.source("log").lanes();
            long oldestDueMs = IntStream.range(0, log.count())
                    .mapToLong(lane -> producers.dueMs(lane, log.start().get(lane)))
                    .min()
                    .orElseThrow();
            long lagMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start) - oldestDueMs;
            longestLagMs = Math.max(longestLagMs, lagMs);
            if (second % 20 == 0) {
                System.out.printf(
                        "| %d | %,d | %,d | %,d | %.1f | %d | %,d |%n",
                        second,
                        producers.events(),
                        producers.events() - sum(log.end()),
                        sum(log.end()) - sum(log.start()),
                        lagMs / 1000.0,
                        table.source("files").files().manifests().size(),
                        bytesUnder(stores.toFile()) / 1_000_000);
            }
        }
        producers.done().join();
        System.out.printf(
                "%,d events of %d bytes. Latest append: %d ms after its time. Longest stay in the log: %,d ms.%n",
                producers.events(),
                producers.bytes() / producers.events(),
                producers.worstLateness().toMillis(),
                longestLagMs);
        return longestLagMs;
    }

    private void printUse(LocalCluster cluster) {
        Map<String, ProcessHandle> processes = new LinkedHashMap<>();
        processes.put("producers", ProcessHandle.current());
        workers.forEach((name, worker) -> processes.put(name, worker.handle()));
        cluster.nodes()
                .forEach(node ->
                        processes.put("node " + node.name(), node.process().orElseThrow()));
        System.out.println("| Process | Cores | Peak resident, MB |");
        for (Map.Entry<String, ProcessHandle> process : processes.entrySet()) {
            Duration cpu = process.getValue().info().totalCpuDuration().orElseThrow();
            System.out.printf(
                    "| %s | %.2f | %d |%n",
                    process.getKey(),
                    cpu.toMillis() / 1000.0 / SECONDS,
                    Memory.peakResidentKb(process.getValue()) / 1000);
        }
    }

    private void printTroubles() throws IOException {
        for (Map.Entry<String, FedcatProcess> worker : workers.entrySet()) {
            List<String> lines = worker.getValue().output().lines().toList();
            System.out.printf(
                    "%s: %d commits logged%n",
                    worker.getKey(),
                    lines.stream().filter(line -> line.contains(" saved: ")).count());
            lines.stream().filter(line -> !line.contains(" INFO ")).limit(10).forEach(System.out::println);
        }
    }

    /** By the older API, which does not mind files that the collector deletes under it. */
    private static long bytesUnder(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(PipelineMeasurement::bytesUnder)
                        .sum();
    }

    private static long published(FedcatClient client) {
        return sum(client.cut(TABLE).join().table().source("log").lanes().end());
    }

    private static long sum(LaneVector positions) {
        return Arrays.stream(positions.toArray()).sum();
    }
}
