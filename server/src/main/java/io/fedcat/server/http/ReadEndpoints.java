package io.fedcat.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClockReading;
import io.fedcat.model.report.History;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.query.Query;
import io.fedcat.server.query.QueryPool;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.read.Read;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.security.Requester;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The linearizable reads. Each checks its parameters, waits for the barrier, and only then looks at the catalog. */
final class ReadEndpoints {
    /** See {@link HttpExchange#parserLevel}. */
    private static final Set<Query.Kind> HARMLESS_TO_OTHER_TOOLS = Set.of(
            Query.Kind.CLAIMS,
            Query.Kind.ROW_COUNTS,
            Query.Kind.RESTORES,
            Query.Kind.HEALTH,
            Query.Kind.TROUBLED_TABLES,
            Query.Kind.ACTIVITY);

    /** A node that is cut off hears of no change, so a waiting request passes the barrier again this often. */
    private static final long RECHECK_MS = 500;

    /** A read replica tries this long to get a read's tables into its cache, round after round. */
    private static final long LOAD_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);

    private final Context loop;
    private final ReadQueue readQueue;
    private final ReplicatedCatalog machine;
    private final ThisNode node;
    private final QueryRunner runner;
    private final Drain drain;
    private final QueryPool queries;

    ReadEndpoints(Context loop, ReadQueue readQueue, Services services, Drain drain, QueryPool queries) {
        this.queries = queries;
        this.loop = loop;
        this.readQueue = readQueue;
        this.machine = services.machine();
        this.node = services.node();
        this.runner = services.queries();
        this.drain = drain;
    }

    /** Runs {@code reader} on the event loop, with a catalog that includes every commit saved before now. */
    void whenFresh(HttpExchange exchange, Consumer<CatalogView> reader) {
        whenFresh(exchange, List.of(), reader);
    }

    /** Likewise, with a catalog that covers these tables. */
    void whenFresh(HttpExchange exchange, List<TableName> tables, Consumer<CatalogView> reader) {
        whenFresh(
                exchange.principal(),
                exchange.requester(),
                0,
                tables,
                Read.of(
                        fresh -> {
                            exchange.authorize(fresh);
                            reader.accept(fresh);
                        },
                        exchange::fail));
    }

    /** For the cheap reads that a write needs. They share one line, which no principal's cuts can hold up. */
    void whenFresh(Consumer<CatalogView> reader, Consumer<Throwable> fail) {
        beforeWrite(Read.of(reader, fail));
    }

    void beforeWrite(Read write) {
        node.requireServing();
        readQueue.enterWrite(write);
    }

    /** @param bytes the memory that the read holds while it waits, unless that is counted elsewhere */
    void whenFresh(String principal, long bytes, Consumer<CatalogView> reader, Consumer<Throwable> fail) {
        node.requireServing();
        readQueue.enter(principal, bytes, reader, fail);
    }

    /**
     * Likewise, with a catalog that covers these tables. On a read replica, the read's round brings those that are missing.
     *
     * @param read it must check the grants before it looks at a table, since nothing is loaded for a forbidden read
     */
    void whenFresh(String principal, Requester requester, long bytes, List<TableName> tables, Read read) {
        whenCovered(principal, requester, bytes, tables, System.nanoTime() + LOAD_TIMEOUT_NANOS, read);
    }

    private void whenCovered(
            String principal, Requester requester, long bytes, List<TableName> tables, long deadlineNanos, Read read) {
        // Before the ticket, so that the ticket's round asks for them.
        CatalogView applied = machine.view();
        if (!coversAll(applied, tables) && mayReadAll(requester, applied, tables)) {
            node.prefetch(
                    principal,
                    tables.stream().filter(name -> !applied.covers(name)).toList());
        }
        node.requireServing();
        readQueue.enter(principal, bytes, new Read() {
            /** Only the first step needs the tables. */
            private boolean begun;

            @Override
            public boolean step(CatalogView fresh) {
                begun = begun || coversAll(fresh, tables) || !mayReadAll(requester, fresh, tables);
                if (begun) {
                    return read.step(fresh);
                }
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw ErrorCode.UNAVAILABLE.exception("this read replica could not load the tables in time");
                }
                whenCovered(principal, requester, bytes, tables, deadlineNanos, read);
                return true;
            }

            @Override
            public List<TableName> tables() {
                return tables;
            }

            @Override
            public void fail(Throwable failure) {
                read.fail(failure);
            }
        });
    }

    private static boolean mayReadAll(Requester requester, CatalogView catalog, List<TableName> tables) {
        try {
            Rights rights = requester.rightsIn(catalog);
            return tables.stream().allMatch(table -> rights.has(Privilege.READ, table));
        } catch (CatalogException unauthenticated) {
            return false;
        }
    }

    private static boolean coversAll(CatalogView catalog, List<TableName> tables) {
        for (int i = 0; i < tables.size(); i++) {
            if (!catalog.covers(tables.get(i))) {
                return false;
            }
        }
        return true;
    }

    /** @throws CatalogException {@code overloaded} */
    void requireRoomForCut(String principal) {
        readQueue.requireRoom(principal);
    }

    /** Answers with the JSON of a query on a fresh catalog. */
    void answer(HttpExchange exchange, Query query) {
        whenFresh(exchange, confirmed -> answerFromLatest(exchange, query));
    }

    /** Likewise, for a request that has passed the barrier already. */
    void answerFromLatest(HttpExchange exchange, Query query) {
        ReplyMemory.Reservation memory = exchange.replyMemory();
        offLoop(
                exchange,
                () -> JsonReply.collect(
                        runner.run(
                                query.askedBy(
                                        HARMLESS_TO_OTHER_TOOLS.contains(query.kind())
                                                ? exchange.parserLevel()
                                                : exchange.clientLevel()),
                                exchange.rights(),
                                exchange.requester().authorization()),
                        memory),
                body -> exchange.send(200, HttpExchange.JSON, body));
    }

    /** Runs the query and encodes its result on another thread, so that a long walk or a large reply delays no cut. */
    private void answerOffLoop(HttpExchange exchange, Supplier<Object> query) {
        ReplyMemory.Reservation memory = exchange.replyMemory();
        offLoop(
                exchange,
                () -> JsonReply.encode(query.get(), memory),
                body -> exchange.send(200, HttpExchange.JSON, body));
    }

    private <T> void offLoop(HttpExchange exchange, Supplier<T> work, Consumer<T> then) {
        offLoop(exchange, work, () -> {}, then);
    }

    /**
     * Does the work on another thread, and passes its result on, on the event loop. A failure is answered here.
     *
     * <p>No future holds the result. A future that has waited in the queue is in the old generation, so it would keep a large
     * reply alive until the next full marking, and a flood of queries would fill the heap.
     *
     * @param release frees the budget for what the work keeps alive. It runs once the work has ended or been withdrawn
     */
    <T> void offLoop(HttpExchange exchange, Supplier<T> work, Runnable release, Consumer<T> then) {
        // Otherwise a client could fill the node's memory with queued work, by hanging up after each request.
        ChannelFuture closed = exchange.channel().closeFuture();
        String principal = exchange.principal();
        AtomicReference<T> result = new AtomicReference<>();
        CompletableFuture<Boolean> done = queries.submit(principal, () -> result.compareAndSet(null, work.get()));
        ChannelFutureListener withdraw = unused -> queries.withdraw(principal, done);
        closed.addListener(withdraw);
        Future.fromCompletionStage(done, loop)
                .andThen(unused -> closed.removeListener(withdraw))
                .andThen(unused -> release.run())
                .onSuccess(unused -> then.accept(result.getAndSet(null)))
                .onFailure(exchange::fail);
    }

    void clock(HttpExchange exchange) {
        boolean withScopes = "true".equals(exchange.parameters().get("scopes"));
        whenFresh(
                exchange,
                catalog -> exchange.json(ClockReading.of(
                        catalog.clock(),
                        exchange.principal(),
                        withScopes ? exchange.rights().readable(ClockReading.MOST_SCOPES) : List.of())));
    }

    void ready(HttpExchange exchange) {
        drain.refuse();
        whenFresh(exchange, catalog -> exchange.jsonUnlessStranger(catalog::clock));
    }

    void access(HttpExchange exchange) {
        whenFresh(exchange, confirmed -> {
            Access access = confirmed.access();
            answerOffLoop(exchange, () -> access.listFor(exchange.rights()).readableBy(exchange.parserLevel()));
        });
    }

    void query(Route route, HttpExchange exchange) {
        Query query = QueryRoutes.queryOf(route, exchange);
        if (query.kind() == Query.Kind.CHANGES) {
            long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(QueryRoutes.waitMs(exchange));
            awaitChanges(exchange, exchange.table(), query.version(), query.limit(), deadlineNanos);
        } else {
            answer(exchange, query);
        }
    }

    private void awaitChanges(HttpExchange exchange, TableName table, long after, int limit, long deadlineNanos) {
        whenFresh(exchange, List.of(table), confirmed -> {
            Table seen = confirmed.find(table);
            Query query = Query.changes(table, after, limit);
            if (seen != null && (after < seen.changedAt() || after > confirmed.version())) {
                answerFromLatest(exchange, query);
                return;
            }
            confirmed.requireNotLost(after);
            Consumer<History> answerOrWait = changes -> {
                long leftMs = NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
                if (changes.entries().size() > 1) {
                    // Asking again keeps no entries in memory while the query waits for a thread.
                    answerFromLatest(exchange, query);
                } else if (!changes.entries().isEmpty() || leftMs <= 0 || exchange.isAbandoned()) {
                    exchange.json(changes);
                } else {
                    nextChange(table, seen, Math.min(leftMs, RECHECK_MS))
                            .onComplete(unused -> exchange.handleWith(same -> {
                                drain.refuse();
                                awaitChanges(same, table, changes.through(), limit, deadlineNanos);
                            }));
                }
            };
            // Only history can say whether a name without a table has had one since.
            if (seen == null) {
                ReplyMemory.Reservation memory = exchange.replyMemory();
                offLoop(exchange, () -> readChanges(exchange, query, memory), answerOrWait);
            } else {
                answerOrWait.accept(new History(confirmed.version(), List.of()));
            }
        });
    }

    private History readChanges(HttpExchange exchange, Query query, ReplyMemory.Reservation memory) {
        Buffer json = JsonReply.collect(
                runner.run(
                        query.askedBy(exchange.clientLevel()),
                        exchange.rights(),
                        exchange.requester().authorization()),
                memory);
        return Json.readReply(json.getBytes(), History.class);
    }

    /** Completes when the table is no longer {@code seen} on this node, or the time is up. */
    private Future<Void> nextChange(TableName table, @Nullable Table seen, long withinMs) {
        CompletableFuture<Void> change = new CompletableFuture<>();
        Runnable wake = () -> change.complete(null);
        machine.watchers().add(table, wake);
        CatalogView applied = machine.view();
        if (!applied.covers(table) || !Objects.equals(applied.find(table), seen)) {
            wake.run();
        }
        return Future.fromCompletionStage(change.completeOnTimeout(null, withinMs, MILLISECONDS), loop)
                .andThen(unused -> machine.watchers().remove(table, wake));
    }
}
