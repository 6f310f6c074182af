package io.fedcat.model.request;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;

/** How a request ended. A retry under the same id gets the first outcome that was not unknown. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "outcome")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Outcome.Saved.class, name = "saved"),
    @JsonSubTypes.Type(value = Outcome.Refused.class, name = "refused"),
    @JsonSubTypes.Type(value = Outcome.Unknown.class, name = "unknown")
})
public sealed interface Outcome<R extends Receipt> {
    /** A majority holds it. Every cut asked for from now on includes it. */
    record Saved<R extends Receipt>(R receipt) implements Outcome<R> {}

    /** No attempt under this id took effect, and none will. */
    record Refused<R extends Receipt>(ErrorCode code, String message) implements Outcome<R> {}

    /**
     * It may have applied, or may yet, fully or not at all. Keep what was staged, and send it again under {@code id}.
     *
     * @param forgotten the id is too old for the catalog to remember, so no retry will tell, and none will take effect.
     *     Read a cut to find out.
     */
    record Unknown<R extends Receipt>(RequestId id, boolean forgotten, String message) implements Outcome<R> {}

    /**
     * The receipt, for callers to whom anything but success is an error.
     *
     * @throws CatalogException with the refusal's code, or with {@code unavailable} if the outcome is unknown
     */
    default R orThrow() {
        if (this instanceof Saved<R> saved) {
            return saved.receipt();
        }
        if (this instanceof Refused<R> refused) {
            throw new CatalogException(new Problem(refused.code(), refused.message()));
        }
        Unknown<R> unknown = (Unknown<R>) this;
        throw ErrorCode.UNAVAILABLE.exception(
                "the outcome of request %s is unknown: %s", unknown.id(), unknown.message());
    }
}
