package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;

/**
 * Asks for a claim.
 *
 * @param lanes empty for all the lanes that the source has now. A file store has none.
 * @param ttlMs how long the claim lasts after it is granted or renewed
 * @param force whether to take over: every live claim of this kind on any of the lanes ends, as a whole
 */
public record AcquireClaim(
        TableName table,
        String source,
        ClaimKind kind,
        @Omittable LaneSet lanes,
        String holder,
        long ttlMs,
        @Omittable boolean force)
        implements Request<Receipt.Granted> {
    public AcquireClaim {
        Limits.identifier("a source name", source);
        Limits.text("a holder", holder);
        Limits.between("ttl_ms", ttlMs, 1, Limits.TTL_MS);
    }

    @Override
    public boolean byMover() {
        return kind == ClaimKind.MOVE;
    }

    @Override
    public FormatLevel level() {
        return kind.level();
    }
}
