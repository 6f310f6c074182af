package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.faults.Nemesis;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.faults.Releases;
import io.fedcat.harness.torture.history.Event.FaultSkipped;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.Workload;
import io.fedcat.harness.torture.workload.rows.FrontScanner;
import io.fedcat.harness.torture.workload.rows.Role;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import io.fedcat.model.table.FileBounds;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The whole workload under one fault after another; then healing, and a demand that all work gets done. */
final class FaultRun {
    private FaultRun() {}

    static void play(Stage stage, PrintWriter log) {
        play(stage, log, nemesis -> dealAsPlanned(nemesis, stage.plan(), log));
    }

    static boolean dealAsPlanned(Nemesis nemesis, Plan plan, PrintWriter log) {
        if (!plan.faults().isEmpty()) {
            nemesis.keepTo(plan.faults());
        }
        return plan.earlierJars().isPresent()
                ? nemesis.runAndUpgrade(plan.length(), log)
                : nemesis.run(plan.length(), log);
    }

    /** @param deal deals the faults once the load is running, and says whether the cluster recovered */
    static void play(Stage stage, PrintWriter log, Predicate<Nemesis> deal) {
        underLoad(stage, log, workers -> {
            Nemesis nemesis = new Nemesis(
                    stage.wire(), stage.tables(), workers, stage.plan().seed());
            stage.cluster()
                    .ifPresentOrElse(
                            nemesis::command,
                            () -> stage.recorder()
                                    .record(new FaultSkipped(
                                            "of nodes", "the cluster is not this run's; deal them from outside")));
            return deal.test(nemesis);
        });
    }

    /** @param trouble is given the worker processes once the load is running, and says whether the cluster recovered */
    static void underLoad(Stage stage, PrintWriter log, Predicate<List<WorkerProcess>> trouble) {
        Plan plan = stage.plan();
        Wire wire = stage.wire();
        Tables tables = stage.tables();
        long firstVersion = stage.createTables();
        Set<Role> all = EnumSet.of(Role.WRITERS, Role.RENDERER, Role.FRONT);
        try (WorkerProcess one = new WorkerProcess("worker-1", all, wire, tables.real(), plan.scratch());
                WorkerProcess other = new WorkerProcess(
                        plan.earlierJars().isPresent() ? Releases.EARLIER_WORKER : "worker-2",
                        all,
                        wire,
                        tables.real(),
                        plan.scratch(),
                        plan.earlierJars());
                Workload workload = new Workload(wire, tables, plan.seed(), firstVersion)) {
            if (plan.secured()) {
                workload.changeAccess();
            }
            if (plan.strangers()) {
                workload.admitStrangers();
            }
            stage.awaitTable(
                    "the workers to begin",
                    table -> !table.source(Tables.FILES).bounds().equals(FileBounds.NONE));
            FrontScanner fronts = workload.scanThroughFronts(List.of(one, other));
            log.println("The load is running.");
            if (!trouble.test(List.of(one, other))
                    || !new Progress(wire, tables).demandService(Promise.PROGRESS, "at the end")) {
                return;
            }
            workload.finish(Progress.PATIENCE);
            fronts.finish(Progress.PATIENCE);
            log.println("Scans through the Iceberg REST fronts: " + fronts.scans() + ".");
        }
        stage.settle();
    }
}
