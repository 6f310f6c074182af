package io.fedcat.engines.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fedcat.client.PinnedCut;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.PyIcebergFault;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.netty.util.NetUtil;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private static final Pattern NAMESPACES =
            Pattern.compile("/v1/namespaces(?:/(?<namespace>[^/]+)(?<tables>/tables(?:/(?<table>[^/]+))?)?)?");

    private static final Pattern OLD_JAVA_CLIENT = Pattern.compile("Apache Iceberg (0|1\\.(\\d|10))\\.");
    private static final Pattern JAVA_CLIENT = Pattern.compile("Apache Iceberg \\d");
    private static final Pattern RECENT_PYICEBERG = Pattern.compile("PyIceberg/(0\\.\\d\\d|[1-9])");

    /** The newest of Iceberg's formats that the caller reads, where its library's release would mislead. */
    private static final String FORMAT_HEADER = "fedcat-format-version";

    private static final Reply CONFIG = Reply.ok(ConfigResponse.builder()
            .withEndpoints(List.of(
                    Endpoint.V1_LIST_NAMESPACES,
                    Endpoint.V1_LOAD_NAMESPACE,
                    Endpoint.V1_NAMESPACE_EXISTS,
                    Endpoint.V1_LIST_TABLES,
                    Endpoint.V1_LOAD_TABLE,
                    Endpoint.V1_TABLE_EXISTS))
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
                .compose(ready -> send(ready, request.response()))
                .onComplete(sent -> account.close());
    }

    private CompletableFuture<Reply> route(HttpServerRequest request, RequestMemory.Account account) {
        if (guardsAgainstBrowsers) {
            requireNotFromAWebPage(request);
        }
        boolean head = request.method().equals(HttpMethod.HEAD);
        if (!head && !request.method().equals(HttpMethod.GET)) {
            throw ErrorCode.FORBIDDEN.exception(
                    "this Iceberg catalog is read-only. Write rows to a table's log, and change tables with the fedcat command");
        }
        String path = String.valueOf(request.path());
        if (path.equals("/v1/config")) {
            return completedFuture(CONFIG);
        }
        Matcher names = NAMESPACES.matcher(path);
        if (!names.matches()) {
            return completedFuture(
                    Reply.error(404, "NotFoundException", "expected a route that /v1/config lists; found another"));
        }
        String namespace = names.group("namespace");
        String table = names.group("table");
        boolean allowsNegativeZero = allows(request, SnapshotExporter.NEGATIVE_ZERO_HEADER);
        Dialect dialect = dialectOf(request);
        return callers.as(request.getHeader(HttpHeaders.AUTHORIZATION), caller -> {
            if (namespace == null) {
                return listNamespaces(caller, request.getParam("parent", ""));
            }
            if (table != null) {
                TableReference reference = TableReference.parse(namespace, table);
                return head
                        ? caller.cut(reference).thenApply(found -> Reply.NO_CONTENT)
                        : loadTable(caller, reference, allowsNegativeZero, dialect, account);
            }
            if (names.group("tables") != null) {
                return listTables(caller, namespace);
            }
            return ifExists(caller, namespace, head ? Reply.NO_CONTENT : describe(namespace));
        });
    }

    /** Polars loads tables through PyIceberg. Iceberg's Java client names its release, and Spark's reader is of the same one. */
    private static Dialect dialectOf(HttpServerRequest request) {
        String agent = String.valueOf(request.getHeader(HttpHeaders.USER_AGENT));
        String client = String.valueOf(request.getHeader("X-Client-Version"));
        boolean isOldJava = OLD_JAVA_CLIENT.matcher(client).lookingAt();
        boolean isRecent = (JAVA_CLIENT.matcher(client).lookingAt() && !isOldJava)
                || RECENT_PYICEBERG.matcher(agent).lookingAt();
        String format = request.getHeader(FORMAT_HEADER);
        if (format != null && !format.matches("[23]")) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the header %s to be 2 or 3; found '%s'", FORMAT_HEADER, format);
        }
        boolean isPython = agent.contains("PyIceberg");
        Set<PyIcebergFault> allowed = Stream.of(PyIcebergFault.values())
                .filter(fault -> isPython && allows(request, fault.header()))
                .collect(Collectors.toUnmodifiableSet());
        return new Dialect(
                isPython, isOldJava, format == null ? isRecent : format.equals("3"), isPython, !isPython, allowed);
    }

    private static boolean allows(HttpServerRequest request, String header) {
        return "allow".equalsIgnoreCase(request.getHeader(header));
    }

    /** Every request takes a cut of its own, even if the reply is at hand. The cut checks the grant and the quorum, and is the pin. */
    private CompletableFuture<Reply> loadTable(
            Caller caller,
            TableReference reference,
            boolean allowsNegativeZero,
            Dialect dialect,
            RequestMemory.Account account) {
        return caller.cut(reference)
                .thenCompose(cut -> {
                    account.raiseTo(
                            Footprint.ofRequest(cut.table()), cut.table().name());
                    return snapshots.load(
                            cut.table(),
                            () -> reference.version() == null ? lagPins.oldestHeld(cut, caller::hold) : Long.MAX_VALUE,
                            () -> caller.cut(reference).thenApply(PinnedCut::table),
                            reference.version() != null,
                            dialect);
                })
                .thenApply(bodies -> new Reply(
                        200, allowsNegativeZero ? bodies.allowingNegativeZero().get() : bodies.usual()));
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
