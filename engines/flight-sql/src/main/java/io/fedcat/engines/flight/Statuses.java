package io.fedcat.engines.flight;

import io.fedcat.data.error.StoreException;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.workers.turn.UnknownOutcomeException;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.ErrorFlightMetadata;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.memory.OutOfMemoryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a failure into the status that the client sees. The details of a bug go only to the server's log. */
public final class Statuses {
    private static final Logger LOG = LoggerFactory.getLogger(Statuses.class);

    /** A status travels in a header, and clients drop a reply whose headers exceed 8 KiB. Escaping can make a character nine. */
    private static final int MAX_MESSAGE_CHARACTERS = 800;

    private Statuses() {}

    public static FlightRuntimeException of(Throwable failure) {
        if (failure instanceof FlightRuntimeException status) {
            return status;
        }
        if (failure instanceof CatalogException refusal) {
            ErrorFlightMetadata trailers = new ErrorFlightMetadata();
            trailers.insert(Statement.ERROR_CODE, refusal.code().name());
            return new CallStatus(
                            codeOf(refusal), null, shortened(refusal.problem().message()), trailers)
                    .toRuntimeException();
        }
        if (failure instanceof QueryException) {
            // DuckDB adds a native stack trace to its internal errors, whose addresses would help to exploit one.
            return of(
                    CallStatus.INVALID_ARGUMENT,
                    String.valueOf(failure.getMessage()).replaceFirst("(?s)\\s*Stack Trace:.*", ""));
        }
        if (failure instanceof ArithmeticException) {
            return of(
                    CallStatus.INVALID_ARGUMENT,
                    "a value is out of Arrow's range; cast its column to varchar. " + failure.getMessage());
        }
        if (failure instanceof UnknownOutcomeException) {
            return of(CallStatus.UNKNOWN, String.valueOf(failure.getMessage()));
        }
        if (failure instanceof StoreException) {
            return of(CallStatus.INTERNAL, String.valueOf(failure.getMessage()));
        }
        if (failure instanceof OutOfMemoryError
                || failure instanceof OutOfMemoryException
                || failure instanceof StackOverflowError) {
            return of(CallStatus.RESOURCE_EXHAUSTED, "the query, or a row of its result, is too large for the server");
        }
        LOG.error("A call failed", failure);
        return of(CallStatus.INTERNAL, "the server failed, and its log says why");
    }

    public static FlightRuntimeException of(CallStatus status, String message) {
        return status.withDescription(shortened(message)).toRuntimeException();
    }

    public static String shortened(String message) {
        return message.length() <= MAX_MESSAGE_CHARACTERS
                ? message
                : message.substring(0, MAX_MESSAGE_CHARACTERS) + "...";
    }

    private static FlightStatusCode codeOf(CatalogException refusal) {
        return switch (refusal.code().httpStatus()) {
            case 401 -> FlightStatusCode.UNAUTHENTICATED;
            case 403 -> FlightStatusCode.UNAUTHORIZED;
            case 404, 410 -> FlightStatusCode.NOT_FOUND;
            case 503 -> FlightStatusCode.UNAVAILABLE;
            case 500 -> FlightStatusCode.INTERNAL;
            default -> FlightStatusCode.INVALID_ARGUMENT;
        };
    }
}
