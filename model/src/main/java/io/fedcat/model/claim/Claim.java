package io.fedcat.model.claim;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * A granted claim. It is live until it is released or taken over, or the catalog clock reaches its expiry.
 *
 * @param token higher than that of every earlier claim in the catalog
 * @param lanes empty for a file store
 * @param expiresAtMs on the catalog clock
 * @param principal who acquired it, and alone may use it; absent without security
 */
public record Claim(
        long token,
        TableName table,
        String source,
        ClaimKind kind,
        LaneSet lanes,
        String holder,
        long ttlMs,
        long expiresAtMs,
        @Omittable @Nullable String principal) {}
