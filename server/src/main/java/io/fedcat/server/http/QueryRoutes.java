package io.fedcat.server.http;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import io.fedcat.server.query.Query;
import org.jspecify.annotations.Nullable;

/** The routes that are answered by one {@link Query}. Nodes and the tests' catalog in memory both read them here. */
public final class QueryRoutes {
    private static final int DEFAULT_PAGE = 100;
    private static final long LONGEST_WAIT_MS = 60_000;

    private QueryRoutes() {}

    /** Checks the request's parameters. */
    public static Query queryOf(Route route, RouteParameters request) {
        return switch (route) {
            case TABLES -> tables(request);
            case TABLE_HEALTH -> page(Query.Kind.HEALTH, request);
            case TROUBLED_TABLES -> Query.page(Query.Kind.TROUBLED_TABLES, null, null, limit(request));
            case PINS -> Query.of(Query.Kind.PINS);
            case RESTORES -> Query.restores(tableAfter(request), limit(request));
            case CLAIMS -> Query.of(Query.Kind.CLAIMS, request.table());
            case PROGRESS -> Query.of(Query.Kind.PROGRESS, request.table());
            case ROW_COUNTS -> Query.of(Query.Kind.ROW_COUNTS, request.table());
            case RETENTION -> Query.of(Query.Kind.RETENTION, request.table());
            case RETENTION_UPDATE -> Query.retentionSince(request.table(), orZero(request, "since", Long.MAX_VALUE));
            case SCHEMAS -> Query.of(Query.Kind.SCHEMAS, request.table());
            case ACTIVITY -> Query.of(Query.Kind.ACTIVITY, request.table());
            case HISTORY -> history(request);
            default -> throw ErrorCode.UNKNOWN_ROUTE.exception("expected a route that is one query; found %s", route);
        };
    }

    /** How long a request for changes may wait for the first. */
    public static long waitMs(RouteParameters request) {
        return orZero(request, "wait_ms", LONGEST_WAIT_MS);
    }

    private static Query tables(RouteParameters request) {
        long definedAfter = orZero(request, "defined_after", Long.MAX_VALUE);
        long changedAfter = orZero(request, "changed_after", Long.MAX_VALUE / 2);
        boolean perNamespace = request.number("per_namespace", 1, 1) != null;
        if (changedAfter > 0) {
            if (definedAfter > 0 || perNamespace) {
                throw ErrorCode.MALFORMED.exception(
                        "expected changed_after without defined_after and per_namespace; found a mix");
            }
            return Query.changedAfter(changedAfter, namespace(request), tableAfter(request), limit(request));
        }
        if (!perNamespace) {
            return Query.definedAfter(definedAfter, namespace(request), tableAfter(request), limit(request));
        }
        if (definedAfter > 0) {
            throw ErrorCode.MALFORMED.exception("expected either defined_after or per_namespace; found both");
        }
        if (request.parameters().get("namespace") != null) {
            throw ErrorCode.MALFORMED.exception("expected either namespace or per_namespace; found both");
        }
        return Query.onePerNamespace(tableAfter(request), limit(request));
    }

    private static Query page(Query.Kind kind, RouteParameters request) {
        return Query.page(kind, namespace(request), tableAfter(request), limit(request));
    }

    private static @Nullable String namespace(RouteParameters request) {
        String namespace = request.parameters().get("namespace");
        if (namespace != null) {
            Limits.identifier("a namespace", namespace);
        }
        return namespace;
    }

    private static Query history(RouteParameters request) {
        TableName table = request.table();
        int limit = limit(request);
        Long before = request.number("before", 0, Long.MAX_VALUE);
        Long after = request.number("after", 0, Long.MAX_VALUE);
        Long waitMs = request.number("wait_ms", 0, LONGEST_WAIT_MS);
        if (after == null ? waitMs != null : before != null) {
            throw ErrorCode.MALFORMED.exception(
                    "expected either before, or after with an optional wait_ms; found a mix");
        }
        return after == null ? Query.history(table, before, limit) : Query.changes(table, after, limit);
    }

    private static @Nullable TableName tableAfter(RouteParameters request) {
        String after = request.parameters().get("after");
        return after == null ? null : TableName.parse(after);
    }

    private static int limit(RouteParameters request) {
        Long limit = request.number("limit", 1, Limits.PAGE_SIZE);
        return limit == null ? DEFAULT_PAGE : limit.intValue();
    }

    private static long orZero(RouteParameters request, String parameter, long most) {
        Long number = request.number(parameter, 0, most);
        return number == null ? 0 : number;
    }
}
