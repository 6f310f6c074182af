package io.fedcat.cli.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.FedcatProcess;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.Signals;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker pools that are killed and frozen, and stores that hang, while producers write and a reader checks every row. */
class PoolFaultsLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String POOL = "workers --claim-ttl 2s";
    private static final int TABLES = 9;
    private static final int FAULTS = 8;

    private final List<FedcatProcess> pools = new ArrayList<>();

    @AfterEach
    void killPools() {
        pools.forEach(FedcatProcess::close);
    }

    @Test
    void everyCutIsExactWhilePoolsAreKilledAndFrozen(@TempDir Path dir) throws IOException {
        long seed = Long.getLong("seed", 1);
        Random random = new Random(seed);
        // The short retention has the collectors delete while the faults come.
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .retention(Duration.ofSeconds(20))
                        .start();
                FedcatClient client = connect(cluster);
                Fleet fleet = new Fleet(
                        client, dir.resolve("stores"), TABLES, TimeSpan.ZERO, TimeSpan.parse("500ms"), true)) {
            pools.addAll(List.of(start(cluster), start(cluster), start(cluster)));
            fleet.startProducing(100, 200);
            AtomicBoolean reading = new AtomicBoolean(true);
            CompletableFuture<Integer> cutsChecked = CompletableFuture.supplyAsync(
                    () -> {
                        int cuts = 0;
                        while (reading.get()) {
                            fleet.check(fleet.now(fleet.tables().get(cuts++ % TABLES)));
                        }
                        return cuts;
                    },
                    task -> new Thread(task).start());

            for (int fault = 0; fault < FAULTS && !cutsChecked.isDone(); fault++) {
                await("equal shares")
                        .atMost(PATIENCE)
                        .until(() -> shares(client).equals(List.of(3L, 3L, 3L)));
                int victim = random.nextInt(pools.size());
                long pid = pools.get(victim).handle().pid();
                freezeInMidHandOff(client, fleet, pid);
                boolean kill = fault % 2 == 0;
                if (kill) {
                    pools.get(victim).close();
                }
                if (fault == FAULTS / 2 + 1) {
                    LocalNode leader = cluster.leader();
                    leader.kill();
                    leader.start();
                }
                awaitProgressOfEveryTable(fleet);
                if (kill) {
                    pools.set(victim, start(cluster));
                } else {
                    Signals.thaw(pid);
                }
            }

            fleet.stopProducing();
            await("all rows in the files")
                    .atMost(PATIENCE)
                    .until(() -> fleet.tables().stream().allMatch(fleet::isAllInFiles));
            reading.set(false);
            assertThat(cutsChecked.join()).isGreaterThan(TABLES);
            assertThat(fleet.tables().stream()
                            .map(fleet::now)
                            .mapToLong(fleet::check)
                            .sum())
                    .isEqualTo(fleet.events());
            System.out.printf("Checked %d cuts, and %d events at the end.%n", cutsChecked.join(), fleet.events());

            Table first = fleet.now(fleet.tables().get(0));
            await().atMost(PATIENCE).until(() -> shares(client).equals(List.of(3L, 3L, 3L)));
            client.submit(Commit.of(
                            "test", new DropTable(first.name(), first.schema().id())))
                    .join()
                    .orThrow();
            await("the dropped table's files to be freed")
                    .atMost(PATIENCE)
                    .ignoreException(UncheckedIOException.class)
                    .until(() -> hasNoParquet(Path.of(first.source("files").location())));
        }
    }

    /** The pool has eight slots for publishers here and one for inspectors, far fewer than the hung tables would keep for ever. */
    @Test
    void tablesWhoseStoresHangDelayNoOther(@TempDir Path dir) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.in(dir.resolve("cluster")).nodes(1).start();
                FedcatClient client = connect(cluster);
                Fleet fleet =
                        new Fleet(client, dir.resolve("stores"), 2, TimeSpan.ZERO, TimeSpan.parse("500ms"), false)) {
            for (int i = 0; i < 20; i++) {
                HungLog.createTable(client, new TableName("hung", "t" + i), dir.resolve("hung" + i));
            }
            fleet.startProducing(100, 200);
            try (FedcatProcess unused = new FedcatProcess(cluster, POOL, "-XX:ActiveProcessorCount=1")) {
                await().atMost(PATIENCE)
                        .untilAsserted(() -> assertThat(
                                        client.health("hung", null, 100).join().tables())
                                .allSatisfy(table -> assertThat(table.problems())
                                        .anyMatch(problem -> problem.contains("has waited"))));

                awaitProgressOfEveryTable(fleet);
                await().atMost(PATIENCE)
                        .until(() -> client.health("fleet", null, 100).join().tables().stream()
                                .allMatch(table -> table.status() == TableHealth.Status.HEALTHY));
            }
        }
    }

    /** Freezes a pool at a moment at which it holds a move claim, so that it may wake with a stale copy. */
    private static void freezeInMidHandOff(FedcatClient client, Fleet fleet, long pid) {
        BooleanSupplier isMoving = () -> fleet.tables().stream()
                .flatMap(table -> client.claims(table).join().claims().stream())
                .anyMatch(claim ->
                        claim.kind() == ClaimKind.MOVE && claim.holder().startsWith("workers-" + pid + "-"));
        await("a hand-off").atMost(PATIENCE).pollInterval(Duration.ofMillis(5)).until(() -> {
            if (!isMoving.getAsBoolean()) {
                return false;
            }
            Signals.freeze(pid);
            if (isMoving.getAsBoolean()) {
                return true;
            }
            Signals.thaw(pid);
            return false;
        });
    }

    /** Waits until every event that has been produced so far has left its log. */
    private static void awaitProgressOfEveryTable(Fleet fleet) {
        long startMs = System.currentTimeMillis();
        await("hand-offs of every table")
                .atMost(PATIENCE)
                .until(() -> fleet.tables().stream()
                        .allMatch(table -> fleet.ageMs(
                                        table,
                                        fleet.now(table).source("log").lanes().start())
                                < System.currentTimeMillis() - startMs - 200));
        System.out.printf("Every table had moved on after %d ms.%n", System.currentTimeMillis() - startMs);
    }

    private static List<Long> shares(FedcatClient client) {
        return List.copyOf(client.tables("fleet", null, TABLES).join().tables().stream()
                .collect(Collectors.groupingBy(table -> String.valueOf(table.pool()), Collectors.counting()))
                .values());
    }

    private static boolean hasNoParquet(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.noneMatch(file -> file.toString().endsWith(".parquet"));
        }
    }

    private static FedcatClient connect(LocalCluster cluster) {
        return FedcatClient.connect(cluster.clientOptions().withTimeout(PATIENCE));
    }

    private static FedcatProcess start(LocalCluster cluster) throws IOException {
        return new FedcatProcess(
                cluster, POOL, "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2");
    }
}
