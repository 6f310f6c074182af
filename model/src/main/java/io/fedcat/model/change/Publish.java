package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * Makes new rows visible: each lane's {@code end} goes from {@code from} to {@code to}. In a row store each range also
 * names the lane's current revision, which goes up by one.
 *
 * @param token of a write claim on the lanes
 * @param schemaId the schema that a row store's rows were written under. A log ignores it.
 */
public record Publish(
        TableName table,
        String source,
        long token,
        @Omittable long schemaId,
        List<LaneRange> ranges) implements Change, Fenced {
    public Publish {
        Limits.identifier("a source name", source);
        ranges = Limits.some("ranges", ranges, Limits.LANES_PER_SOURCE);
    }
}
