package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;

/**
 * Where the catalog stands.
 *
 * @param clockMs the catalog clock, which starts at 0 and may run slow but never fast
 * @param horizon the oldest version that may be pinned
 * @param retentionMs how long a cut is pinned by being served
 * @param level the format level, which only rises
 * @param plainKeysThrough the last version at level 11, if the catalog went from there straight to level 15 or above; otherwise 0
 */
public record Clock(
        long version,
        long clockMs,
        long horizon,
        long retentionMs,
        @Omittable FormatLevel level,
        @Omittable long plainKeysThrough) {
    /** That of a catalog which was never at level 11. */
    public Clock(long version, long clockMs, long horizon, long retentionMs, FormatLevel level) {
        this(version, clockMs, horizon, retentionMs, level, 0);
    }
}
