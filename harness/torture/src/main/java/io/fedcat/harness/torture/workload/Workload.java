package io.fedcat.harness.torture.workload;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.rows.FrontScanner;
import io.fedcat.harness.torture.workload.rows.Producer;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The load that faults are dealt under, but for the worker processes. */
public final class Workload implements AutoCloseable {
    private static final int PAPER_WRITERS = 8;
    private static final int JAVA_READERS = 3;

    private final Wire wire;
    private final Tables tables;
    private final Crew crew;
    private final ClientThreads threads = new ClientThreads(2);
    private final Stores stores = new Stores();
    private final Producer producer;
    private final Scanner scanner;

    /** @param firstVersion the version that created the tables */
    public Workload(Wire wire, Tables tables, long seed, long firstVersion) {
        this.wire = wire;
        this.tables = tables;
        this.crew = new Crew(wire.recorder(), seed);
        this.producer = new Producer(wire, stores, tables.real());
        this.scanner = new Scanner(wire.recorder(), stores, client("scanner", wire.direct()), tables.real());
        hireReaders();
        hirePaperWriters();
        crew.hire("pinner", Duration.ofMillis(50), new Pinner(wire, tables, firstVersion)::turn);
        crew.hire("settler", Duration.ofMillis(500), new Settler(wire)::retryLate);
        crew.hire("repeater", Duration.ofMillis(50), new Settler(wire)::repeat);
        crew.hire(
                "schema editor",
                Duration.ofSeconds(1),
                random -> SchemaEditor.edit(wire, tables.real(), false, random));
        crew.hire("producer", Duration.ofMillis(25), producer::append);
        crew.hire("prompt scanner", Duration.ofMillis(300), random -> scanner.scanNow());
        crew.hire("late scanner", Duration.ZERO, scanner::scanLate);
    }

    public Scanner scanner() {
        return scanner;
    }

    /** Adds scans through the workers' Iceberg REST fronts, which are killed and frozen with them. */
    public FrontScanner scanThroughFronts(List<WorkerProcess> workers) {
        FrontScanner fronts = new FrontScanner(scanner, workers);
        crew.hire("front scanner", Duration.ofMillis(500), fronts::scan);
        return fronts;
    }

    /** Adds changes of keys and grants, for a secured cluster whose admin the run is. */
    public void changeAccess() {
        Doorkeeper doorkeeper = new Doorkeeper(wire, threads.connect(wire.direct()), tables.real());
        crew.hire("doorkeeper", Duration.ofMillis(100), doorkeeper::turn);
    }

    /** They come on request and on top, so that the usual load stays what it was. */
    public void admitStrangers() {
        Strangers strangers = new Strangers(wire, crew, threads);
        strangers.editWithUniqueFields(tables);
        strangers.visit(tables.all());
        strangers.knock(tables.real());
        strangers.sendBadInput(tables);
    }

    /** Stops the load, and demands that the workers then bring every row into the files, where it is scanned. */
    public void finish(Duration patience) {
        crew.close();
        Random random = new Random();
        wire.recorder()
                .demand(
                        Promise.PROGRESS,
                        () -> "the workers to move every row into the files",
                        patience,
                        () -> wire.cut("inspector", tables.real(), random)
                                .filter(cut -> producer.isAllInFiles(cut.table()))
                                .isPresent());
        wire.recorder().demand(Promise.PROGRESS, () -> "a last scan", patience, scanner::scanNow);
    }

    @Override
    public void close() {
        crew.close();
        threads.close();
        stores.close();
    }

    private void hireReaders() {
        Readers readers = new Readers(wire, tables, crew);
        readers.watchNodes(tables.all());
        tables.all().forEach(readers::follow);
        for (int i = 0; i < JAVA_READERS; i++) {
            String name = "java reader " + i;
            readers.overlapCalls(name, client(name, wire.direct()));
        }
    }

    private void hirePaperWriters() {
        for (int i = 0; i < PAPER_WRITERS; i++) {
            String name = "writer " + i;
            PaperWriter writer =
                    new PaperWriter(name, wire, tables.paper(), i % 4 == 0 ? throughJava(name) : overHttp(name));
            crew.hire(name, Duration.ofMillis(10), writer::turn);
        }
        crew.hire("paper editor", Duration.ofMillis(150), random -> {
            TableName table = Dice.any(tables.paper(), random);
            if (Dice.oneIn(40, random)) {
                wire.cut("recreator", table, random)
                        .ifPresent(cut -> wire.writes().submit("recreator", tables.recreation(cut.table()), random));
            } else {
                SchemaEditor.edit(wire, table, true, random);
            }
        });
    }

    private PaperWriter.Sender throughJava(String name) {
        JavaClient client = client(name, wire.tapped());
        return (request, random) -> client.send(request).join();
    }

    private PaperWriter.Sender overHttp(String name) {
        return (request, random) -> wire.writes().submit(name, request, random);
    }

    private JavaClient client(String name, ClientOptions options) {
        return new JavaClient(name, threads.connect(options), wire);
    }
}
