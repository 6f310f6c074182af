package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.Arrays;

/**
 * Appends empty lanes to a log or row store. No claim covers them yet.
 *
 * @param schemaId the current schema
 * @param firstLane the number of the first new lane, which must be the present count
 * @param start each new lane's first position
 */
public record AddLanes(TableName table, long schemaId, String source, int firstLane, LaneVector start)
        implements Change {
    public AddLanes {
        Limits.identifier("a source name", source);
        Limits.between("the number of new lanes", start.size(), 1, Limits.LANES_PER_SOURCE);
        Arrays.stream(start.toArray()).forEach(position -> Limits.notNegative("a position", position));
    }
}
