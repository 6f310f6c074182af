package io.fedcat.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.Caller;
import io.fedcat.client.transport.Loop;
import io.fedcat.client.transport.Reply;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Fetches cuts, one request at a time. Cuts asked for meanwhile go together in the next request, never in the one under
 * way, which may have been answered before they were asked. Linearizable reads that do not overlap cannot go back in
 * version, so this also keeps the client's cuts in order whichever nodes serve them.
 *
 * <p>When the nodes say that an overload has lasted, it rests: for a second or two, cuts fail without being sent.
 */
final class CutReader {
    private static final long LATE_MS = 100;
    private static final int SHORT_REST_PART = 4;

    private record Ask(List<TableName> tables, long askedAtNanos, CompletableFuture<PinnedCut> cut) {}

    private final Loop loop;
    private final Caller caller;

    private final HeldTables held;
    private final Set<TableName> toForget = new HashSet<>();
    private final Deque<Ask> waiting = new ArrayDeque<>(2);
    private boolean underWay;

    /** How many of the first waiting cuts are asked for one by one, to find those that the grants do not allow. */
    private int suspects;

    private long highestVersion;
    private long restEndsAtNanos = System.nanoTime();
    private boolean servedSinceRest;

    CutReader(Loop loop, Caller caller, int mostHeld) {
        this.loop = loop;
        this.caller = caller;
        this.held = new HeldTables(mostHeld);
    }

    CompletableFuture<PinnedCut> read(List<TableName> tables) {
        Ask ask = new Ask(tables, System.nanoTime(), new CompletableFuture<>());
        loop.execute(ask.cut, () -> {
            if (ask.askedAtNanos - restEndsAtNanos < 0) {
                ask.cut.completeExceptionally(resting());
            } else {
                waiting.add(ask);
                sendNext();
            }
        });
        return ask.cut;
    }

    /** It takes effect with the next request, since the one under way would bring the table back. */
    void forget(TableName table) {
        loop.execute(() -> {
            if (underWay) {
                toForget.add(table);
            } else {
                held.remove(table);
            }
        });
    }

    private void sendNext() {
        if (underWay || waiting.isEmpty()) {
            return;
        }
        underWay = true;
        List<Ask> batch = new ArrayList<>(2);
        Map<TableName, Table> tables = new LinkedHashMap<>(4);
        while (!waiting.isEmpty() && tables.size() + waiting.element().tables.size() <= Limits.TABLES_PER_CUT) {
            Ask ask = waiting.remove();
            batch.add(ask);
            ask.tables.forEach(name -> tables.computeIfAbsent(name, held::get));
            if (suspects > 0) {
                suspects--;
                break;
            }
        }
        List<Wanted> wanted = new ArrayList<>(tables.size());
        tables.forEach((name, base) -> wanted.add(new Wanted(name, base.changedAt())));
        send(Call.cut(wanted), batch).whenComplete((reply, failure) -> {
            try {
                if (failure == null && reply.status() == ErrorCode.FORBIDDEN.httpStatus() && batch.size() > 1) {
                    suspects = batch.size();
                    new ArrayDeque<>(batch).descendingIterator().forEachRemaining(waiting::addFirst);
                } else if (failure == null) {
                    deliver(batch, tables, reply);
                } else if (Problem.of(failure).retryAfterMs() >= Problem.LASTING_MS) {
                    rest(batch, Problem.of(failure).retryAfterMs());
                } else {
                    failOverdue(batch, failure);
                }
            } catch (CatalogException e) {
                if (e.code() == ErrorCode.RESTORED) {
                    // The callers are told once. Their next cuts begin afresh.
                    held.clear();
                }
                batch.forEach(ask -> ask.cut.completeExceptionally(e));
            } finally {
                toForget.forEach(held::remove);
                toForget.clear();
                underWay = false;
                sendNext();
            }
        });
    }

    /**
     * A request usually gets the time that its first cut has left. After an outage that is next to none, and each request
     * would be given up just before its reply, for ever. So a late one gets the whole time, and its cuts fail on their own.
     */
    private CompletableFuture<Reply> send(Call call, List<Ask> batch) {
        long firstAskedAt = batch.get(0).askedAtNanos;
        if (System.nanoTime() - firstAskedAt < MILLISECONDS.toNanos(LATE_MS)) {
            return caller.call(call, firstAskedAt);
        }
        CompletableFuture<Reply> reply = caller.call(call);
        failOverdueUntil(reply, batch);
        return reply;
    }

    private void failOverdueUntil(CompletableFuture<Reply> reply, List<Ask> batch) {
        if (!reply.isDone()) {
            CatalogException late = ErrorCode.UNAVAILABLE.exception("the catalog did not answer in time");
            batch.stream()
                    .takeWhile(ask -> !caller.hasTimeLeft(ask.askedAtNanos))
                    .forEach(ask -> ask.cut.completeExceptionally(late));
            failOverdueWaiting(late);
            var unused = loop.after(LATE_MS, () -> failOverdueUntil(reply, batch));
        }
    }

    private void deliver(List<Ask> batch, Map<TableName, Table> bases, Reply reply) {
        ByteReader in = new ByteReader(reply.bodyIfOk());
        long version = in.number();
        long pinnedForMs = in.number();
        if (version < highestVersion) {
            throw ErrorCode.UNAVAILABLE.exception(
                    "expected version %d or later, which this client has seen; found %d. Has the cluster been replaced?",
                    highestVersion, version);
        }
        highestVersion = version;
        servedSinceRest = true;
        Map<TableName, Table> found = new HashMap<>(4);
        bases.forEach((name, base) -> {
            Table table = held.receive(in, base);
            if (table != null) {
                found.put(name, table);
            }
        });
        for (Ask ask : batch) {
            complete(ask, version, pinnedForMs, found);
        }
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
        CatalogException refusal = resting();
        batch.forEach(ask -> ask.cut.completeExceptionally(refusal));
        while (!waiting.isEmpty()) {
            waiting.remove().cut.completeExceptionally(refusal);
        }
    }

    private CatalogException resting() {
        long leftMs = Math.max(0, NANOSECONDS.toMillis(restEndsAtNanos - System.nanoTime())) + 1;
        return new CatalogException(
                new Problem(ErrorCode.OVERLOADED, "the catalog is offered more than it can serve", leftMs));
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
