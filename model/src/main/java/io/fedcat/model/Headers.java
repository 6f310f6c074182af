package io.fedcat.model;

import io.fedcat.model.request.RequestId;

/** The HTTP headers that the API adds. */
public final class Headers {
    /** On a write: its {@link RequestId}. */
    public static final String REQUEST_ID = "idempotency-key";

    /** On the reply to a write: a recent reading of the catalog clock, for making the next id. */
    public static final String CLOCK = "fedcat-clock";

    /** On the reply to a write: the leader's URL. Writes sent there save a hop. */
    public static final String LEADER = "fedcat-leader";

    /**
     * On a request: the tag of the catalog that it is meant for, or {@code ?} if the client has not chosen one. On a reply: the
     * tag of the catalog that the node serves.
     */
    public static final String CATALOG = "fedcat-catalog";

    /** On any request that has {@link #CATALOG}, with any value: asks for the same header on the reply, with the nodes' URLs between commas. */
    public static final String NODES = "fedcat-nodes";

    /** With 304 Not Modified: the version of the fresh cut, whose tables are those that the client holds. */
    public static final String VERSION = "fedcat-version";

    /** With 304 Not Modified: how long the fresh cut is pinned. */
    public static final String PINNED_FOR_MS = "fedcat-pinned-for-ms";

    /** On any request: the newest {@link FormatLevel} that the client supports. Without it, that is the oldest. */
    public static final String LEVEL = "fedcat-level";

    private Headers() {}
}
