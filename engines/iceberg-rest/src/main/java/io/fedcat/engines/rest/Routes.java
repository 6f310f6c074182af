package io.fedcat.engines.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.client.PinnedCut;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.engines.rest.plan.ScanRequest;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.netty.util.NetUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.HostAndPort;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.GetNamespaceResponse;
import org.apache.iceberg.rest.responses.ListNamespacesResponse;
import org.apache.iceberg.rest.responses.ListTablesResponse;

/** The routes of Iceberg's REST protocol that only read. A namespace exists for a caller who may read a table in it. */
final class Routes implements Handler<HttpServerRequest> {
    /** A request that has waited this long gets 503. Its export goes on, and the retry builds on it. */
    private static final long TIMEOUT_SECONDS = 60;

    /** fedcat's names need no escapes, so a segment that has any names nothing. */
    private static final Pattern NAMESPACES = Pattern.compile(
            "/v1/namespaces(?:/(?<namespace>[^/]+)(?<tables>/tables(?:/(?<table>[^/]+)(?<plan>/plan)?)?)?)?");

    private static final int LONGEST_BODY = 1 << 20;

    private static final Reply CONFIG = Reply.ok(ConfigResponse.builder()
            .withEndpoints(List.of(
                    Endpoint.V1_LIST_NAMESPACES,
                    Endpoint.V1_LOAD_NAMESPACE,
                    Endpoint.V1_NAMESPACE_EXISTS,
                    Endpoint.V1_LIST_TABLES,
                    Endpoint.V1_LOAD_TABLE,
                    Endpoint.V1_TABLE_EXISTS,
                    Endpoint.V1_SUBMIT_TABLE_SCAN_PLAN))
            .build());

    private final Callers callers;
    private final Snapshots snapshots;
    private final LagPins lagPins = new LagPins(System::nanoTime);
    private final RequestMemory memory;
    private final boolean guardsAgainstBrowsers;

    /** @param guardsAgainstBrowsers whether only loopback protects this front, which a web page can reach through a browser */
    Routes(Callers callers, Snapshots snapshots, RequestMemory memory, boolean guardsAgainstBrowsers) {
        this.callers = callers;
        this.snapshots = snapshots;
        this.memory = memory;
        this.guardsAgainstBrowsers = guardsAgainstBrowsers;
    }

    @Override
    public void handle(HttpServerRequest request) {
        if (request.response().writeQueueFull()) {
            // This caller sends requests ahead and reads no reply, so even refusals would pile up.
            request.connection().close();
            return;
        }
        RequestMemory.Account account = memory.open(String.valueOf(request.getHeader(HttpHeaders.AUTHORIZATION)));
        request.response().closeHandler(callerHasGone -> account.close());
        CompletableFuture<Reply> reply;
        try {
            reply = route(request, account).thenApply(ready -> {
                account.raiseTo(ready.body().length);
                return ready;
            });
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        Future.fromCompletionStage(
                        reply.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(Reply::of),
                        Vertx.currentContext())
                // A body that nobody has read is passed over, or the connection's next request would wait behind it.
                .compose(ready -> send(ready, (request.isEnded() ? request : request.resume()).response()))
                .onComplete(sent -> account.close());
    }

    private CompletableFuture<Reply> route(HttpServerRequest request, RequestMemory.Account account) {
        if (guardsAgainstBrowsers) {
            requireNotFromAWebPage(request);
        }
        String path = String.valueOf(request.path());
        Matcher names = NAMESPACES.matcher(path);
        boolean isKnown = names.matches();
        if (isKnown && names.group("plan") != null && request.method().equals(HttpMethod.POST)) {
            return plan(request, TableReference.parse(names.group("namespace"), names.group("table")), account);
        }
        boolean head = request.method().equals(HttpMethod.HEAD);
        if (!head && !request.method().equals(HttpMethod.GET)) {
            throw ErrorCode.FORBIDDEN.exception(
                    "this Iceberg catalog is read-only. Write rows to a table's log, and change tables with the fedcat command");
        }
        if (path.equals("/v1/config")) {
            return completedFuture(CONFIG);
        }
        if (!isKnown || names.group("plan") != null) {
            return completedFuture(
                    Reply.error(404, "NotFoundException", "expected a route that /v1/config lists; found another"));
        }
        String namespace = names.group("namespace");
        String table = names.group("table");
        boolean allowsNegativeZero = Headers.allows(request, SnapshotExporter.NEGATIVE_ZERO_HEADER);
        Dialect dialect = Headers.dialectOf(request);
        boolean toPlan = Headers.wantsPlans(request);
        return callers.as(request.getHeader(HttpHeaders.AUTHORIZATION), caller -> {
            if (namespace == null) {
                return listNamespaces(caller, request.getParam("parent", ""));
            }
            if (table != null) {
                TableReference reference = TableReference.parse(namespace, table);
                return head
                        ? caller.cut(reference).thenApply(found -> Reply.NO_CONTENT)
                        : loadTable(caller, reference, allowsNegativeZero, dialect, toPlan, account);
            }
            if (names.group("tables") != null) {
                return listTables(caller, namespace);
            }
            return ifExists(caller, namespace, head ? Reply.NO_CONTENT : describe(namespace));
        });
    }

    /** Every request takes a cut of its own, even if the reply is at hand. The cut checks the grant and the quorum, and is the pin. */
    private CompletableFuture<Reply> loadTable(
            Caller caller,
            TableReference reference,
            boolean allowsNegativeZero,
            Dialect dialect,
            boolean toPlan,
            RequestMemory.Account account) {
        return caller.cut(reference)
                .thenCompose(cut -> {
                    account.raiseTo(
                            Footprint.ofRequest(cut.table()), cut.table().name());
                    LongSupplier held = oldestHeld(caller, reference, cut);
                    Supplier<CompletableFuture<Table>> again =
                            () -> caller.cut(reference).thenApply(PinnedCut::table);
                    boolean exactly = reference.version() != null;
                    return toPlan
                            ? snapshots.loadToPlan(cut.table(), held, again, exactly, dialect)
                            : snapshots
                                    .load(cut.table(), held, again, exactly, dialect)
                                    .thenApply(bodies -> allowsNegativeZero
                                            ? bodies.allowingNegativeZero().get()
                                            : bodies.usual());
                })
                .thenApply(body -> new Reply(200, body));
    }

    /** It takes a cut of its own too, which checks the grant. */
    private CompletableFuture<Reply> plan(
            HttpServerRequest request, TableReference reference, RequestMemory.Account account) {
        Dialect dialect = Headers.dialectOf(request);
        String length = String.valueOf(request.getHeader(HttpHeaders.CONTENT_LENGTH));
        if (!length.matches("\\d{1,9}") || Integer.parseInt(length) > LONGEST_BODY) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected a scan with a Content-Length of at most %s; found %.20s", LONGEST_BODY, length);
        }
        // No byte of the body is kept for a caller who may not read the table.
        request.pause();
        Context loop = Vertx.currentContext();
        return callers.as(
                request.getHeader(HttpHeaders.AUTHORIZATION),
                caller -> Future.fromCompletionStage(caller.cut(reference), loop)
                        .compose(cut -> {
                            account.raiseTo(Footprint.ofScan(Integer.parseInt(length)));
                            Future<Buffer> body = request.body();
                            request.resume();
                            return body.map(json ->
                                    plan(ScanRequest.parse(json.toString(UTF_8)), caller, reference, cut, dialect));
                        })
                        .toCompletionStage()
                        .toCompletableFuture()
                        .thenCompose(Function.identity()));
    }

    private CompletableFuture<Reply> plan(
            ScanRequest scan, Caller caller, TableReference reference, PinnedCut cut, Dialect dialect) {
        return snapshots
                .plan(
                        scan,
                        cut.table(),
                        oldestHeld(caller, reference, cut),
                        () -> caller.cut(new TableReference(reference.name(), scan.version()))
                                .thenApply(PinnedCut::table),
                        reference.version() != null,
                        dialect)
                .thenApply(plan -> new Reply(200, plan));
    }

    private LongSupplier oldestHeld(Caller caller, TableReference reference, PinnedCut cut) {
        return () -> reference.version() == null ? lagPins.oldestHeld(cut, caller::hold) : Long.MAX_VALUE;
    }

    private static CompletableFuture<Reply> listNamespaces(Caller caller, String parent) {
        if (!parent.isEmpty()) {
            return ifExists(
                    caller, parent, Reply.ok(ListNamespacesResponse.builder().build()));
        }
        return caller.namespaces()
                .thenApply(namespaces -> Reply.ok(ListNamespacesResponse.builder()
                        .addAll(namespaces.stream().map(Namespace::of).toList())
                        .build()));
    }

    private static CompletableFuture<Reply> listTables(Caller caller, String namespace) {
        if (!isIdentifier(namespace)) {
            return completedFuture(noSuchNamespace(namespace));
        }
        return caller.tables(namespace)
                .thenApply(tables -> tables.isEmpty()
                        ? noSuchNamespace(namespace)
                        : Reply.ok(ListTablesResponse.builder()
                                .addAll(tables.stream()
                                        .map(table -> TableIdentifier.of(namespace, table.name()))
                                        .toList())
                                .build()));
    }

    private static CompletableFuture<Reply> ifExists(Caller caller, String namespace, Reply reply) {
        return (isIdentifier(namespace) ? caller.hasTablesIn(namespace) : completedFuture(false))
                .thenApply(exists -> exists ? reply : noSuchNamespace(namespace));
    }

    private static Reply describe(String namespace) {
        return Reply.ok(GetNamespaceResponse.builder()
                .withNamespace(Namespace.of(namespace))
                .build());
    }

    private static Reply noSuchNamespace(String namespace) {
        return Reply.error(
                404,
                "NoSuchNamespaceException",
                "expected a namespace with tables; found '%.200s'".formatted(namespace));
    }

    private static boolean isIdentifier(String namespace) {
        try {
            Limits.identifier("a namespace", namespace);
            return true;
        } catch (CatalogException malformed) {
            return false;
        }
    }

    /** With DNS rebinding, a site's own name leads to loopback. No site can own an IP address or a name without a dot. */
    private static void requireNotFromAWebPage(HttpServerRequest request) {
        HostAndPort authority = request.authority();
        String host = authority == null ? "" : authority.host();
        if (request.getHeader(HttpHeaders.ORIGIN) != null
                || (host.contains(".") && !NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host))) {
            throw ErrorCode.FORBIDDEN.exception(
                    "expected no Origin, and localhost or an IP address as the Host, since the catalog has no security."
                            + " To serve other names, start the front with --unsecured");
        }
    }

    /** Completes once the reply has left this process, or never will. */
    private static Future<Void> send(Reply reply, HttpServerResponse response) {
        if (response.closed()) {
            return Future.succeededFuture();
        }
        if (reply.status() == ErrorCode.UNAVAILABLE.httpStatus()) {
            response.putHeader(HttpHeaders.RETRY_AFTER, "1");
        }
        return response.setStatusCode(reply.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                // A proxy that kept a reply would serve a stale cut.
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .end(Buffer.buffer(reply.body()));
    }
}
