package io.fedcat.acceptance.support;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Load that checks its own answers. Movers publish and hand off on their own lanes, a folder folds, an editor adds and
 * drops a column, and readers ask every node for cuts. Nothing that they send should ever be refused, but for an inherited
 * table's column without a field, which the editor then names.
 */
public final class Traffic implements AutoCloseable {
    private static final int LANES = 4;
    private static final int COMMITS_THAT_SHOW_PROGRESS = 40;
    private static final Duration BRISK = Duration.ofMillis(5);
    private static final Duration SLOW = Duration.ofMillis(100);

    private final Events events;
    private final Ledger ledger = new Ledger();
    private final List<Thread> threads = new ArrayList<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final Map<LocalNode, Long> lastServed = new ConcurrentHashMap<>();
    private volatile boolean running = true;

    Traffic(FedcatClient client) {
        events = Events.create(client, Events.NAME, LANES);
        long writer = events.claim(LOG, WRITE);
        for (int lane = 0; lane < LANES; lane++) {
            startMover(writer, lane);
        }
        long folder = events.claim(FILES, WRITE);
        repeat(SLOW, () -> fold(folder));
        repeat(SLOW, this::addOrDropColumn);
    }

    public Events events() {
        return events;
    }

    /** Asks a node for cuts from now on. It may fail to answer, but not answer wrongly. */
    public void readFrom(LocalNode node) {
        Http api = new Http(node);
        repeat(BRISK, () -> {
            long newest = ledger.newest();
            api.send(Call.get("/v1/cut?table=" + events.name()))
                    .handle((answer, noAnswer) -> Optional.ofNullable(answer))
                    .join()
                    .filter(answer -> answer.status() != 503)
                    .map(answer -> answer.as(Cut.class))
                    .ifPresent(cut -> {
                        ledger.seen(cut, newest, node);
                        lastServed.put(node, cut.version());
                    });
        });
    }

    /** Likewise on a client's call stream, and without waiting for one cut before asking for the next. */
    public void readThrough(FedcatClient reader, LocalNode node) {
        repeat(BRISK, () -> {
            long newest = ledger.newest();
            var unused = reader.cut(events.name())
                    .thenAccept(cut -> ledger.seen(cut.cut(), newest, "a stream to " + node))
                    .exceptionally(failure -> {
                        if (!(failure.getCause() instanceof CatalogException refusal
                                && refusal.code().httpStatus() == 503)) {
                            failures.add(failure);
                        }
                        return null;
                    });
        });
    }

    /** Waits until more commits are saved, and each of these nodes has served a cut that includes them. */
    public void awaitProgress(Collection<LocalNode> servers) {
        int commits = ledger.commits() + COMMITS_THAT_SHOW_PROGRESS;
        awaitUnlessFailed("more commits are saved", () -> ledger.commits() >= commits);
        long version = ledger.newest();
        for (LocalNode node : servers) {
            awaitUnlessFailed(node + " serves version " + version, () -> lastServed.getOrDefault(node, 0L) >= version);
        }
    }

    public void awaitProgress(LocalNode... servers) {
        awaitProgress(List.of(servers));
    }

    /** Stops once every outcome is known, which needs a serving cluster, and checks the whole record. */
    public void finish() {
        close();
        awaitUnlessFailed("the traffic ends", () -> threads.stream().noneMatch(Thread::isAlive));
        cut();
        ledger.checkCutsAgainstCommits(LANES);
    }

    @Override
    public void close() {
        running = false;
    }

    private void startMover(long writer, int lane) {
        long mover = events.claim(LOG, MOVE, lane);
        AtomicLong end = new AtomicLong();
        repeat(BRISK, () -> {
            long from = end.getAndAdd(10);
            save(events.publish(writer, lane, from, from + 10));
            save(events.handOffUnder(cut().schema().id(), mover, lane, from, from + 10));
        });
    }

    private void fold(long token) {
        Table table = cut();
        FileBounds files = table.source(FILES).files();
        Long base = files.snapshot() == null ? null : files.snapshot().id();
        if (!files.manifests().isEmpty()) {
            save(new Fold(
                    table.name(),
                    FILES,
                    token,
                    table.schema().id(),
                    base,
                    files.manifests().stream().map(Manifest::path).toList(),
                    table.changedAt(),
                    EveryRowOnce.metadata(token, table.source(LOG).lanes().start())));
        }
    }

    private void addOrDropColumn() {
        Schema schema = cut().schema();
        SchemaEdit edit = schema.find("note").isPresent()
                ? new SchemaEdit.Drop("note")
                : new SchemaEdit.Add("note", ColumnType.parse("string"));
        try {
            save(new Alter(events.name(), schema.id(), List.of(edit)));
        } catch (CatalogException e) {
            if (!String.valueOf(e.getMessage()).contains("is older than format level 18")) {
                throw e;
            }
            SchemaEdit named =
                    new SchemaEdit.Add("note", ColumnType.parse("string"), false, 0, "note_" + schema.id(), null);
            save(new Alter(events.name(), schema.id(), List.of(named)));
        }
    }

    private Table cut() {
        long newest = ledger.newest();
        Cut cut = events.cut().cut();
        ledger.seen(cut, newest, "the client");
        return cut.table();
    }

    /** The client retries under one id for longer than any test's outage. */
    private void save(Change change) {
        long newest = ledger.newest();
        ledger.saved(change, newest, events.save(change));
    }

    private void repeat(Duration pause, Runnable step) {
        Thread thread = new Thread(() -> {
            while (running) {
                step.run();
                LockSupport.parkNanos(pause.toNanos());
            }
        });
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((unused, failure) -> failures.add(failure));
        threads.add(thread);
        thread.start();
    }

    private void awaitUnlessFailed(String what, BooleanSupplier condition) {
        eventually(what).until(() -> !failures.isEmpty() || condition.getAsBoolean());
        Throwable failure = failures.peek();
        if (failure != null) {
            throw new AssertionError("The traffic got a wrong answer, or none: " + failure, failure);
        }
    }
}
