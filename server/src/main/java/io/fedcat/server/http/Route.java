package io.fedcat.server.http;

import io.fedcat.model.request.RequestKind;
import io.fedcat.model.stream.Frames;
import io.fedcat.server.security.Need;

/** The routes of the API, besides the writes of {@link RequestKind}. */
public enum Route {
    CUT("GET", "/v1/cut", Need.ANY_GRANT),
    TABLE_CUT("GET", "/v1/tables/{table}/cut", Need.READ_TABLE),
    STREAM("GET", Frames.PATH, Need.ANY_GRANT),
    TABLES("GET", "/v1/tables", Need.ANY_GRANT),
    CLAIMS("GET", "/v1/tables/{table}/claims", Need.READ_TABLE),
    HISTORY("GET", "/v1/tables/{table}/history", Need.READ_TABLE),
    RETENTION("GET", "/v1/tables/{table}/retention", Need.READ_TABLE),
    SCHEMAS("GET", "/v1/tables/{table}/schemas", Need.READ_TABLE),
    ACTIVITY("GET", "/v1/tables/{table}/activity", Need.READ_TABLE),
    PINS("GET", "/v1/pins", Need.ANY_GRANT),
    CLOCK("GET", "/v1/clock", Need.ANY_GRANT),
    ACCESS("GET", "/v1/access", Need.ANY_GRANT),
    BACKUP("GET", "/v1/backup", Need.ADMIN),
    RESTORES("GET", "/v1/restores", Need.ADMIN),
    VOTERS("GET", "/v1/voters", Need.MONITOR),
    ADD_VOTER("PUT", "/v1/voters/{voter}", Need.ADMIN),
    REMOVE_VOTER("DELETE", "/v1/voters/{voter}", Need.ADMIN),
    NODES("GET", "/v1/nodes", Need.MONITOR),
    NODE("GET", "/v1/node", Need.MONITOR),
    VOUCH("POST", "/v1/node/vouch", Need.OPERATOR),
    SNAPSHOT("POST", "/v1/node/snapshot", Need.ADMIN),
    CONSOLE("GET", "/", Need.NOTHING),
    CONSOLE_FILE("GET", "/console/{file}", Need.NOTHING),
    HEALTH("GET", "/healthz", Need.NOTHING),
    READY("GET", "/readyz", Need.NOTHING),
    METRICS("GET", "/metrics", Need.MONITOR);

    private final String method;
    private final String path;
    private final Need need;

    Route(String method, String path, Need need) {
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
    public Need need() {
        return need;
    }
}
