package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.PinList;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.monitor.NodeMonitor;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The linearizable reads. Each checks its parameters, waits for the barrier, and only then looks at the catalog. */
final class ReadEndpoints {
    private static final int DEFAULT_PAGE = 100;
    private static final long LONGEST_WAIT_MS = 60_000;

    /** A node that is cut off hears of no change, so a waiting request passes the barrier again this often. */
    private static final long RECHECK_MS = 500;

    private final Context loop;
    private final ReadQueue readQueue;
    private final ReadBarrier barrier;
    private final ReplicatedCatalog machine;
    private final ThisNode node;
    private final NodeMonitor watch;
    private final Drain drain;
    private final QueryPool queries;

    ReadEndpoints(Context loop, ReadQueue readQueue, Services services, Drain drain, QueryPool queries) {
        this.queries = queries;
        this.loop = loop;
        this.readQueue = readQueue;
        this.barrier = services.barrier();
        this.machine = services.machine();
        this.node = services.node();
        this.watch = services.watch();
        this.drain = drain;
    }

    /** Runs {@code reader} on the event loop, with a catalog that includes every commit saved before now. */
    void whenFresh(HttpExchange exchange, Consumer<Catalog> reader) {
        whenFresh(
                exchange.principal(),
                0,
                fresh -> {
                    exchange.authorize(fresh);
                    reader.accept(fresh);
                },
                exchange::fail);
    }

    /** For the cheap reads that a write needs. They share one line, which no principal's cuts can hold up. */
    void whenFresh(Consumer<Catalog> reader, Consumer<Throwable> fail) {
        whenFresh(ReadQueue.NODE, 0, reader, fail);
    }

    /** @param bytes the memory that the read holds while it waits, unless that is counted elsewhere */
    void whenFresh(String principal, long bytes, Consumer<Catalog> reader, Consumer<Throwable> fail) {
        node.requireServing();
        readQueue.enter(principal, bytes, reader, fail);
    }

    /** @throws CatalogException {@code overloaded} */
    void requireRoomForCut(String principal) {
        readQueue.requireRoom(principal);
    }

    /** Answers with the JSON of a query on a fresh catalog. */
    void answer(HttpExchange exchange, Function<Catalog, Object> query) {
        whenFresh(exchange, confirmed -> answerFromLatest(exchange, query));
    }

    /** Likewise, for a request that has passed the barrier already. */
    void answerFromLatest(HttpExchange exchange, Function<Catalog, Object> query) {
        answerOffLoop(exchange, () -> query.apply(latestConfirmed()));
    }

    /**
     * The catalog on which a query runs once its turn has come. A quorum has confirmed it, and it is no older than the one with
     * which the request passed the barrier, so the read stays linearizable. If every waiting query kept its own catalog
     * instead, a queue of them would keep every value that the tables had meanwhile in the heap.
     */
    private Catalog latestConfirmed() {
        return barrier.fresh().catalog();
    }

    /** Runs the query and encodes its result on another thread, so that a long walk or a large reply delays no cut. */
    private void answerOffLoop(HttpExchange exchange, Supplier<Object> query) {
        encodeOffLoop(exchange, query).onSuccess(body -> exchange.send(200, HttpExchange.JSON, body));
    }

    /** Likewise, but only a failure is answered here. The caller sends the body. */
    Future<Buffer> encodeOffLoop(HttpExchange exchange, Supplier<Object> query) {
        ReplyMemory.Reservation memory = exchange.replyMemory();
        return offLoop(exchange, () -> JsonReply.encode(query.get(), memory)).onFailure(exchange::fail);
    }

    private <T> Future<T> offLoop(HttpExchange exchange, Supplier<T> work) {
        // Otherwise a client could fill the node's memory with queued work, by hanging up after each request.
        ChannelFuture closed = exchange.channel().closeFuture();
        String principal = exchange.principal();
        CompletableFuture<T> result = queries.submit(principal, work);
        ChannelFutureListener withdraw = unused -> queries.withdraw(principal, result);
        closed.addListener(withdraw);
        return Future.fromCompletionStage(result, loop).andThen(unused -> closed.removeListener(withdraw));
    }

    void tables(HttpExchange exchange) {
        String namespace = exchange.parameters().get("namespace");
        if (namespace != null) {
            Limits.identifier("a namespace", namespace);
        }
        TableName after = tableAfter(exchange);
        int limit = limit(exchange);
        answer(exchange, catalog -> catalog.tables(namespace, after, limit, exchange.rights()));
    }

    void pins(HttpExchange exchange) {
        answer(exchange, catalog -> {
            PinList all = catalog.pins();
            Rights rights = exchange.rights();
            return rights.has(Privilege.MONITOR, Scope.ALL)
                    ? all
                    : new PinList(
                            all.clockMs(),
                            all.horizon(),
                            all.pins().stream()
                                    .filter(pin -> rights.owns(pin.principal()))
                                    .toList());
        });
    }

    void restores(HttpExchange exchange) {
        TableName after = tableAfter(exchange);
        int limit = limit(exchange);
        answer(exchange, catalog -> catalog.restores(after, limit));
    }

    void clock(HttpExchange exchange) {
        whenFresh(exchange, catalog -> exchange.jsonUnlessStranger(catalog::clock));
    }

    void ready(HttpExchange exchange) {
        drain.refuse();
        clock(exchange);
    }

    void access(HttpExchange exchange) {
        answer(exchange, catalog -> catalog.access().listFor(exchange.rights()));
    }

    void claims(HttpExchange exchange) {
        TableName table = exchange.table();
        answer(exchange, catalog -> catalog.claims(table));
    }

    void retention(HttpExchange exchange) {
        TableName table = exchange.table();
        answer(exchange, catalog -> catalog.retention(table));
    }

    void retentionUpdate(HttpExchange exchange) {
        TableName table = exchange.table();
        Long since = exchange.number("since", 0, Long.MAX_VALUE);
        answer(exchange, catalog -> catalog.retentionSince(table, since == null ? 0 : since));
    }

    void schemas(HttpExchange exchange) {
        TableName table = exchange.table();
        answer(exchange, catalog -> catalog.schemas(table));
    }

    void activity(HttpExchange exchange) {
        TableName table = exchange.table();
        answer(exchange, catalog -> watch.activity(catalog, table));
    }

    void history(HttpExchange exchange) {
        TableName table = exchange.table();
        int limit = limit(exchange);
        Long before = exchange.number("before", 0, Long.MAX_VALUE);
        Long after = exchange.number("after", 0, Long.MAX_VALUE);
        Long waitMs = exchange.number("wait_ms", 0, LONGEST_WAIT_MS);
        if (after == null ? waitMs != null : before != null) {
            throw ErrorCode.MALFORMED.exception(
                    "expected either before, or after with an optional wait_ms; found a mix");
        }
        if (after == null) {
            answer(exchange, catalog -> catalog.history(table, before, limit));
        } else {
            awaitChanges(
                    exchange,
                    table,
                    after,
                    limit,
                    System.nanoTime() + MILLISECONDS.toNanos(waitMs == null ? 0 : waitMs));
        }
    }

    private void awaitChanges(HttpExchange exchange, TableName table, long after, int limit, long deadlineNanos) {
        whenFresh(exchange, confirmed -> {
            Table seen = confirmed.find(table);
            offLoop(exchange, () -> latestConfirmed().changesAfter(table, after, limit))
                    .onFailure(exchange::fail)
                    .onSuccess(changes -> {
                        long leftMs = NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
                        if (changes.entries().size() > 1) {
                            answerOffLoop(exchange, () -> changes);
                        } else if (!changes.entries().isEmpty() || leftMs <= 0 || exchange.isAbandoned()) {
                            exchange.json(changes);
                        } else {
                            nextChange(table, seen, Math.min(leftMs, RECHECK_MS))
                                    .onComplete(unused -> exchange.handleWith(same -> {
                                        drain.refuse();
                                        awaitChanges(same, table, changes.through(), limit, deadlineNanos);
                                    }));
                        }
                    });
        });
    }

    /** Completes when the table is no longer {@code seen} on this node, or the time is up. */
    private Future<Void> nextChange(TableName table, @Nullable Table seen, long withinMs) {
        CompletableFuture<Void> change = new CompletableFuture<>();
        Runnable wake = () -> change.complete(null);
        machine.watchers().add(table, wake);
        if (!Objects.equals(machine.catalog().find(table), seen)) {
            wake.run();
        }
        return Future.fromCompletionStage(change.completeOnTimeout(null, withinMs, MILLISECONDS), loop)
                .andThen(unused -> machine.watchers().remove(table, wake));
    }

    private static @Nullable TableName tableAfter(HttpExchange exchange) {
        String after = exchange.parameters().get("after");
        return after == null ? null : TableName.parse(after);
    }

    private static int limit(HttpExchange exchange) {
        Long limit = exchange.number("limit", 1, Limits.PAGE_SIZE);
        return limit == null ? DEFAULT_PAGE : limit.intValue();
    }
}
