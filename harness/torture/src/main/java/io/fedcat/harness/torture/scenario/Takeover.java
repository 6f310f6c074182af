package io.fedcat.harness.torture.scenario;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.restore.Quarantine;
import io.fedcat.recovery.restore.StoreCheck;
import io.fedcat.scan.verify.Finding;
import io.fedcat.scan.verify.Verification;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Restores a backup onto the stores that the run has left, beside the old catalog, which has saved and moved more rows since. It does
 * what {@code backup check} does, and then lets both catalogs' collectors run.
 */
record Takeover(Stage stage, Stores stores) {
    static void play(Stage stage, PrintWriter log) {
        try (Stores stores = new Stores();
                FedcatClient old = connect(stage.cluster().orElseThrow())) {
            log.println("A last backup takes the stores over.");
            new Takeover(stage, stores).play(old);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void play(FedcatClient old) throws IOException {
        Path dir = Files.createDirectories(stage.plan().scratch().resolve("takeover"));
        Path backup = Files.write(dir.resolve("backup"), old.cluster().backup().join());
        long backedUp = countRows(Promise.TAKEOVER, "the table of the backup", table(old));
        ingestOneRow(old, -1);
        moveToFiles(old, Tables.LOG);
        moveToFiles(old, Tables.ROWS);
        Table later = table(old);

        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .restoring(backup)
                        .start();
                FedcatClient restored = connect(cluster)) {
            Quarantine quarantine = Quarantine.of(restored).orElseThrow();
            StoreCheck check = quarantine.checkAndLift(later.name());
            boolean namesVoters = old.clock().join().level().has(FormatLevel.LEVEL_15);
            boolean isRight = check.missing().isEmpty()
                    && check.notices().isEmpty()
                    && check.conflicts().isEmpty() != namesVoters
                    && check.conflicts().stream().allMatch(conflict -> conflict.contains("still runs"));
            expect(
                    Promise.TAKEOVER,
                    isRight,
                    "the check to find nothing but that the old catalog runs; found " + check);
            if (!isRight) {
                return;
            }
            List<String> unreached = quarantine.accept(later.name());
            expect(Promise.TAKEOVER, unreached.isEmpty(), "every store to be taken over; found " + unreached);
            expectRows(Promise.RESTORE_KEEPS, "the old catalog's table after the check", later, backedUp + 1);

            stage.require(
                    "the old catalog's horizon to pass its hand-offs",
                    () -> old.clock().join().horizon() >= later.changedAt());
            collect(old);
            expectRows(Promise.TAKEOVER, "the restored table after the old collector", table(restored), backedUp);

            ingestOneRow(restored, -2);
            // Or its collector would only wait for a backup.
            restored.submit(new ReleaseBackup()).join().orThrow();
            collect(restored);
            expectRows(Promise.TAKEOVER, "the restored table after a write", table(restored), backedUp + 1);
            expectKept(later, table(restored));
        }
    }

    private void expectKept(Table later, Table restored) {
        Source rows = restored.source(Tables.ROWS);
        List<String> kept = stores.rows(restored, rows).kept();
        expect(
                Promise.RESTORE_KEEPS,
                !kept.isEmpty(),
                "the row that was saved after the backup to be kept; found " + kept);
        try {
            stores.requireSound(later, later.source(Tables.FILES));
        } catch (StoreException e) {
            expect(
                    Promise.RESTORE_KEEPS,
                    false,
                    "the files that were written after the backup; found " + e.getMessage());
        }
    }

    private void expectRows(Promise promise, String what, Table table, long expected) {
        long found = countRows(promise, what, table);
        expect(promise, found == expected, "%d rows in %s; found %d".formatted(expected, what, found));
    }

    private long countRows(Promise promise, String what, Table table) {
        Verification read = Verifier.verify(stores, table);
        List<Finding> missing = read.findings().stream()
                .filter(finding -> finding.kind() == Finding.Kind.MISSING || finding.kind() == Finding.Kind.UNCHECKED)
                .toList();
        expect(promise, missing.isEmpty(), "to read all of %s; found %s".formatted(what, missing));
        return read.rows().values().stream().mapToLong(Long::longValue).sum();
    }

    private void expect(Promise promise, boolean holds, String what) {
        long now = stage.recorder().now();
        stage.recorder().record(new Demand(promise, what, now, now, holds));
    }

    private void ingestOneRow(FedcatClient catalog, long key) {
        new Ingester(context(catalog), Tables.ROWS).write(List.of(Map.of(Cargo.KEY, key)));
    }

    private void moveToFiles(FedcatClient catalog, String source) {
        Route route = Route.of(source, Tables.FILES).every(Duration.ZERO).lanesPerHandOff(Integer.MAX_VALUE);
        try (Mover mover = new Mover(context(catalog), route)) {
            stage.require("the rows of '" + source + "' to move", () -> {
                mover.drain();
                Source left = table(catalog).source(source);
                return left.lanes().start().equals(left.lanes().end());
            });
        }
    }

    private void collect(FedcatClient catalog) {
        try (Collector collector = new Collector(context(catalog), Duration.ZERO)) {
            collector.drain();
        }
    }

    private WorkerContext context(FedcatClient catalog) {
        return WorkerContext.of(catalog, stores, stage.tables().real(), "takeover");
    }

    private Table table(FedcatClient catalog) {
        return catalog.cut(stage.tables().real()).join().table();
    }

    private static FedcatClient connect(LocalCluster cluster) {
        return FedcatClient.connect(cluster.clientOptions().withTimeout(Progress.PATIENCE));
    }
}
