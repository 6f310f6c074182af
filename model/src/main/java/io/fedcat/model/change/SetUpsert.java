package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * Makes a table keyed, changes how, or ends that, under a new schema id. Unless it ends that, an {@link Edit} must come before it in its
 * commit, and kill all but one row of each key.
 *
 * @param schemaId the current schema
 * @param upsert absent if the table is no longer to be keyed
 * @param end that of the table's log when the edit's rows were read, if it has a log
 */
public record SetUpsert(
        TableName table,
        long schemaId,
        @Omittable @Nullable UpsertSpec upsert,
        @Omittable LaneVector end) implements Change {
    @Override
    public FormatLevel level() {
        return upsert == null ? FormatLevel.LEVEL_12 : upsert.level();
    }
}
