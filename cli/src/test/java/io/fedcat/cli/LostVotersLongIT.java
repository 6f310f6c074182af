package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.backup.RestoreOptions;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every voter is lost while rows move and are collected as early as they can be. Nobody has taken a backup by hand. */
class LostVotersLongIT {
    private static final int LOSSES = 3;

    private final Set<String> confirmed = ConcurrentHashMap.newKeySet();
    private final AtomicInteger nextId = new AtomicInteger();

    @Test
    void theNewestBackupPassesItsCheckAndNoConfirmedRowIsLost(@TempDir Path dir) {
        Path backups = dir.resolve("backups");
        for (int losses = 0; losses <= LOSSES; losses++) {
            ClusterBuilder builder = LocalCluster.in(dir.resolve("cluster" + losses))
                    .heap("256m")
                    .retention(Duration.ofSeconds(1))
                    .backupDir(backups);
            try (LocalCluster cluster =
                    (losses == 0 ? builder : builder.restoring(RestoreOptions.fileAt(backups))).start()) {
                BackedUpTable table = new BackedUpTable(cluster, dir, "t.t");
                if (losses == 0) {
                    table.create();
                } else {
                    checkAndLetCollectorsGoOn(table);
                }
                if (losses < LOSSES) {
                    workUntilAllVotersAreKilled(table);
                }
            }
        }
    }

    private void checkAndLetCollectorsGoOn(BackedUpTable table) {
        table.run("backup check").text();
        table.run("publisher TABLE --once").text();
        assertThat(table.ids()).doesNotHaveDuplicates().containsAll(confirmed);
        table.run("backup discard TABLE --yes").text();
    }

    private void workUntilAllVotersAreKilled(BackedUpTable table) {
        AtomicBoolean killed = new AtomicBoolean();
        AtomicInteger rounds = new AtomicInteger();
        List<CompletableFuture<Void>> workers = Stream.<Runnable>of(
                        () -> ingestOne(table),
                        () -> {
                            run(table, "mover TABLE --from log --to rows --leave 0s --every 0s");
                            run(table, "mover TABLE --from rows --to files --leave 0s --every 0s");
                            run(table, "folder TABLE");
                        },
                        () -> rounds.addAndGet(run(table, "collector TABLE") ? 1 : 0))
                .map(step -> CompletableFuture.runAsync(
                        () -> {
                            while (!killed.get()) {
                                step.run();
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();
        try {
            // Each wait lets the collector pass what was saved before it.
            for (int i = 0; i < 3; i++) {
                int rows = confirmed.size();
                await().atMost(Duration.ofMinutes(2)).until(() -> confirmed.size() > rows);
                table.outwaitRetention();
                int collected = rounds.get();
                await().atMost(Duration.ofMinutes(2)).until(() -> rounds.get() > collected + 1);
            }
        } finally {
            table.cluster().nodes().forEach(LocalNode::kill);
            killed.set(true);
            workers.forEach(CompletableFuture::join);
        }
    }

    private void ingestOne(BackedUpTable table) {
        String id = Integer.toString(nextId.incrementAndGet());
        if (table.run("ingest TABLE --timeout 2s", table.write("row.csv", "id\n" + id + "\n"))
                        .exitCode()
                == 0) {
            confirmed.add(id);
        }
    }

    private static boolean run(BackedUpTable table, String worker) {
        return table.run(worker + " --once --timeout 2s").exitCode() == 0;
    }
}
