package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.faults.CacheFaults;
import io.fedcat.harness.torture.faults.Nemesis;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.Workload;
import io.fedcat.harness.torture.workload.rows.IcebergReader;
import io.fedcat.harness.torture.workload.rows.Role;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import io.fedcat.model.table.FileBounds;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The usual load, with the renderers and the Iceberg REST fronts as processes of their own, so that they fail while rows go on
 * moving. More readers come on top, and the cache's files are deleted and damaged under them.
 */
record CacheRun(Stage stage, PrintWriter log) {
    private static final int LOADERS = 3;

    void play() {
        long firstVersion = stage.createTables();
        try (WorkerProcess worker1 = start("worker-1", Role.WRITERS);
                WorkerProcess worker2 = start("worker-2", Role.WRITERS);
                WorkerProcess renderer1 = start("renderer-1", Role.RENDERER);
                WorkerProcess renderer2 = start("renderer-2", Role.RENDERER);
                WorkerProcess front1 = start("front-1", Role.FRONT);
                WorkerProcess front2 = start("front-2", Role.FRONT);
                Workload workload =
                        new Workload(stage.wire(), stage.tables(), stage.plan().seed(), firstVersion)) {
            if (stage.plan().secured()) {
                workload.changeAccess();
            }
            if (stage.plan().strangers()) {
                workload.admitStrangers();
            }
            stage.awaitTable(
                    "the workers to begin",
                    table -> !table.source(Tables.FILES).bounds().equals(FileBounds.NONE));
            CacheFaults faults = new CacheFaults(
                    stage.recorder(),
                    stage.tables().stores(),
                    workload.scanner(),
                    List.of(renderer1, renderer2),
                    List.of(front1, front2));
            if (!readUnderFaults(List.of(worker1, worker2), faults)) {
                return;
            }
            workload.finish(Progress.PATIENCE);
        }
        stage.settle();
    }

    /** Says whether the cluster recovered. */
    private boolean readUnderFaults(List<WorkerProcess> workers, CacheFaults faults) {
        Plan plan = stage.plan();
        try (IcebergReader iceberg = new IcebergReader(stage.wire(), faults.scanner(), faults.fronts());
                Crew crew = new Crew(stage.recorder(), plan.seed())) {
            hire(crew, faults.scanner(), iceberg);
            log.println("The load is running.");
            Nemesis nemesis = new Nemesis(stage.wire(), stage.tables(), workers, plan.seed());
            stage.cluster().ifPresent(nemesis::command);
            nemesis.troubleCache(faults, plan.faults());
            if (!nemesis.run(plan.length(), log)
                    || !new Progress(stage.wire(), stage.tables()).demandService(Promise.PROGRESS, "at the end")) {
                return false;
            }
        }
        faults.fronts().forEach(front -> demandLastScan(faults.scanner(), front));
        return true;
    }

    private static void hire(Crew crew, Scanner scanner, IcebergReader iceberg) {
        crew.hire("slice scanner", Duration.ofMillis(200), scanner::scanInSlices);
        crew.hire("iceberg scanner", Duration.ofMillis(200), iceberg::scanNow);
        crew.hire("late iceberg scanner", Duration.ofMillis(700), iceberg::scanAtEndOfPin);
        crew.hire("version scanner", Duration.ofSeconds(2), iceberg::scanAtVersion);
        for (int i = 0; i < LOADERS; i++) {
            crew.hire("iceberg loader " + i, Duration.ofMillis(20), iceberg::load);
        }
    }

    /** Without it, a front that never answers would pass. */
    private void demandLastScan(Scanner scanner, WorkerProcess front) {
        Random random = new Random();
        try (IcebergReader iceberg = new IcebergReader(stage.wire(), scanner, List.of(front))) {
            stage.recorder()
                    .demand(
                            Promise.PROGRESS,
                            () -> "a last scan through " + front,
                            Progress.PATIENCE,
                            () -> iceberg.scanNow(random));
        }
    }

    private WorkerProcess start(String name, Role role) {
        return new WorkerProcess(
                name,
                Set.of(role),
                stage.wire(),
                stage.tables().real(),
                stage.plan().scratch());
    }
}
