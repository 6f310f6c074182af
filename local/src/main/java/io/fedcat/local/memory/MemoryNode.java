package io.fedcat.local.memory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.access.Rights;
import io.fedcat.client.transport.InProcessNode;
import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClockReading;
import io.fedcat.model.report.History;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamReply.Hints;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.server.http.QueryRoutes;
import io.fedcat.server.monitor.TableMonitor;
import io.fedcat.server.query.LocalQueries;
import io.fedcat.server.query.Query;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.write.EncodedOutcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers the client from a {@link MemoryCatalog}, with a node's own queries and encodings. It has no voters and no security. */
public final class MemoryNode implements InProcessNode, AutoCloseable {
    private final MemoryCatalog catalog;
    private final TableMonitor monitor = TableMonitor.idle();
    private final QueryRunner queries;
    private final URI url;
    private volatile boolean closed;

    public MemoryNode(MemoryCatalog catalog) {
        this.catalog = catalog;
        this.queries = new LocalQueries("memory-" + UUID.randomUUID(), List::of, catalog::current, monitor);
        this.url = InProcessTransport.listen(this);
    }

    /** It means nothing to another process. */
    public URI url() {
        return url;
    }

    public MemoryCatalog catalog() {
        return catalog;
    }

    @Override
    public CatalogTag tag() {
        return catalog.current().tag();
    }

    @Override
    public Tasks newTasks() {
        return new ClientThread();
    }

    @Override
    public CompletableFuture<Reply> cut(byte[] wanted) {
        return answer(() -> {
            Catalog now = catalog.current();
            ByteWriter out =
                    new ByteWriter().number(now.version()).number(now.clock().retentionMs());
            for (Wanted each : Wanted.decode(wanted)) {
                now.requireNotLost(each.held());
                Table table = now.find(each.table());
                if (table == null || table.changedAt() == each.held()) {
                    Table blank = TableDelta.blank(each.table());
                    out.raw((table == null ? CutPart.ABSENT : CutPart.UNCHANGED).encode(blank, blank));
                } else {
                    Lineage.of(table).forHolderOf(each.held()).write(out);
                }
            }
            return ok(out.toArray());
        });
    }

    @Override
    public CompletableFuture<Reply> submit(byte[] submission) {
        return answer(() -> {
            EncodedOutcome outcome = catalog.submit(Submission.decode(submission));
            return completedFuture(
                    new Reply(outcome.httpStatus(), new Hints(outcome.clockMs(), "", ""), outcome.json()));
        });
    }

    @Override
    public CompletableFuture<Reply> http(String method, String uri, byte[] body) {
        return answer(() -> {
            ParsedUri request = ParsedUri.of(method, uri);
            return switch (request.route()) {
                case CLOCK -> ok(Json.write(ClockReading.of(catalog.current().clock(), Identity.ANYONE.principal())));
                case ACCESS -> ok(Json.write(catalog.current().access().listFor(Rights.OF_ANYONE)));
                case REPORTS -> {
                    monitor.health().accept(catalog.current(), Identity.ANYONE, Json.read(body, PoolReport.class));
                    yield ok(Json.write(Map.of()));
                }
                case BACKUP -> ok(run(Query.of(Query.Kind.BACKUP)));
                case CUT ->
                    ok(run(Query.cutAtPin(
                            requireNonNull(request.parameters().get("pin")),
                            request.parameters().getAll("table").stream()
                                    .map(TableName::parse)
                                    .toList())));
                default ->
                    runOrWait(
                            QueryRoutes.queryOf(request.route(), request),
                            System.nanoTime() + MILLISECONDS.toNanos(QueryRoutes.waitMs(request)));
            };
        });
    }

    /** From now on every call fails at once, as {@code unavailable}. */
    @Override
    public void close() {
        closed = true;
        InProcessTransport.stopListening(url);
    }

    private CompletableFuture<Reply> runOrWait(Query query, long deadlineNanos) {
        if (query.kind() != Query.Kind.CHANGES) {
            return ok(run(query));
        }
        CompletableFuture<Void> next = catalog.nextRequest();
        byte[] json = run(query);
        History changes = Json.readReply(json, History.class);
        long leftNanos = deadlineNanos - System.nanoTime();
        if (leftNanos <= 0 || !changes.entries().isEmpty()) {
            return ok(json);
        }
        Query later = Query.changes(query.tables().get(0), changes.through(), query.limit());
        return next.completeOnTimeout(null, leftNanos, NANOSECONDS)
                .thenCompose(unused -> answer(() -> runOrWait(later, deadlineNanos)));
    }

    private byte[] run(Query query) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            queries.run(query.askedBy(FormatLevel.NEWEST), Rights.OF_ANYONE, "").writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    private CompletableFuture<Reply> ok(byte[] body) {
        return completedFuture(new Reply(200, Hints.NONE, body, tag()));
    }

    private CompletableFuture<Reply> answer(Supplier<CompletableFuture<Reply>> work) {
        if (closed) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("the catalog at %s has ended", url));
        }
        try {
            return work.get();
        } catch (CatalogException e) {
            return completedFuture(new Reply(e.code().httpStatus(), Hints.NONE, Json.write(e.problem()), tag()));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
