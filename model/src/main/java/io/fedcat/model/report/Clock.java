package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.Table;

/**
 * Where the catalog stands.
 *
 * @param clockMs the catalog clock, which starts at 0 and may run slow but never fast
 * @param horizon the oldest version that may be pinned
 * @param retentionMs how long a cut is pinned by being served
 * @param level the format level, which only rises
 * @param plainKeysThrough the last version at level 11, if the catalog went from there straight to level 15 or above; otherwise 0
 * @param inheritedThrough the highest id that a table had got when the catalog reached level 18; otherwise 0
 */
public record Clock(
        long version,
        long clockMs,
        long horizon,
        long retentionMs,
        @Omittable FormatLevel level,
        @Omittable long plainKeysThrough,
        @Omittable long inheritedThrough) {
    /** That of a catalog which began at its level. */
    public Clock(long version, long clockMs, long horizon, long retentionMs, FormatLevel level) {
        this(version, clockMs, horizon, retentionMs, level, 0, 0);
    }

    /**
     * Whether a table is older than format level 18, so that an earlier release may have worked on it. Those did not record all that
     * this one does. Such a table's past is unknown: whatever depends on it stops, and asks the operator.
     */
    public boolean isInherited(Table table) {
        return !level.has(FormatLevel.LEVEL_18) || table.id() <= inheritedThrough;
    }
}
