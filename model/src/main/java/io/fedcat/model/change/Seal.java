package io.fedcat.model.change;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;

/**
 * Stops corrections to the positions of a row-store lane below {@code to}, so that a hand-off copied afterwards cannot
 * be overtaken. It replaces the lane's earlier seal and lasts only as long as the claim, so a dead mover blocks nobody.
 *
 * @param token of a move claim on the lane
 */
public record Seal(TableName table, String source, long token, int lane, long to) implements Change, Fenced {
    public Seal {
        Limits.identifier("a source name", source);
        Limits.notNegative("a lane", lane);
        Limits.notNegative("a position", to);
    }
}
