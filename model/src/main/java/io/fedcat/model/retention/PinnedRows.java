package io.fedcat.model.retention;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.LaneVector;
import java.util.List;

/**
 * How far the pins reach into one table's logs and row stores. It lets a collector free cached files that the horizon has not passed.
 *
 * @param retentionMs how long a cut is pinned by being served
 * @param oldest the oldest versions that have a named pin, in order
 * @param more whether later ones have too
 */
public record PinnedRows(
        long retentionMs,
        @Omittable List<Version> oldest,
        @Omittable boolean more) {
    /** @param known false if the version is older than all that were read, so that it may show any row */
    public record Version(
            long version,
            @Omittable boolean known,
            @Omittable List<End> ends) {
        public Version {
            ends = List.copyOf(ends);
        }
    }

    public record End(String source, LaneVector end) {}

    public PinnedRows {
        oldest = List.copyOf(oldest);
    }

    /** Whether each pin at or below this version is listed with its ends. */
    public boolean areKnownUpTo(long version) {
        return oldest.stream().allMatch(listed -> listed.known || listed.version > version)
                && (!more || oldest.stream().anyMatch(listed -> listed.version >= version));
    }

    PinnedRows completedBy(PinnedRows earlier) {
        return new PinnedRows(
                retentionMs, oldest.stream().map(earlier::complete).toList(), more);
    }

    private Version complete(Version later) {
        return later.known
                ? later
                : oldest.stream()
                        .filter(own -> own.version == later.version)
                        .findAny()
                        .orElse(later);
    }
}
