package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rush.Rush;
import io.fedcat.model.request.Commit;
import java.io.PrintWriter;
import java.util.stream.Stream;

/** A {@link FaultRun} on nodes that are all busy with cuts, with bursts of commits, brief faults and backups. */
final class RushRun {
    private RushRun() {}

    static void play(Stage stage, PrintWriter log) {
        Plan plan = stage.plan();
        Tables tables = stage.tables();
        Backups backups = new Backups(stage);
        FaultRun.play(stage, log, nemesis -> {
            stage.save(Commit.of("founder", Rush.creation(tables)));
            try (Rush rush = new Rush(stage.wire(), tables, plan.seed());
                    Crew crew = new Crew(stage.recorder(), plan.seed())) {
                rush.start();
                if (plan.strangers()) {
                    rush.admitStrangers();
                }
                backups.join(crew);
                nemesis.rush(plan.faults());
                return nemesis.run(plan.length(), log);
            }
        });
        backups.restoreAll(
                Stream.concat(tables.all().stream(), Stream.of(tables.wide())).toList(), 1, log);
    }
}
