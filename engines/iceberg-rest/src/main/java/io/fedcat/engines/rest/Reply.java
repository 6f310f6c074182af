package io.fedcat.engines.rest;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.ErrorResponse;

/** A status and a body, as Iceberg's REST protocol has them. */
@SuppressWarnings("ArrayRecordComponent") // Many requests share one body, and nothing changes or compares it.
record Reply(int status, byte[] body) {
    static final Reply NO_CONTENT = new Reply(204, new byte[0]);

    private static final System.Logger LOG = System.getLogger(Reply.class.getName());
    private static final ObjectMapper JSON = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);

    static {
        RESTSerializers.registerAll(JSON);
    }

    static Reply ok(RESTResponse response) {
        return new Reply(200, json(response));
    }

    static Reply error(int status, String type, String message) {
        return new Reply(
                status,
                json(ErrorResponse.builder()
                        .responseCode(status)
                        .withType(type)
                        .withMessage(message)
                        .build()));
    }

    static Reply of(Throwable wrapped) {
        Throwable failure =
                wrapped instanceof CompletionException && wrapped.getCause() != null ? wrapped.getCause() : wrapped;
        if (failure instanceof CatalogException refusal) {
            return of(refusal.code(), refusal.problem().toString());
        }
        if (failure instanceof TimeoutException) {
            return of(ErrorCode.UNAVAILABLE, "the table's snapshot is still being written. Try again");
        }
        if (failure instanceof NotExportableException) {
            return error(422, "UnprocessableEntityException", String.valueOf(failure.getMessage()));
        }
        if (failure instanceof StoreException) {
            // A retry does not help one who lacks a permission.
            boolean mayPass = OutOfReachException.behind(failure)
                    .filter(cause -> !(cause instanceof NoPermissionException))
                    .isPresent();
            return of(mayPass ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL, String.valueOf(failure.getMessage()));
        }
        LOG.log(System.Logger.Level.ERROR, "A request failed", failure);
        return of(ErrorCode.INTERNAL, failure.toString());
    }

    static byte[] json(RESTResponse response) {
        try {
            return JSON.writeValueAsBytes(response);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Iceberg's clients take any 404 for a missing table, and any 409 for one that exists already, so those are used for nothing else. */
    private static Reply of(ErrorCode code, String message) {
        return switch (code) {
            case UNKNOWN_TABLE -> error(404, "NoSuchTableException", message);
            case UNAUTHENTICATED -> error(401, "NotAuthorizedException", message);
            case FORBIDDEN -> error(403, "ForbiddenException", message);
            case UNAVAILABLE, OVERLOADED -> error(503, "ServiceUnavailableException", message);
            case INTERNAL -> error(500, "ServiceFailureException", message);
            default -> error(422, "UnprocessableEntityException", message);
        };
    }
}
