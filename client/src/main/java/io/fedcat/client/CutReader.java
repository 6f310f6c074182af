package io.fedcat.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.Query;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.client.transport.Transport;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a client's cuts, and delivers them in the order in which they were asked for, with versions that never go back.
 *
 * <p>A cut never joins a request that is in flight, because that request may have been answered before the cut was asked
 * for. It goes in the next request, with all other waiting cuts, as soon as the {@link RequestPacer} allows. Replies are
 * handled in the order of their requests. Overlapping requests may be served out of order by different nodes, so a reply
 * that is older than a delivered cut is dropped. Its cuts, and all later cuts, are then asked for again.
 *
 * <p>When the nodes say that an overload has lasted, it rests: for a second or two, cuts fail without being sent. After
 * that, the {@link CutThrottle} sheds as many cuts as the nodes cannot serve.
 */
final class CutReader {
    private static final long LATE_MS = 100;
    private static final int SHORT_REST_PART = 4;

    private record Ask(List<TableName> tables, long askedAtNanos, CompletableFuture<PinnedCut> cut) {}

    /**
     * A request that has been sent, and whose reply has not been handled yet.
     *
     * @param bases what the client held of each table when it sent the request
     * @param minVersion the highest version that had been delivered by then
     * @param forgotten the tables that the reply must not bring back into {@link HeldTables}
     */
    private record Request(
            List<Ask> batch,
            Map<TableName, Table> bases,
            long minVersion,
            long sentAtNanos,
            List<TableName> forgotten,
            CompletableFuture<Reply> reply) {}

    private final Tasks loop;
    private final Transport caller;

    private final HeldTables held;
    private final RequestPacer pacer = new RequestPacer();
    private final CutThrottle throttle = new CutThrottle(System.nanoTime());
    private final Deque<Ask> waiting = new ArrayDeque<>(2);
    private final Deque<Request> inFlight = new ArrayDeque<>(2);
    private PlainKeys plainKeys = new PlainKeys();
    private boolean readingClock;
    private boolean pacing;

    /** Callers may ask for more cuts while they are handed one. Those cuts wait until the reply has been handled. */
    private boolean handlingReply;

    /** How many of the first waiting cuts are asked for one by one, to find those that are forbidden or too large. */
    private int suspects;

    private long highestVersion;
    private long restEndsAtNanos = System.nanoTime();
    private boolean servedSinceRest;

    CutReader(Tasks loop, Transport caller, int mostHeld) {
        this.loop = loop;
        this.caller = caller;
        this.held = new HeldTables(mostHeld, Runtime.getRuntime().maxMemory() / 8);
    }

    CompletableFuture<PinnedCut> read(List<TableName> tables) {
        Ask ask = new Ask(tables, System.nanoTime(), new CompletableFuture<>());
        loop.execute(ask.cut, () -> {
            if (ask.askedAtNanos - restEndsAtNanos < 0) {
                ask.cut.completeExceptionally(resting());
            } else if (isThrottled(ask.askedAtNanos)) {
                ask.cut.completeExceptionally(overloaded(CutThrottle.WINDOW_MS));
            } else {
                waiting.add(ask);
                sendNext();
            }
        });
        return ask.cut;
    }

    private boolean isThrottled(long nowNanos) {
        return !inFlight.isEmpty()
                && throttle.sheds(pacer.queuedPartOf(nowNanos - inFlight.getFirst().sentAtNanos), nowNanos);
    }

    /** Makes the next request fetch the table whole. */
    void forget(TableName table) {
        loop.execute(() -> {
            held.remove(table);
            inFlight.forEach(request -> request.forgotten.add(table));
        });
    }

    private void sendNext() {
        if (handlingReply || readingClock || waiting.isEmpty()) {
            return;
        }
        long now = System.nanoTime();
        long delayNanos = inFlight.isEmpty()
                ? 0
                : pacer.delayNanos(
                        inFlight.size(), now - inFlight.getFirst().sentAtNanos, now - inFlight.getLast().sentAtNanos);
        if (delayNanos == 0) {
            send(now);
        } else if (delayNanos != RequestPacer.UNTIL_A_REPLY && !pacing) {
            pacing = true;
            var unused = loop.after(delayNanos, NANOSECONDS, () -> {
                pacing = false;
                sendNext();
            });
        }
    }

    /**
     * A request usually gets the time that its first cut has left. After an outage that is next to none, and each request
     * would be given up just before its reply, for ever. So a late request gets the whole time, and its cuts fail on their own.
     */
    private void send(long nowNanos) {
        List<Ask> batch = new ArrayList<>(2);
        Map<TableName, Table> bases = new LinkedHashMap<>(4);
        while (!waiting.isEmpty() && bases.size() + waiting.element().tables.size() <= Limits.TABLES_PER_CUT) {
            Ask ask = waiting.remove();
            batch.add(ask);
            ask.tables.forEach(name -> bases.computeIfAbsent(name, held::get));
            if (suspects > 0) {
                suspects--;
                break;
            }
        }
        List<Wanted> wanted = new ArrayList<>(bases.size());
        bases.forEach((name, base) -> wanted.add(new Wanted(name, base.changedAt())));
        long firstAskedAt = batch.get(0).askedAtNanos;
        boolean late = nowNanos - firstAskedAt >= MILLISECONDS.toNanos(LATE_MS);
        CompletableFuture<Reply> reply = caller.call(Call.cut(wanted), late ? nowNanos : firstAskedAt);
        Request request = new Request(batch, bases, highestVersion, nowNanos, new ArrayList<>(0), reply);
        inFlight.add(request);
        if (late) {
            failOverdueWhileInFlight(request);
        }
        reply.whenComplete((answer, failure) -> {
            if (reply.isCancelled()) {
                return;
            }
            if (failure != null) {
                pacer.failed(System.nanoTime() - nowNanos);
            } else if (answer.status() == 200) {
                long servedAtNanos = System.nanoTime();
                pacer.served(servedAtNanos - nowNanos);
                throttle.served(pacer.queuedPartOf(servedAtNanos - nowNanos), servedAtNanos);
            }
            handleReplies();
        });
    }

    private void failOverdueWhileInFlight(Request request) {
        if (inFlight.stream().anyMatch(other -> other.reply == request.reply)) {
            CatalogException late = caller.whyUnanswered(request.reply);
            request.batch.stream()
                    .takeWhile(ask -> !caller.hasTimeLeft(ask.askedAtNanos))
                    .forEach(ask -> ask.cut.completeExceptionally(late));
            failOverdueWaiting(late);
            var unused = loop.after(LATE_MS, () -> failOverdueWhileInFlight(request));
        }
    }

    private void handleReplies() {
        if (handlingReply) {
            return;
        }
        handlingReply = true;
        try {
            while (!inFlight.isEmpty() && inFlight.getFirst().reply.isDone()) {
                Request oldest = inFlight.removeFirst();
                oldest.reply.whenComplete((reply, failure) -> handle(oldest, reply, failure));
            }
        } finally {
            handlingReply = false;
        }
        sendNext();
    }

    private void handle(Request request, Reply reply, @Nullable Throwable failure) {
        List<Ask> batch = request.batch;
        if (failure != null || reply.status() != 200) {
            recallLaterRequests();
        }
        try {
            if (failure == null && mayConcernOnlySome(reply) && batch.size() > 1) {
                suspects = batch.size();
                askAgain(batch);
            } else if (failure == null) {
                deliver(request, reply);
            } else if (Problem.of(failure).code() == ErrorCode.RESTORED) {
                throw new CatalogException(Problem.of(failure));
            } else if (Problem.of(failure).retryAfterMs() >= Problem.LASTING_MS) {
                rest(batch, Problem.of(failure).retryAfterMs());
            } else {
                failOverdue(batch, failure);
            }
        } catch (CatalogException e) {
            if (e.code() == ErrorCode.RESTORED && batch.stream().anyMatch(ask -> !ask.cut.isDone())) {
                // The callers are told once. Their next cuts begin afresh.
                held.clear();
                plainKeys = new PlainKeys();
            }
            batch.forEach(ask -> ask.cut.completeExceptionally(e));
        }
    }

    private static boolean mayConcernOnlySome(Reply refusal) {
        return refusal.status() == ErrorCode.FORBIDDEN.httpStatus()
                || refusal.status() == ErrorCode.TOO_LARGE.httpStatus();
    }

    /** Gives up the requests in flight and puts their cuts back in the queue, so that no cut overtakes an earlier cut. */
    private void recallLaterRequests() {
        while (!inFlight.isEmpty()) {
            Request newest = inFlight.removeLast();
            newest.reply.cancel(false);
            askAgain(newest.batch);
        }
    }

    private void askAgain(List<Ask> batch) {
        for (int i = batch.size() - 1; i >= 0; i--) {
            waiting.addFirst(batch.get(i));
        }
    }

    private void deliver(Request request, Reply reply) {
        ByteReader in = new ByteReader(reply.bodyIfOk());
        long version = in.number();
        long pinnedForMs = in.number();
        if (version < request.minVersion) {
            throw ErrorCode.UNAVAILABLE.exception(
                    "expected version %d or later, which this client has seen; found %d. Has the cluster been replaced?",
                    request.minVersion, version);
        }
        if (version < highestVersion) {
            recallLaterRequests();
            askAgain(request.batch);
            return;
        }
        highestVersion = version;
        servedSinceRest = true;
        Map<TableName, Table> found = new HashMap<>(4);
        request.bases.forEach((name, base) -> {
            Table table = held.receive(in, base);
            if (table != null) {
                found.put(name, plainKeys.marked(table.afterRestore(caller.restoredAt())));
            }
        });
        request.forgotten.forEach(held::remove);
        for (Table table : found.values()) {
            if (!plainKeys.canTell(table)) {
                recallLaterRequests();
                askAgain(request.batch);
                readClock();
                return;
            }
        }
        for (Ask ask : request.batch) {
            complete(ask, version, pinnedForMs, found);
        }
    }

    private void readClock() {
        readingClock = true;
        var unused = caller.get(new Query("/v1/clock"), Clock.class)
                .whenComplete((clock, failure) -> loop.execute(() -> {
                    readingClock = false;
                    if (failure == null) {
                        plainKeys.learn(clock);
                    } else {
                        failOverdueWaiting(failure);
                    }
                    sendNext();
                }));
    }

    private static void complete(Ask ask, long version, long pinnedForMs, Map<TableName, Table> found) {
        Table[] tables = new Table[ask.tables.size()];
        for (int i = 0; i < tables.length; i++) {
            tables[i] = found.get(ask.tables.get(i));
            if (tables[i] == null) {
                ask.cut.completeExceptionally(ErrorCode.UNKNOWN_TABLE.exception(
                        "expected a table of version %d; found '%s'", version, ask.tables.get(i)));
                return;
            }
        }
        ask.cut.complete(new PinnedCut(new Cut(version, pinnedForMs, List.of(tables)), ask.askedAtNanos));
    }

    /**
     * For up to twice the hint, by chance, so that clients do not come back together. A client that was being served first
     * tries a short rest, since a full queue sheds more of those than it must, and the node would then be idle.
     */
    private void rest(List<Ask> batch, long hintMs) {
        long leastMs = servedSinceRest ? hintMs / SHORT_REST_PART : hintMs;
        servedSinceRest = false;
        restEndsAtNanos = System.nanoTime()
                + MILLISECONDS.toNanos(ThreadLocalRandom.current().nextLong(leastMs, 2 * leastMs));
        throttle.start(restEndsAtNanos);
        CatalogException refusal = resting();
        batch.forEach(ask -> ask.cut.completeExceptionally(refusal));
        while (!waiting.isEmpty()) {
            waiting.remove().cut.completeExceptionally(refusal);
        }
    }

    private CatalogException resting() {
        return overloaded(Math.max(0, NANOSECONDS.toMillis(restEndsAtNanos - System.nanoTime())) + 1);
    }

    private static CatalogException overloaded(long retryAfterMs) {
        return new CatalogException(
                new Problem(ErrorCode.OVERLOADED, "the catalog is offered more than it can serve", retryAfterMs));
    }

    /** The request ran out of its first cut's time. Cuts with time left keep their place in the line. */
    private void failOverdue(List<Ask> batch, Throwable failure) {
        for (int i = batch.size() - 1; i >= 0; i--) {
            Ask ask = batch.get(i);
            if (i > 0 && caller.hasTimeLeft(ask.askedAtNanos)) {
                waiting.addFirst(ask);
            } else {
                ask.cut.completeExceptionally(failure);
            }
        }
        failOverdueWaiting(failure);
    }

    private void failOverdueWaiting(Throwable failure) {
        // A loop, because a long line of overdue cuts would otherwise fail by recursion through sendNext.
        while (!waiting.isEmpty() && !caller.hasTimeLeft(waiting.element().askedAtNanos)) {
            waiting.remove().cut.completeExceptionally(failure);
        }
    }
}
