package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes updates and deletions in one row-store lane visible, by raising its revision as {@link
 * io.fedcat.model.table.LaneBounds#revisionAfter} describes.
 *
 * @param token of a write claim on the lane
 * @param schemaId the schema that the rows were read and rewritten under
 * @param end the lane's current {@code end}
 * @param revision the lane's current revision
 * @param positions the rows updated or deleted
 * @param deleted how many of them were deleted, for {@code verify}. If it is absent, all may have been.
 * @param editsBefore the table's present {@link io.fedcat.model.table.Edits#count}, so that no edit has killed the rows since they were read
 */
public record Correct(
        TableName table,
        String source,
        long token,
        long schemaId,
        int lane,
        long end,
        long revision,
        List<Long> positions,
        @Omittable @Nullable Integer deleted,
        @Omittable long editsBefore)
        implements Change, Fenced {
    private static final int MAX_POSITIONS = 100_000;

    public Correct {
        Limits.identifier("a source name", source);
        Limits.notNegative("a lane", lane);
        positions = Limits.some("positions", positions, MAX_POSITIONS);
        positions.forEach(position -> Limits.notNegative("a position", position));
        Limits.notNegative("edits_before", editsBefore);
        if (deleted != null) {
            Limits.between("a number of deleted rows", deleted, 0, positions.size());
        }
    }

    /** A correction that does not say how many rows it deletes. */
    public Correct(
            TableName table,
            String source,
            long token,
            long schemaId,
            int lane,
            long end,
            long revision,
            List<Long> positions) {
        this(table, source, token, schemaId, lane, end, revision, positions, null, 0);
    }

    /** A correction of a table that has had no edit. */
    public Correct(
            TableName table,
            String source,
            long token,
            long schemaId,
            int lane,
            long end,
            long revision,
            List<Long> positions,
            @Nullable Integer deleted) {
        this(table, source, token, schemaId, lane, end, revision, positions, deleted, 0);
    }

    @Override
    public FormatLevel level() {
        return editsBefore == 0 ? FormatLevel.OLDEST : FormatLevel.LEVEL_12;
    }
}
