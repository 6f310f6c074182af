package io.fedcat.model.error;

import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/** An error as the API reports it. */
public record Problem(ErrorCode code, String message) {
    /** What to report for a failure, however a future has wrapped it. */
    public static Problem of(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof CatalogException expected) {
            return expected.problem();
        }
        return cause instanceof TimeoutException
                ? new Problem(ErrorCode.UNAVAILABLE, "no majority answered in time")
                : new Problem(ErrorCode.INTERNAL, cause.toString());
    }

    @Override
    public String toString() {
        return code.label() + ": " + message;
    }
}
