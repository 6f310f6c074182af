package io.fedcat.engines.splits;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a named pin for a query that would outlast the pin that came with its cut.
 *
 * <p>Failing to get or keep the pin does not fail the query. Its data may well stay, and a scan notices if it does not.
 */
final class PinKeeper {
    /** As long as a cut's own pin, so that a long query rides out the same outage of the catalog as a short one. */
    static final Duration TTL = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(PinKeeper.class);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration RELEASE_WAIT = Duration.ofSeconds(2);
    private static final String HOLDER =
            "a query of process " + ProcessHandle.current().pid();
    private static final ScheduledThreadPoolExecutor TIMER = timer();

    private final FedcatClient client;
    private final TakePin take;
    private @Nullable ScheduledFuture<?> nextRequest;
    private @Nullable CompletableFuture<?> lastRequest;
    private boolean held;
    private boolean released;

    private PinKeeper(FedcatClient client, long version, Duration ttl) {
        this.client = client;
        this.take = new TakePin("query-" + UUID.randomUUID(), version, HOLDER, ttl.toMillis());
    }

    static HeldCut newest(FedcatClient client, List<TableName> tables, Duration ttl) {
        PinnedCut cut = await(client.cut(tables));
        PinKeeper keeper = new PinKeeper(client, cut.version(), ttl);
        keeper.requestAfter(cut.pinRemaining().dividedBy(2));
        return new HeldCut(cut.cut(), keeper::release);
    }

    static HeldCut at(FedcatClient client, long version, List<TableName> tables, Duration ttl) {
        PinKeeper keeper = new PinKeeper(client, version, ttl);
        try {
            await(keeper.request()).orThrow();
            return new HeldCut(
                    await(client.cutAtPin(keeper.take.name(), tables)).cut(), keeper::release);
        } catch (RuntimeException e) {
            keeper.release();
            throw e;
        }
    }

    private synchronized void requestAfter(Duration delay) {
        if (!released) {
            nextRequest = TIMER.schedule(this::requestUnlessReleased, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void requestUnlessReleased() {
        if (!released) {
            request();
        }
    }

    private synchronized CompletableFuture<Outcome<Receipt.Pinned>> request() {
        Request<Receipt.Pinned> request = held ? new RenewPin(take.name(), take.ttlMs()) : take;
        CompletableFuture<Outcome<Receipt.Pinned>> outcome = client.submit(request);
        lastRequest = outcome;
        var unused = outcome.whenComplete((ended, failure) -> goOn(ended));
        return outcome;
    }

    /** @param outcome null if the request failed, as under a credential that is about to be replaced */
    private synchronized void goOn(@Nullable Outcome<Receipt.Pinned> outcome) {
        if (outcome instanceof Outcome.Saved) {
            held = true;
            requestAfter(Duration.ofMillis(take.ttlMs() / 4));
        } else if (outcome instanceof Outcome.Refused<Receipt.Pinned> refused) {
            // If the pin exists, a request whose outcome was unknown has taken it. A renewal for too long leaves
            // the pin with the time that it had.
            boolean tooLong = refused.code() == ErrorCode.OVER_BUDGET || refused.code() == ErrorCode.FORBIDDEN;
            held = refused.code() == ErrorCode.PIN_EXISTS || (held && tooLong);
            if (refused.code() == ErrorCode.BELOW_HORIZON) {
                LOG.debug("Version {} can no longer be pinned: {}", take.version(), refused.message());
            } else {
                requestAfter(RETRY);
            }
        } else {
            requestAfter(RETRY);
        }
    }

    /** Waits a little, since a process that exits right after its query would leave the pin to expire. */
    private void release() {
        stop().ifPresent(last -> last.handle((outcome, failure) -> outcome)
                .thenCompose(ignored -> client.submit(new ReleasePin(take.name())))
                .orTimeout(RELEASE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((outcome, failure) -> outcome)
                .join());
    }

    /** Returns the last request, if there may be a pin to release after it. */
    private synchronized Optional<CompletableFuture<?>> stop() {
        boolean first = !released;
        released = true;
        if (nextRequest != null) {
            nextRequest.cancel(false);
        }
        return first ? Optional.ofNullable(lastRequest) : Optional.empty();
    }

    private static ScheduledThreadPoolExecutor timer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, "fedcat-pins");
            thread.setDaemon(true);
            return thread;
        });
        // Nearly every query ends before its first request is due.
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }
}
