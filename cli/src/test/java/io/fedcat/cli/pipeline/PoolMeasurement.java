package io.fedcat.cli.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.Fedcat;
import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One {@code fedcat workers} process with many small tables. It fails unless every row is there once, and no event stays in a
 * log for longer than the policy's age and two periods. It needs Linux. The system properties {@code tables}, {@code rate},
 * {@code seconds}, {@code leave}, {@code to}, {@code hung} (how many other tables' stores hang), {@code cpus} (the pool's, as
 * taskset takes them) and {@code flags} (of its JVM) change the run.
 */
class PoolMeasurement {
    private static final int TABLES = Integer.getInteger("tables", 1000);
    private static final int RATE = Integer.getInteger("rate", 100);
    private static final int SECONDS = Integer.getInteger("seconds", 900);
    private static final int HUNG = Integer.getInteger("hung", 0);
    private static final TimeSpan LEAVE = TimeSpan.parse(System.getProperty("leave", "0s"));
    private static final TimeSpan EVERY = TimeSpan.parse("30s");
    private static final boolean THROUGH_ROWS =
            System.getProperty("to", "files").equals("rows");
    private static final String FLAGS = System.getProperty("flags", "-Xmx2g") + " -Dfedcat.log=INFO";
    private static final String CPUS = System.getProperty("cpus", "0-3");

    private @Nullable Process pool;

    @AfterEach
    void stopPool() {
        Optional.ofNullable(pool).ifPresent(Process::destroyForcibly);
    }

    @Test
    void measure(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster")).start();
                FedcatClient client = FedcatClient.connect(
                        cluster.clientOptions().withHeldTables(TABLES).withTimeout(Duration.ofSeconds(30)));
                Fleet fleet = new Fleet(client, dir.resolve("stores"), TABLES, LEAVE, EVERY, THROUGH_ROWS)) {
            for (int i = 0; i < HUNG; i++) {
                HungLog.createTable(client, new TableName("hung", "t" + i), dir.resolve("hung" + i));
            }
            pool = startPool(cluster, dir.resolve("pool.log"));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.tables("fleet", null, 1000).join().tables().stream()
                            .allMatch(table -> table.pool() != null));
            fleet.startProducing(RATE, 1000);
            long longestStayMs = watch(client, fleet, pool.toHandle());
            fleet.stopProducing();
            System.out.printf(
                    "%,d events. Latest append: %d ms after its time. Peak resident: %d MB.%n",
                    fleet.events(), fleet.worstLatenessMs(), Memory.peakResidentKb(pool.toHandle()) / 1000);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> fleet.tables().stream()
                            .allMatch(table -> fleet.ageMs(
                                            table,
                                            fleet.now(table)
                                                    .source("log")
                                                    .lanes()
                                                    .end())
                                    == 0));
            pool.destroy();
            Files.readAllLines(dir.resolve("pool.log")).stream()
                    .filter(line -> !line.contains(" INFO ") && !line.contains("hung."))
                    .limit(10)
                    .forEach(System.out::println);

            long rows = fleet.tables().parallelStream()
                    .map(fleet::now)
                    .mapToLong(fleet::check)
                    .sum();
            System.out.printf("Checked %,d rows. Longest stay in a log: %,d ms.%n", rows, longestStayMs);
            assertThat(rows).isEqualTo(fleet.events());
            assertThat(longestStayMs).isLessThan(LEAVE.ms() + 2 * EVERY.ms());
        }
    }

    private static Process startPool(LocalCluster cluster, Path log) throws IOException {
        List<String> command = new ArrayList<>(List.of("taskset", "-c", CPUS));
        command.addAll(
                Jvm.command(List.of(FLAGS.split(" ", -1)), Fedcat.class, "workers", "--catalog", cluster.catalogUrl()));
        Process pool = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        cluster.own(pool.toHandle());
        return pool;
    }

    /** Looks at every table once a second, prints a line each minute, and returns the age of the oldest event seen in a log. */
    private static long watch(FedcatClient client, Fleet fleet, ProcessHandle pool) {
        System.out.println(
                "| Second | Longest stay, s | Tables' longest stay p50, s | Unpublished p50, p99 and longest, s | Most manifests | Cores | Peak MB | Health |");
        long longestStayMs = 0;
        long start = System.nanoTime();
        for (int minute = 0; minute < SECONDS / 60; minute++) {
            Duration cpuBefore = pool.info().totalCpuDuration().orElseThrow();
            long[] stayMs = new long[TABLES];
            long[] unpublishedMs = new long[60 * TABLES];
            int manifests = 0;
            for (int second = 0; second < 60; second++) {
                LockSupport.parkNanos(start + TimeUnit.SECONDS.toNanos(minute * 60L + second + 1) - System.nanoTime());
                List<CompletableFuture<PinnedCut>> cuts =
                        fleet.tables().stream().map(client::cut).toList();
                for (int i = 0; i < TABLES; i++) {
                    Table table = cuts.get(i).join().table();
                    LaneBounds log = table.source("log").lanes();
                    stayMs[i] = Math.max(stayMs[i], fleet.ageMs(table.name(), log.start()));
                    unpublishedMs[second * TABLES + i] = fleet.ageMs(table.name(), log.end());
                    manifests = Math.max(
                            manifests, table.source("files").files().manifests().size());
                }
            }
            Arrays.sort(stayMs);
            Arrays.sort(unpublishedMs);
            longestStayMs = Math.max(longestStayMs, stayMs[TABLES - 1]);
            System.out.printf(
                    "| %d | %.1f | %.1f | %.1f, %.1f, %.1f | %d | %.2f | %d | %s |%n",
                    (minute + 1) * 60,
                    seconds(stayMs, 1),
                    seconds(stayMs, 0.5),
                    seconds(unpublishedMs, 0.5),
                    seconds(unpublishedMs, 0.99),
                    seconds(unpublishedMs, 1),
                    manifests,
                    pool.info()
                                    .totalCpuDuration()
                                    .orElseThrow()
                                    .minus(cpuBefore)
                                    .toMillis()
                            / 60_000.0,
                    Memory.peakResidentKb(pool) / 1000,
                    client.health("fleet", null, 1000).join().tables().stream()
                            .collect(Collectors.groupingBy(TableHealth::status, Collectors.counting())));
        }
        return longestStayMs;
    }

    private static double seconds(long[] sortedMs, double quantile) {
        return sortedMs[(int) (quantile * (sortedMs.length - 1))] / 1000.0;
    }
}
