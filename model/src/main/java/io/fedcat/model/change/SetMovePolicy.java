package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * Changes where and when a source's rows move, under a new schema id.
 *
 * @param schemaId the current schema
 * @param move absent if the rows are to stay
 */
public record SetMovePolicy(
        TableName table,
        long schemaId,
        String source,
        @Omittable @Nullable MovePolicy move) implements Change {
    public SetMovePolicy {
        Limits.identifier("a source name", source);
    }
}
