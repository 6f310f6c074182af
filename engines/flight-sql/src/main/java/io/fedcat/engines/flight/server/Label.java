package io.fedcat.engines.flight.server;

/**
 * What a runner may hold, which is fixed before its first call. A call enters only if its caller may read all of it, and a table only if it
 * lies within it. So a fault in DuckDB or in Arrow that shows a runner's memory shows no row that the caller may not read.
 *
 * @param owner empty for a runner that callers share. Any other is for one credential, and holds only what that was shown.
 */
record Label(Scopes scopes, String owner) {
    boolean isShared() {
        return owner.isEmpty();
    }

    @Override
    public String toString() {
        return isShared() ? "the readers of " + scopes : "one credential";
    }
}
