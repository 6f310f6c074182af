package io.fedcat.engines.duckdb;

/** A query is wrong, was cancelled, or failed inside DuckDB. The message is meant for its author. */
public final class QueryException extends RuntimeException {
    public QueryException(String message) {
        super(message);
    }

    QueryException(String message, Throwable cause) {
        super(message, cause);
    }
}
