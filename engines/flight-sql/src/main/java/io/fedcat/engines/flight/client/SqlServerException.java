package io.fedcat.engines.flight.client;

/** A SQL server could not be reached, or failed a query for a reason other than a refusal by the catalog. */
public final class SqlServerException extends RuntimeException {
    SqlServerException(String message, Throwable cause) {
        super(message, cause);
    }
}
