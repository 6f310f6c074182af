package io.fedcat.demo.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.client.FedcatClient;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.model.ProcessDefaults;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.Trimming;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A worker process of the demo: {@code WorkerMain CATALOG NAME ROLE}. It runs the same workers as the {@code fedcat}
 * commands, at a pace to suit a minute instead of a day. It writes a {@link Message} for each step of a hand-off, and
 * takes any line of input as leave to commit.
 */
public final class WorkerMain {
    private static final Set<Step> TOLD = Set.of(Step.COPIED, Step.SAVED, Step.REFUSED);
    private static final Duration SHORT_CLAIM = Duration.ofSeconds(3);
    private static final Duration LONG_CLAIM = Duration.ofSeconds(30);
    private static final Duration HOUSEKEEPING = Duration.ofSeconds(5);
    private static final long FILE_BYTES = 1 << 20;

    private static final Route INTO_ROWS = Route.of(Shipments.LOG, Shipments.ROWS)
            .leaving(Duration.ofSeconds(3))
            .every(Duration.ofSeconds(2))
            .lanesPerHandOff(32);
    private static final Route OUT_OF_ROWS = Route.of(Shipments.ROWS, Shipments.FILES)
            .leaving(Duration.ofSeconds(6))
            .every(Duration.ofSeconds(3))
            .lanesPerHandOff(4);
    /** It leaves nothing behind, so it finds work at once. */
    private static final Route STRAIGHT_TO_FILES =
            Route.of(Shipments.LOG, Shipments.FILES).every(Duration.ZERO);

    private WorkerMain() {}

    public static void main(String[] arguments) {
        ProcessDefaults.pin();
        WorkerContext context =
                WorkerContext.of(FedcatClient.connect(arguments[0]), new Stores(), Shipments.TABLE, arguments[1]);
        WorkerContext telling = context.withListener(Listener.logging().andThen(WorkerMain::tell));
        switch (Role.valueOf(arguments[2])) {
            case KEEPER -> {
                new Publisher(context, Shipments.LOG, Duration.ofMillis(200)).start();
                new Folder(context, Shipments.FILES, HOUSEKEEPING, FILE_BYTES).start();
                Trimming.permit(context, Shipments.LOG, holders -> true);
                new Collector(context, HOUSEKEEPING).start();
            }
            case LOG_TO_ROWS -> new Mover(telling, INTO_ROWS).start();
            case ROWS_TO_FILES -> new Mover(telling, OUT_OF_ROWS).start();
            case ONE_HAND_OFF ->
                handOffWhenTold(
                        1,
                        telling.withClaimTtl(SHORT_CLAIM),
                        STRAIGHT_TO_FILES.lanesPerHandOff(INTO_ROWS.lanesPerHandOff()));
            case MANY_HAND_OFFS ->
                handOffWhenTold(Role.CROWD, telling.withClaimTtl(LONG_CLAIM), STRAIGHT_TO_FILES.lanesPerHandOff(1));
        }
    }

    private static void tell(Event event) {
        if (TOLD.contains(event.step())) {
            System.out.println(new String(Json.write(Message.of(event)), UTF_8));
        }
    }

    private static void handOffWhenTold(int movers, WorkerContext context, Route route) {
        CompletableFuture<Integer> leave = CompletableFuture.supplyAsync(WorkerMain::readInput);
        ExecutorService threads = Executors.newFixedThreadPool(movers);
        CompletableFuture.allOf(Stream.generate(
                                () -> CompletableFuture.runAsync(() -> handOffOnce(context, route, leave), threads))
                        .limit(movers)
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        System.exit(0);
    }

    private static void handOffOnce(WorkerContext context, Route route, CompletableFuture<?> leave) {
        AtomicBoolean copied = new AtomicBoolean();
        Listener waitBeforeCommit = event -> {
            if (event.step() == Step.COPIED) {
                copied.set(true);
                leave.join();
            }
        };
        Mover mover = new Mover(context.withListener(context.listener().andThen(waitBeforeCommit)), route);
        while (!copied.get()) {
            try {
                mover.round();
            } catch (CatalogException e) {
                context.reportFailure(e);
            }
            LockSupport.parkNanos(mover.pause().toNanos());
        }
    }

    private static int readInput() {
        try {
            return System.in.read();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
