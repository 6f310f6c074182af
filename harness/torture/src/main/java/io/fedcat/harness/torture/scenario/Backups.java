package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.wire.Reads;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Takes backups from any node while faults are dealt, and afterwards restores each into a cluster of its own. */
final class Backups {
    private static final int MOST = 6;

    private final Stage stage;
    private final List<Reads.Backup> taken = new ArrayList<>();
    private long dueAt;

    Backups(Stage stage) {
        this.stage = stage;
    }

    void join(Crew crew) {
        // A restore would have to be told what to do with the keys.
        if (stage.cluster().isPresent() && !stage.plan().secured()) {
            crew.hire("archivist", Duration.ofMillis(100), this::takeIfDue);
        }
    }

    /** Spreads them evenly over the run. */
    private void takeIfDue(Random random) {
        Wire wire = stage.wire();
        if (taken.size() < MOST && stage.recorder().now() >= dueAt) {
            wire.reads().backup("archivist", wire.anyNode(random)).join().ifPresent(backup -> {
                taken.add(backup);
                dueAt = backup.call().received() + stage.plan().length().toNanos() / 1000 / MOST;
            });
        }
    }

    /** @param voters of each new cluster, which gets faults if it has more than one */
    void restoreAll(List<TableName> tables, int voters, PrintWriter log) {
        for (int i = 0; i < taken.size(); i++) {
            Path dir = stage.plan().scratch().resolve("restore-" + i);
            try (LocalCluster cluster = found(taken.get(i), dir, voters)) {
                new Restoration(stage, cluster, taken.get(i).call(), tables).play(i, log);
            }
        }
    }

    /** Only the first voter gets the backup, so the others must get it from that one. */
    private static LocalCluster found(Reads.Backup backup, Path dir, int voters) {
        try {
            Path file = Files.write(
                    Files.createDirectories(dir).resolve("backup"),
                    backup.bytes().getBytes());
            return LocalCluster.in(dir.resolve("cluster"))
                    .nodes(voters)
                    .jvmFlags("-XX:TieredStopAtLevel=1")
                    .proxied()
                    .restoring(file)
                    .found();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
