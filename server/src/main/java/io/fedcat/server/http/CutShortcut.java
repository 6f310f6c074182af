package io.fedcat.server.http;

import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.http.HttpServerRequestInternal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests for cuts past the router, whose matching and contexts cost about a tenth of a cut. It recognises only the
 * plain spellings of the two routes. The router gets every other request, and so is the only one to reject any.
 */
final class CutShortcut implements Handler<HttpServerRequest> {
    private static final String BEFORE_TABLE = "/v1/tables/";
    private static final String AFTER_TABLE = "/cut";

    /** An endpoint with its authentication. */
    interface Target {
        void handle(HttpServerRequest request, Map<String, String> pathParts);
    }

    private final Target ofTables;
    private final Target ofTable;
    private final Handler<HttpServerRequest> router;

    CutShortcut(Target ofTables, Target ofTable, Handler<HttpServerRequest> router) {
        this.ofTables = ofTables;
        this.ofTable = ofTable;
        this.router = router;
    }

    @Override
    public void handle(HttpServerRequest request) {
        String path = request.path();
        if (HttpMethod.GET.equals(request.method()) && path != null && hasValidHost(request)) {
            if (path.equals(Route.CUT.path())) {
                ofTables.handle(request, Map.of());
                return;
            }
            String table = tableIn(path);
            if (table != null) {
                ofTable.handle(request, Map.of("table", table));
                return;
            }
        }
        router.handle(request);
    }

    private static boolean hasValidHost(HttpServerRequest request) {
        return ((HttpServerRequestInternal) request).isValidAuthority();
    }

    /** Null unless the path is that of a table's cut, and needs no decoding or normalising. */
    private static @Nullable String tableIn(String path) {
        int end = path.length() - AFTER_TABLE.length();
        if (end <= BEFORE_TABLE.length() || !path.startsWith(BEFORE_TABLE) || !path.endsWith(AFTER_TABLE)) {
            return null;
        }
        String table = path.substring(BEFORE_TABLE.length(), end);
        return table.indexOf('/') < 0 && table.indexOf('%') < 0 && table.charAt(0) != '.' ? table : null;
    }
}
