package io.fedcat.server.http;

import io.fedcat.model.report.PoolReport;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.stream.Frames;
import io.fedcat.server.security.RouteAccess;

/** The routes of the API, besides the writes of {@link RequestKind}. */
public enum Route {
    CUT("GET", "/v1/cut", RouteAccess.ANY_GRANT),
    TABLE_CUT("GET", "/v1/tables/{table}/cut", RouteAccess.READ_TABLE),
    STREAM("GET", Frames.PATH, RouteAccess.ANY_GRANT),
    TABLES("GET", "/v1/tables", RouteAccess.ANY_GRANT),
    TABLE_HEALTH("GET", "/v1/health", RouteAccess.ANY_GRANT),
    TROUBLED_TABLES("GET", "/v1/health/troubled", RouteAccess.ANY_GRANT),
    REPORTS("POST", PoolReport.PATH, RouteAccess.WRITE_SOMEWHERE),
    CLAIMS("GET", "/v1/tables/{table}/claims", RouteAccess.READ_TABLE),
    PROGRESS("GET", "/v1/tables/{table}/progress", RouteAccess.READ_TABLE),
    ROW_COUNTS("GET", "/v1/tables/{table}/row-counts", RouteAccess.READ_TABLE),
    HISTORY("GET", "/v1/tables/{table}/history", RouteAccess.READ_TABLE),
    RETENTION("GET", "/v1/tables/{table}/retention", RouteAccess.READ_TABLE),
    RETENTION_UPDATE("GET", "/v1/tables/{table}/retention-update", RouteAccess.READ_TABLE),
    SCHEMAS("GET", "/v1/tables/{table}/schemas", RouteAccess.READ_TABLE),
    ACTIVITY("GET", "/v1/tables/{table}/activity", RouteAccess.READ_TABLE),
    PINS("GET", "/v1/pins", RouteAccess.ANY_GRANT),
    CLOCK("GET", "/v1/clock", RouteAccess.ANY_GRANT),
    ACCESS("GET", "/v1/access", RouteAccess.ANY_GRANT),
    BACKUP("GET", "/v1/backup", RouteAccess.ADMIN),
    RESTORES("GET", "/v1/restores", RouteAccess.ADMIN),
    VOTERS("GET", "/v1/voters", RouteAccess.MONITOR),
    ADD_VOTER("PUT", "/v1/voters/{voter}", RouteAccess.ADMIN),
    REMOVE_VOTER("DELETE", "/v1/voters/{voter}", RouteAccess.ADMIN),
    UPGRADE("POST", "/v1/upgrade", RouteAccess.ADMIN),
    NODES("GET", "/v1/nodes", RouteAccess.MONITOR),
    NODE("GET", "/v1/node", RouteAccess.MONITOR),
    VOUCH("POST", "/v1/node/vouch", RouteAccess.OPERATOR),
    SNAPSHOT("POST", "/v1/node/snapshot", RouteAccess.ADMIN),
    CONSOLE("GET", "/", RouteAccess.NOTHING),
    CONSOLE_FILE("GET", "/console/{file}", RouteAccess.NOTHING),
    HEALTH("GET", "/healthz", RouteAccess.NOTHING),
    READY("GET", "/readyz", RouteAccess.NOTHING),
    METRICS("GET", "/metrics", RouteAccess.MONITOR);

    private final String method;
    private final String path;
    private final RouteAccess need;

    Route(String method, String path, RouteAccess need) {
        this.method = method;
        this.path = path;
        this.need = need;
    }

    public String method() {
        return method;
    }

    /** As OpenAPI writes it. */
    public String path() {
        return path;
    }

    /** What it asks of its caller, on a node with security. */
    public RouteAccess need() {
        return need;
    }
}
