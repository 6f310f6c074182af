package io.fedcat.harness.torture.workload.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.engines.rest.IcebergRestServer;
import io.fedcat.engines.rest.Listener;
import io.fedcat.harness.torture.history.Amendment;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.local.net.Port;
import io.fedcat.model.ProcessDefaults;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A process with workers, an Iceberg REST front, or both. Its arguments are the catalog's URLs, the table, its own name and its roles. It ends
 * when its input does, so it cannot outlive the run.
 */
public final class WorkerMain {
    /** On its input, in place of a {@link Hold}: lets all movers go on. */
    static final String GO = "go";

    /** On its output: a mover is being held. */
    static final String HELD = "held";

    /** On its output, before the URL of its front. */
    static final String FRONT = "front ";

    /** On its output, before the table, the rows, the version and the author of a statement that has ended. */
    static final String TOLD = "told ";

    private static final Duration CLAIM_TTL = Duration.ofMillis(1500);
    private static final Duration EVERY = Duration.ofSeconds(1);
    private static final Duration RENDER_EVERY = Duration.ofMillis(300);
    private static final long FILE_BYTES = 256 << 10;
    private static final int OLDEST_ROWS = 50;

    private final Set<Hold> wanted = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<Void> resumed = new CompletableFuture<>();

    private WorkerMain() {}

    public static void main(String[] arguments) throws IOException {
        ProcessDefaults.pin();
        // The run notices a process that ends, but would not notice a thread that does.
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        });
        WorkerMain main = new WorkerMain();
        FedcatClient client =
                FedcatClient.connect(ClientOptions.parse(arguments[0]).withoutDiscovery());
        WorkerContext context = WorkerContext.of(client, new Stores(), TableName.parse(arguments[1]), arguments[2])
                .withClaimTtl(CLAIM_TTL);
        for (String role : arguments[3].split(",", -1)) {
            switch (Role.valueOf(role)) {
                case WRITERS -> {
                    main.workers(context, Optional.of(EVERY)).forEach(Worker::start);
                    new Thread(() -> keepCorrecting(context), "corrector").start();
                }
                case EDITORS -> main.startEditors(context);
                case RENDERER -> new Renderer(context, RENDER_EVERY).start();
                case FRONT ->
                    System.out.println(FRONT + startFront(arguments[0]).url());
            }
        }
        main.obey(new BufferedReader(new InputStreamReader(System.in, UTF_8)));
        Runtime.getRuntime().halt(0);
    }

    /** The front has stores of its own, so that it shares the cache with the renderer as another process would. */
    private static IcebergRestServer startFront(String urls) throws IOException {
        return new IcebergRestServer(
                ClientOptions.parse(urls).withoutDiscovery(), new Stores(), new Listener(Port.HOST, 0, null, false));
    }

    private void startEditors(WorkerContext ofRealTable) {
        for (String name : List.of(Tables.EDITED, Tables.KEYED)) {
            TableName table = new TableName(ofRealTable.table().namespace(), name);
            WorkerContext plain = WorkerContext.of(
                            ofRealTable.client(), ofRealTable.stores(), table, ofRealTable.name())
                    .withClaimTtl(CLAIM_TTL);
            boolean keyed = name.equals(Tables.KEYED);
            WorkerContext editing = holding(plain, Step.STAGED, Hold.BEFORE_EDIT);
            workers(
                            keyed ? editing.withSegmenting(Segmenting.ALWAYS) : plain,
                            keyed ? Optional.empty() : Optional.of(EVERY.multipliedBy(4)))
                    .forEach(Worker::start);
            new Renderer(plain, RENDER_EVERY).start();
            Clerk clerk = new Clerk(
                    holding(editing, Step.SAVED, Hold.AFTER_EDIT),
                    told -> System.out.println(
                            TOLD + "%s %s %s %s".formatted(told.table(), told.rows(), told.version(), told.author())));
            new Thread(clerk::keepWorking, "clerk").start();
        }
    }

    /** @param stay how long rows stay in the row store, if the table has one */
    private List<Worker> workers(WorkerContext plain, Optional<Duration> stay) {
        WorkerContext context = holding(plain, Step.COPIED, Hold.AFTER_COPY);
        WorkerContext intoRows = holding(context, Step.COPYING, Hold.BEFORE_STAGING);
        List<Worker> workers = new ArrayList<>(List.of(
                new Publisher(context, Tables.LOG, Publisher.DEFAULT_EVERY),
                new Mover(
                        context, Route.of(Tables.LOG, Tables.FILES).every(EVERY).lanesPerHandOff(2)),
                new Folder(context, Tables.FILES, EVERY, FILE_BYTES),
                new TopicPermits(context, EVERY),
                new Collector(context, EVERY)));
        if (stay.isPresent()) {
            workers.add(
                    1,
                    new Mover(
                            intoRows,
                            Route.of(Tables.LOG, Tables.ROWS).every(EVERY).lanesPerHandOff(2)));
            workers.add(
                    3,
                    new Mover(
                            context,
                            Route.of(Tables.ROWS, Tables.FILES).every(EVERY).leaving(stay.get())));
        }
        return workers;
    }

    private void obey(BufferedReader orders) throws IOException {
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
            if (order.equals(GO)) {
                wanted.clear();
                resumed.complete(null);
                resumed = new CompletableFuture<>();
            } else {
                wanted.add(Hold.valueOf(order));
            }
        }
    }

    private WorkerContext holding(WorkerContext context, Step step, Hold hold) {
        return context.withListener(context.listener().andThen(event -> {
            CompletableFuture<Void> go = resumed;
            if (event.step() == step && wanted.remove(hold)) {
                System.out.println(HELD);
                go.join();
            }
        }));
    }

    private static void keepCorrecting(WorkerContext context) {
        Random random = new Random();
        while (true) {
            try {
                correctOne(context, random);
            } catch (CatalogException | CompletionException | StoreException e) {
                context.reportFailure(e);
            }
            Pace.sleepUpTo(100, random);
        }
    }

    /** Those of one of the row store's lanes, as they are the ones that a mover may be copying. */
    static List<Row> oldestRows(WorkerContext context, Random random) {
        Table table = context.client().cut(context.table()).join().table();
        Source rows = table.source(Tables.ROWS);
        LaneBounds bounds = rows.lanes();
        int lane = random.nextInt(bounds.count());
        long start = bounds.start().get(lane);
        LaneRange oldest = new LaneRange(
                lane,
                start,
                Math.min(start + OLDEST_ROWS, bounds.end().get(lane)),
                bounds.revision().get(lane));
        return context.stores()
                .rows(table, rows)
                .read(oldest, Projection.all(table, rows))
                .toList();
    }

    private static void correctOne(WorkerContext context, Random random) {
        List<Row> found = oldestRows(context, random);
        if (!found.isEmpty()) {
            long id = (Long) requireNonNull(Dice.any(found, random).get(0));
            Amendment amendment = new Amendment(id, Dice.oneIn(5, random) ? null : random.nextLong());
            Map<String, Object> key = Map.of(Cargo.KEY, id);
            Correction correction = amendment.amount() == null
                    ? Correction.deletion(key)
                    : Correction.update(key, Map.of(Cargo.AMOUNT, amendment.amount()));
            new Corrector(context.withName(amendment.author()), Tables.ROWS).apply(List.of(correction));
        }
    }
}
