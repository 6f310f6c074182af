package io.fedcat.harness.torture.scenario;

import io.fedcat.client.ClientThreads;
import io.fedcat.harness.torture.faults.Nemesis;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Readers;
import io.fedcat.harness.torture.workload.Settler;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rows.ChangeFollower;
import io.fedcat.harness.torture.workload.rows.ChangeProducer;
import io.fedcat.harness.torture.workload.rows.IcebergReader;
import io.fedcat.harness.torture.workload.rows.Role;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;

/** An edited and a keyed table in place of the usual load. The worker processes also send the statements, which so die with them. */
record EditsRun(Stage stage, PrintWriter log) {
    private record Subject(
            TableName name, ChangeProducer producer, Scanner scanner, ChangeFollower follower, IcebergReader iceberg)
            implements AutoCloseable {
        @Override
        public void close() {
            iceberg.close();
        }
    }

    void play() {
        Tables tables = stage.tables();
        stage.createTables();
        stage.save(
                Commit.of("founder", tables.creationWithSeq(tables.edited()), tables.creationWithSeq(tables.keyed())));
        try (WorkerProcess one = start("worker-1");
                WorkerProcess other = start("worker-2");
                Stores stores = new Stores();
                ClientThreads threads = new ClientThreads(2);
                Subject edited = subject(tables.edited(), stores, threads, List.of(one, other));
                Subject keyed = subject(tables.keyed(), stores, threads, List.of(one, other))) {
            if (!workUnderFaults(List.of(edited, keyed), List.of(one, other))) {
                return;
            }
            finish(edited);
            finish(keyed);
        }
        stage.settle();
    }

    /** Says whether the cluster recovered. */
    private boolean workUnderFaults(List<Subject> subjects, List<WorkerProcess> workers) {
        Plan plan = stage.plan();
        Wire wire = stage.wire();
        try (Crew crew = new Crew(stage.recorder(), plan.seed())) {
            Readers readers = new Readers(wire, stage.tables(), crew);
            readers.watchNodes(subjects.stream().map(Subject::name).toList());
            crew.hire("settler", Duration.ofMillis(500), new Settler(wire)::retryLate);
            for (Subject subject : subjects) {
                readers.follow(subject.name);
                crew.hire("producer of " + subject.name, Duration.ofMillis(25), subject.producer::append);
                crew.hire(
                        "prompt scanner of " + subject.name,
                        Duration.ofMillis(300),
                        random -> subject.scanner.scanNow());
                crew.hire("changes of " + subject.name, Duration.ofMillis(500), random -> subject.follower.run());
                crew.hire("late scanner of " + subject.name, Duration.ZERO, subject.scanner::scanLate);
                crew.hire("iceberg scanner of " + subject.name, Duration.ofMillis(500), subject.iceberg::scanNow);
            }
            subjects.forEach(subject -> stage.awaitTable(
                    subject.name,
                    "the statements to begin",
                    table -> table.edits().written() > 0));
            log.println("The load is running.");
            Nemesis nemesis = new Nemesis(wire, stage.tables(), workers, plan.seed());
            stage.cluster().ifPresent(nemesis::command);
            nemesis.troubleEditors(plan.faults());
            return nemesis.run(plan.length(), log)
                    && new Progress(wire, stage.tables()).demandService(Promise.PROGRESS, "at the end");
        }
    }

    private void finish(Subject subject) {
        Random random = new Random();
        long written = stage.awaitTable(
                        subject.name, "every row in the files of " + subject.name, subject.producer::isAllInFiles)
                .edits()
                .written();
        stage.awaitTable(
                subject.name,
                "one more statement on " + subject.name,
                table -> table.edits().written() > written);
        stage.require("the last changes of " + subject.name, subject.follower::run);
        stage.require("a last scan of " + subject.name, subject.scanner::scanNow);
        stage.require("a last scan through a front of " + subject.name, () -> subject.iceberg.scanNow(random));
    }

    private Subject subject(TableName name, Stores stores, ClientThreads threads, List<WorkerProcess> fronts) {
        Wire wire = stage.wire();
        Table table = stage.awaitTable(name, "a cut of " + name, any -> true);
        JavaClient client = new JavaClient("scanner of " + name, threads.connect(wire.direct()), wire);
        Scanner scanner = new Scanner(stage.recorder(), stores, client, name);
        return new Subject(
                name,
                new ChangeProducer(stage.recorder(), stores, table),
                scanner,
                new ChangeFollower(stage.recorder(), threads.connect(wire.direct()), stores, name),
                new IcebergReader(wire, scanner, fronts));
    }

    private WorkerProcess start(String name) {
        return new WorkerProcess(
                name,
                EnumSet.of(Role.FRONT, Role.EDITORS),
                stage.wire(),
                stage.tables().real(),
                stage.plan().scratch());
    }
}
