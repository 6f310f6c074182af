package io.fedcat.harness.torture.scenario;

import io.fedcat.client.ClientThreads;
import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.checks.StormCheck;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Readers;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rows.Producer;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Running;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Columns are added while 64 real hand-offs are in flight and 2,300 clients read 50,000 cuts a second. Each column is
 * added once all the movers have copied under the old schema, and before any of them has committed.
 */
final class SchemaStorm {
    /** These come on top of the ordinary adds, whose positions in the cuts are the harder thing to get right. */
    private static final int UNIQUE_ADDS = 5;

    private static final int CLIENTS = 2300;

    /** A little more than must be served, since cuts that are under way at either end do not count. */
    private static final int OFFERED_PER_SECOND = StormCheck.CUTS_PER_SECOND + 1000;

    private static final Duration WARM_UP = Duration.ofSeconds(15);
    private static final Duration EVERY = Duration.ofMillis(500);

    private final Stage stage;
    private final Wire wire;
    private final TableName table;
    private final Semaphore copied = new Semaphore(0);
    private volatile CompletableFuture<Void> columnAdded = new CompletableFuture<>();

    SchemaStorm(Stage stage) {
        this.stage = stage;
        this.wire = stage.wire();
        this.table = stage.tables().real();
    }

    void play(PrintWriter log) {
        stage.createTables();
        List<Running> workers = new ArrayList<>();
        try (Stores stores = new Stores();
                ClientThreads threads =
                        new ClientThreads(Math.max(2, Runtime.getRuntime().availableProcessors() / 4));
                FedcatClient client = FedcatClient.connect(wire.tapped());
                Crew crew = new Crew(stage.recorder(), stage.plan().seed())) {
            try {
                workers(WorkerContext.of(client, stores, table, "worker"))
                        .forEach(worker -> workers.add(worker.start()));
                JavaClient scanning = new JavaClient("scanner", threads.connect(wire.direct()), wire);
                Scanner scanner = new Scanner(stage.recorder(), stores, scanning, table);
                crew.hire("scanner", Duration.ofSeconds(1), random -> scanner.scanNow());
                crew.hire("producer", Duration.ofMillis(2), new Producer(wire, stores, table)::append);
                new Readers(wire, stage.tables(), crew).watchNodes(List.of(table));
                offerCuts(threads, crew);
                Pace.sleep(WARM_UP);
                addColumns(log);
            } finally {
                columnAdded.complete(null);
                workers.forEach(Running::close);
            }
        }
        stage.settle();
    }

    private List<Worker> workers(WorkerContext context) {
        Route route = Route.of(Tables.LOG, Tables.FILES)
                .every(EVERY)
                .lanesPerHandOff(stage.tables().logLanes() / StormCheck.HAND_OFFS);
        List<Worker> workers = new ArrayList<>();
        workers.add(new Publisher(context, Tables.LOG, Publisher.DEFAULT_EVERY));
        workers.add(new Folder(context, Tables.FILES, EVERY, Folder.DEFAULT_TARGET_BYTES));
        for (int i = 0; i < StormCheck.HAND_OFFS; i++) {
            workers.add(new Mover(context.withName("mover-" + i).withListener(event -> holdAt(event.step())), route));
        }
        return workers;
    }

    private void holdAt(Step step) {
        if (step == Step.COPIED) {
            CompletableFuture<Void> next = columnAdded;
            copied.release();
            next.join();
        }
    }

    /** By the clock, however slowly the answers come. */
    private void offerCuts(ClientThreads threads, Crew crew) {
        List<JavaClient> clients = IntStream.range(0, CLIENTS)
                .mapToObj(i -> new JavaClient("analyst " + i, threads.connect(wire.direct()), wire))
                .toList();
        long began = stage.recorder().now();
        AtomicLong offered = new AtomicLong();
        crew.hire("analysts", Duration.ofMillis(1), random -> {
            // The rate rises evenly through the first half of the warm-up, for the compilers' sake.
            double seconds = (stage.recorder().now() - began) / 1e6;
            double ramp = WARM_UP.toSeconds() / 2.0;
            double due = OFFERED_PER_SECOND * (seconds < ramp ? seconds * seconds / (2 * ramp) : seconds - ramp / 2);
            while (offered.get() < due) {
                clients.get((int) (offered.getAndIncrement() % CLIENTS)).cut(List.of(table));
            }
        });
    }

    private void addColumns(PrintWriter log) {
        long until = stage.recorder().now() + stage.plan().length().toNanos() / 1000;
        for (int added = 0;
                added < StormCheck.COLUMNS + UNIQUE_ADDS || stage.recorder().now() < until;
                added++) {
            Table before =
                    stage.awaitTable("every mover to have copied", any -> copied.tryAcquire(StormCheck.HAND_OFFS));
            boolean unique = added >= StormCheck.COLUMNS && added < StormCheck.COLUMNS + UNIQUE_ADDS;
            // Without a salt of ours a node draws one, and the judge could not know the field's name.
            SchemaEdit add =
                    new SchemaEdit.Add("added" + added, ColumnType.of(ColumnType.Kind.LONG), unique, unique ? 1 : 0);
            long version = stage.save(
                    Commit.of("schema editor", new Alter(table, before.schema().id(), List.of(add))));
            log.printf(
                    "%14s  added column %d at version %d%n",
                    Call.at(stage.recorder().now()), added + 1, version);
            CompletableFuture<Void> waitedFor = columnAdded;
            columnAdded = new CompletableFuture<>();
            waitedFor.complete(null);
        }
    }
}
