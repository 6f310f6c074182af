package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Fronts;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.ServedSnapshot;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.io.FileIO;

/**
 * Calls the front's {@code loadTable}. No snapshot may be older than a cut that came before its request, and each one's manifests
 * must count exactly the rows of its version.
 */
final class FrontLoad implements AutoCloseable {
    static final String LOAD_TABLE = "loadTable";

    /** The directory of the delete files, within that of the data files. */
    static final String DELETES = "deletes";

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String PATH = ServedSnapshot.pathOf(Deployment.TABLE);
    private static final Map<String, String> TO_PLAN =
            Map.of(StockEngine.PLANNING, "front", "X-Client-Version", "Apache Iceberg 1.12.0");
    private static final int DELETED = 2;

    private final Fronts fronts;
    private final boolean frontPlans;
    private final FileIO bucket;
    private final Timetable timetable;
    private final Ledger ledger;
    private final Logbook logbook;
    private final Cuts cuts;
    private final StatementLoad statements;
    private final ExecutorService checking = Executors.newFixedThreadPool(4);

    /** Only this waits for statements. A check that queued behind a slow one would find its version below the horizon. */
    private final ExecutorService comparing = Executors.newSingleThreadExecutor();

    private final Map<ServedSnapshot, Boolean> seen = new ConcurrentHashMap<>();

    /** Counts the requests that have not ended, and this load itself. */
    private final Phaser open = new Phaser(1);

    FrontLoad(
            Fronts fronts,
            FileIO bucket,
            Ledger ledger,
            Logbook logbook,
            Cuts cuts,
            StatementLoad statements,
            boolean frontPlans) {
        this.frontPlans = frontPlans;
        this.ledger = ledger;
        this.fronts = fronts;
        this.bucket = bucket;
        this.timetable = ledger.timetable();
        this.logbook = logbook;
        this.cuts = cuts;
        this.statements = statements;
    }

    /** Sends one request, and returns at once. One that fails counts with the time that it took to fail. */
    void call(long dueNanos) {
        long atMs = timetable.nowMs();
        long least = cuts.newest().changedAt();
        open.register();
        load(frontPlans ? TO_PLAN : Map.of()).onComplete((snapshot, failure) -> {
            logbook.note(LOAD_TABLE, new Logbook.Sample(atMs, Crew.since(dueNanos), failure != null));
            if (failure == null) {
                check(snapshot, least);
            } else {
                logbook.failed(LOAD_TABLE, failure);
            }
            open.arriveAndDeregister();
        });
    }

    /** Waits until every request has ended and is checked. */
    void finish() throws InterruptedException {
        open.arriveAndAwaitAdvance();
        for (ExecutorService step : List.of(checking, comparing)) {
            step.shutdown();
            if (!step.awaitTermination(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
                logbook.failed(LOAD_TABLE, new IllegalStateException("some snapshots were not checked in time"));
            }
        }
    }

    /** Copies the data files and delete files of the present snapshot into a directory, but for those of the history. */
    void download(Path directory, Predicate<String> isOfHistory) throws IOException {
        ServedSnapshot snapshot = load(Map.of()).await();
        for (GenericRecord manifest : ServedSnapshot.records(bucket, snapshot.manifestList())) {
            Path into = ServedSnapshot.isOfDeletes(manifest) ? directory.resolve(DELETES) : directory;
            for (GenericRecord entry :
                    ServedSnapshot.records(bucket, manifest.get("manifest_path").toString())) {
                if (!entry.get("status").equals(DELETED)) {
                    String path = ((GenericRecord) entry.get("data_file"))
                            .get("file_path")
                            .toString();
                    if (isOfHistory.test(path)) {
                        continue;
                    }
                    try (InputStream in = bucket.newInputFile(path).newStream()) {
                        Files.copy(
                                in, Files.createDirectories(into).resolve(path.substring(path.lastIndexOf('/') + 1)));
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        checking.shutdownNow();
        comparing.shutdownNow();
    }

    private Future<ServedSnapshot> load(Map<String, String> headers) {
        return fronts.get(PATH, headers).map(ServedSnapshot::in).timeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    private void check(ServedSnapshot snapshot, long least) {
        String what = "the snapshot " + snapshot.version();
        logbook.checked(
                what,
                Optional.of("it is older than a cut that came before it").filter(stale -> snapshot.version() < least));
        // Where the front plans, a snapshot has no manifests, and the StockEngine checks the plans.
        if (!frontPlans && seen.putIfAbsent(snapshot, true) == null) {
            checking.execute(() -> {
                try {
                    long events =
                            ledger.below(cuts.endsAt(snapshot.version()).join()).rows();
                    Amendments amendments = statements.upTo(snapshot.version());
                    long found = snapshot.rows(bucket);
                    comparing.execute(() -> {
                        long expected = ledger.history().liveRows()
                                + events
                                + amendments.effect().rows();
                        logbook.checked(
                                what,
                                Optional.of("expected %s rows; found %s".formatted(expected, found))
                                        .filter(any -> found != expected));
                    });
                } catch (IOException | RuntimeException e) {
                    logbook.failed("checking a snapshot", e);
                }
            });
        }
    }
}
