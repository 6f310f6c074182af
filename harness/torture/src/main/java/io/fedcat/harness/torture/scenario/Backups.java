package io.fedcat.harness.torture.scenario;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Event.Restored;
import io.fedcat.harness.torture.wire.Reads;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /** Spreads them evenly over the run. */
    void takeIfDue(Random random) {
        Wire wire = stage.wire();
        if (taken.size() < MOST && stage.recorder().now() >= dueAt) {
            wire.reads().backup("archivist", wire.anyNode(random)).join().ifPresent(backup -> {
                taken.add(backup);
                dueAt = backup.call().received() + stage.plan().length().toNanos() / 1000 / MOST;
            });
        }
    }

    void restoreAll(List<TableName> tables) {
        for (int i = 0; i < taken.size(); i++) {
            restore(taken.get(i), stage.plan().scratch().resolve("restore-" + i), tables);
        }
    }

    private void restore(Reads.Backup backup, Path dir, List<TableName> tables) {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .restoring(Files.write(
                                Files.createDirectories(dir).resolve("backup"),
                                backup.bytes().getBytes()))
                        .start();
                FedcatClient client = cluster.connect()) {
            RestoreList.Restore restore =
                    client.cluster().restores(null).join().restores().get(0);
            Cut cut = client.cut(tables).join().cut();
            stage.recorder().record(new Restored(backup.call(), restore.backupVersion(), cut.version(), cut.tables()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
