package io.fedcat.workers.event;

import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.TableName;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One step of one worker.
 *
 * @param source empty for a step that concerns the whole table
 * @param token of the claim that the step was taken under, or 0
 * @param count how many rows the step concerns; for {@link Step#COLLECTED}, how many bytes
 * @param detail for people
 * @param cause why a commit was refused, a lane stopped or a round failed
 */
public record Event(
        Step step,
        String worker,
        TableName table,
        String source,
        LaneSet lanes,
        long token,
        long count,
        String detail,
        @Nullable RuntimeException cause) {

    /** The catalog's reason, if the cause came from the catalog. */
    public Optional<ErrorCode> code() {
        return cause instanceof CatalogException refusal ? Optional.of(refusal.code()) : Optional.empty();
    }

    @Override
    public String toString() {
        return worker + " " + step + ": " + table
                + (source.isEmpty() ? "" : "/" + source)
                + (lanes.isEmpty() ? "" : " lanes " + lanes)
                + (token == 0 ? "" : " token " + token)
                + (detail.isEmpty() ? "" : ": " + detail);
    }
}
