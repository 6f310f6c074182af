package io.fedcat.server.http;

import io.fedcat.model.request.RequestKind;
import io.fedcat.model.stream.Frames;

/** The routes of the API, besides the writes of {@link RequestKind}. */
public enum Route {
    CUT("GET", "/v1/cut"),
    TABLE_CUT("GET", "/v1/tables/{table}/cut"),
    STREAM("GET", Frames.PATH),
    TABLES("GET", "/v1/tables"),
    CLAIMS("GET", "/v1/tables/{table}/claims"),
    HISTORY("GET", "/v1/tables/{table}/history"),
    RETENTION("GET", "/v1/tables/{table}/retention"),
    SCHEMAS("GET", "/v1/tables/{table}/schemas"),
    ACTIVITY("GET", "/v1/tables/{table}/activity"),
    PINS("GET", "/v1/pins"),
    CLOCK("GET", "/v1/clock"),
    VOTERS("GET", "/v1/voters"),
    ADD_VOTER("PUT", "/v1/voters/{voter}"),
    REMOVE_VOTER("DELETE", "/v1/voters/{voter}"),
    NODES("GET", "/v1/nodes"),
    NODE("GET", "/v1/node"),
    VOUCH("POST", "/v1/node/vouch"),
    SNAPSHOT("POST", "/v1/node/snapshot"),
    CONSOLE("GET", "/"),
    CONSOLE_FILE("GET", "/console/{file}"),
    HEALTH("GET", "/healthz"),
    READY("GET", "/readyz"),
    METRICS("GET", "/metrics");

    private final String method;
    private final String path;

    Route(String method, String path) {
        this.method = method;
        this.path = path;
    }

    public String method() {
        return method;
    }

    /** As OpenAPI writes it. */
    public String path() {
        return path;
    }
}
