package io.fedcat.harness.torture.scenario;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.torture.faults.Progress;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Settler;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.harness.torture.workload.rows.Producer;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Running;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.File;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cut is taken of a table that has long been idle, with rows in all three stores. Its rows are handed off and
 * compacted, and the leader dies. Five seconds before its pin ends, it must still scan the same. Then its space must be
 * freed. The collector runs throughout.
 */
final class PinRun {
    private static final int RECORDS = 5000;
    private static final long SPARE_MICROS = 5_000_000;
    private static final Duration EVERY = Duration.ofSeconds(1);

    private final Stage stage;
    private final LocalCluster cluster;
    private final WorkerContext context;
    private final Producer producer;
    private final Scanner scanner;
    private final PrintWriter log;

    private PinRun(Stage stage, WorkerContext context, PrintWriter log) {
        this.stage = stage;
        this.cluster = stage.cluster()
                .orElseThrow(() -> new IllegalArgumentException("This scenario needs a cluster of its own"));
        this.context = context;
        this.producer = new Producer(stage.wire(), context.stores(), context.table());
        JavaClient client = new JavaClient("scanner", context.client(), stage.wire());
        this.scanner = new Scanner(stage.recorder(), context.stores(), client, context.table());
        this.log = log;
    }

    static void play(Stage stage, boolean keepMajority, PrintWriter log) {
        stage.createTables();
        try (Stores stores = new Stores();
                FedcatClient client = FedcatClient.connect(stage.wire().tapped());
                Crew crew = new Crew(stage.recorder(), stage.plan().seed())) {
            WorkerContext context =
                    WorkerContext.of(client, stores, stage.tables().real(), "worker");
            Wire wire = stage.wire();
            crew.hire("horizon watcher", EVERY, random -> wire.reads().clock("horizon watcher", wire.anyNode(random)));
            crew.hire("reader", EVERY, random -> wire.cut("reader", context.table(), random));
            crew.hire("settler", EVERY, new Settler(wire)::retryLate);
            Running collector = new Collector(context, EVERY).start();
            try {
                new PinRun(stage, context, log).play(keepMajority);
            } finally {
                collector.close();
            }
        }
        stage.settle();
    }

    private void play(boolean keepMajority) {
        fill();
        move(Tables.LOG, Tables.FILES);
        fill();
        move(Tables.LOG, Tables.ROWS);
        fill();
        say("the table is idle");
        Pace.sleep(stage.plan().length());

        JavaClient.Held held = stage.await("a cut", scanner::cut);
        say("took a cut at version " + held.cut().version() + ", pinned until " + Call.at(held.pinnedUntil()));
        scanner.scan(held);
        Set<Path> files = dataFiles(held.cut().table());
        moveAndCompact(files);
        long bytes = storeBytes();

        LocalNode leader = cluster.leader();
        leader.kill();
        stage.recorder().record(new FaultDealt("kill", leader.name(), now(), now(), List.of()));
        cluster.leader();
        cluster.start();
        scanAtTheLastMoment(held, keepMajority ? List.of() : cluster.followers());
        awaitFreed(held, files, bytes);
    }

    private void fill() {
        Table table = stage.awaitTable("the table", any -> true);
        IntStream.range(0, stage.tables().logLanes()).forEach(lane -> producer.append(table, lane, RECORDS));
        work(
                new Publisher(context, Tables.LOG, Publisher.DEFAULT_EVERY),
                "the rows to be published",
                seen -> producer.hasReached(
                        seen.source(Tables.LOG), seen.source(Tables.LOG).lanes().end()));
    }

    private void move(String from, String to) {
        work(
                new Mover(context, Route.of(from, to).every(EVERY)),
                "the rows to leave " + from,
                seen -> seen.source(from)
                        .lanes()
                        .start()
                        .equals(seen.source(from).lanes().end()));
    }

    private void moveAndCompact(Set<Path> files) {
        move(Tables.LOG, Tables.FILES);
        move(Tables.ROWS, Tables.FILES);
        work(
                new Folder(context, Tables.FILES, EVERY, Folder.DEFAULT_TARGET_BYTES),
                "the cut's files to be compacted away",
                seen -> Collections.disjoint(dataFiles(seen), files));
        say("no newer cut needs its rows where they were");
    }

    private void work(Worker worker, String what, Predicate<Table> done) {
        Running running = worker.start();
        try {
            stage.awaitTable(what, done);
        } finally {
            running.close();
        }
    }

    private void scanAtTheLastMoment(JavaClient.Held held, List<LocalNode> killed) {
        killed.forEach(LocalNode::kill);
        long from = now();
        Pace.sleep(Duration.ofNanos(1000 * (held.pinnedUntil() - SPARE_MICROS - from)));
        Scan scan = scanner.scan(held);
        say("scanned it again: " + (scan.failure() == null ? "all there" : scan.failure()));
        stage.recorder()
                .record(new Demand(
                        Promise.SCENARIO,
                        "the scan to end within the pin",
                        from,
                        now(),
                        scan.finished() < held.pinnedUntil()));
        if (!killed.isEmpty()) {
            List<String> all = cluster.nodes().stream().map(LocalNode::name).toList();
            stage.recorder().record(new FaultDealt("kill-majority", killed.toString(), from, now(), all));
            cluster.start();
        }
    }

    /** The catalog clock may have stood still without a majority, so this can take a whole retention more. */
    private void awaitFreed(JavaClient.Held held, Set<Path> files, long bytesBefore) {
        stage.recorder()
                .demand(
                        Promise.SPACE_IS_FREED,
                        () -> "the collector to delete the cut's files, and the stores to shrink from " + bytesBefore
                                + " bytes",
                        Progress.PATIENCE.plusMillis(held.cut().pinnedForMs()),
                        () -> files.stream().noneMatch(Files::exists) && storeBytes() < bytesBefore);
        Pace.sleep(EVERY.multipliedBy(3));
        say("the stores have gone from " + bytesBefore + " to " + storeBytes() + " bytes");
        scanner.scan(held);
        scanner.scanNow();
    }

    private Set<Path> dataFiles(Table table) {
        try (Stream<Split> splits = TableScan.of(table).splits(context.stores(), table.source(Tables.FILES))) {
            return splits.map(split -> Path.of(((Split.OfFile) split).file().path()))
                    .collect(Collectors.toSet());
        }
    }

    private long storeBytes() {
        return bytes(stage.tables().stores().toFile());
    }

    /** {@link File}, unlike a walk, does not mind files that vanish under it. */
    private static long bytes(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Arrays.stream(inside).mapToLong(PinRun::bytes).sum();
    }

    private long now() {
        return stage.recorder().now();
    }

    private void say(String what) {
        log.printf("%14s  %s%n", Call.at(now()), what);
    }
}
