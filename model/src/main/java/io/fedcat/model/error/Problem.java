package io.fedcat.model.error;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/**
 * An error as the API reports it.
 *
 * @param retryAfterMs how long to wait before asking again, if an overloaded node has said; otherwise 0
 */
public record Problem(
        ErrorCode code,
        String message,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long retryAfterMs) {
    /** A hint of this much or more says that the overload has lasted, and that waiting for it to pass is of no use. */
    public static final long LASTING_MS = 1000;

    public Problem(ErrorCode code, String message) {
        this(code, message, 0);
    }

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
        return code.label() + ": " + message + (retryAfterMs > 0 ? "; retry after " + retryAfterMs + " ms" : "");
    }
}
