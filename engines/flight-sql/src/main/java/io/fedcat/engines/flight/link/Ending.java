package io.fedcat.engines.flight.link;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.model.error.ErrorCode;
import io.grpc.Metadata;
import io.grpc.Status;
import org.apache.arrow.flight.grpc.StatusUtils;
import org.jspecify.annotations.Nullable;

/**
 * How a call ends.
 *
 * @param errorCode the catalog's, if it refused, and otherwise empty
 */
public record Ending(Status.Code code, String description, String errorCode) {
    public static final Ending OK = new Ending(Status.Code.OK, "");

    private static final Metadata.Key<String> ERROR_CODE =
            Metadata.Key.of(Statement.ERROR_CODE, Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> NOT_BEGUN =
            Metadata.Key.of(Statement.NOT_BEGUN, Metadata.ASCII_STRING_MARSHALLER);

    public Ending(Status.Code code, String description) {
        this(code, description, "");
    }

    public static Ending of(Status status, @Nullable Metadata trailers) {
        return new Ending(
                status.getCode(),
                Statuses.shortened(requireNonNullElse(status.getDescription(), "")),
                requireNonNullElse(trailers == null ? null : trailers.get(ERROR_CODE), ""));
    }

    public static Ending of(Throwable failure) {
        Throwable inGrpc = StatusUtils.toGrpcException(Statuses.of(failure));
        return of(Status.fromThrowable(inGrpc), Status.trailersFromThrowable(inGrpc));
    }

    public boolean isOk() {
        return code == Status.Code.OK;
    }

    /** What {@link #of(Throwable)} turns into this again. */
    public RuntimeException asException() {
        return errorCode.isEmpty()
                ? StatusUtils.fromGrpcStatus(status()).toRuntimeException()
                : ErrorCode.valueOf(errorCode).exception("%s", description);
    }

    public Status status() {
        return isOk() ? Status.OK : code.toStatus().withDescription(description);
    }

    /** @param mayHaveChangedRows false only if the call has changed none, and never will */
    public Metadata trailers(boolean mayHaveChangedRows) {
        Metadata trailers = new Metadata();
        if (!isOk() && !mayHaveChangedRows) {
            trailers.put(NOT_BEGUN, "true");
        }
        if (!errorCode.isEmpty()) {
            trailers.put(ERROR_CODE, errorCode);
        }
        return trailers;
    }
}
