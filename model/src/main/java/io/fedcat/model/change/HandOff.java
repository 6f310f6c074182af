package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Moves rows between sources in one step: each lane's {@code start} goes from {@code from} to {@code to}, and the copy
 * becomes visible. Rows go from a log to files, from a row store to files, or from a log to a row store.
 *
 * @param source the source that the rows leave
 * @param token of a move claim on the lanes that they leave
 * @param schemaId the schema that they were copied under
 * @param ranges from a row store, each with the revision that was copied, which must have shown all of its positions
 * @param skipped how many positions of the ranges held no row: the offsets of Kafka's transactions, or a row store's deleted rows. With
 *     the rows that arrive they must add up to the ranges, unless the hand-off goes nowhere. Below format level 12 that is not checked,
 *     and a row store's count must be 0.
 */
public record HandOff(
        TableName table,
        String source,
        long token,
        long schemaId,
        List<LaneRange> ranges,
        Destination into,
        @Omittable long skipped)
        implements Change, Fenced {
    public HandOff {
        Limits.identifier("a source name", source);
        ranges = Limits.some("ranges", ranges, Limits.LANES_PER_SOURCE);
        Limits.notNegative("the count of skipped positions", skipped);
    }

    /** One in which every position had a row. */
    public HandOff(
            TableName table, String source, long token, long schemaId, List<LaneRange> ranges, Destination into) {
        this(table, source, token, schemaId, ranges, into, 0);
    }
}
