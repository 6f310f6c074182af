package io.fedcat.engines.flight.client;

/** A SQL server could not be reached, or failed a query for a reason other than a refusal by the catalog. */
public final class SqlServerException extends RuntimeException {
    private final boolean mayBeSaved;

    SqlServerException(String message, Throwable cause) {
        this(message, cause, false);
    }

    SqlServerException(String message, Throwable cause, boolean mayBeSaved) {
        super(message, cause);
        this.mayBeSaved = mayBeSaved;
    }

    /** Whether it ended a statement that may have been saved all the same. */
    public boolean mayBeSaved() {
        return mayBeSaved;
    }
}
