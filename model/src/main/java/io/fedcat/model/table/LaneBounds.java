package io.fedcat.model.table;

import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a log or a row store: lane {@code i} shows the positions {@code [start[i], end[i])}.
 *
 * @param revision for a row store, the revision as of which each lane is read. For a log, the epoch of each lane's
 *     last published position: a number of the log's own, such as Kafka's leader epoch, that shows whether it was truncated.
 *     It is 0 where that is unknown, and the vector is empty until an epoch is known.
 * @param identity of the log that the positions belong to, such as a Kafka cluster's id and a topic's id. It is set once,
 *     when the log is attached or first published, and every user of the log compares it with the log's own.
 */
public record LaneBounds(
        LaneVector start,
        LaneVector end,
        @Omittable LaneVector revision,
        @Omittable @Nullable String identity) implements Bounds {
    public static final LaneBounds NONE = new LaneBounds(LaneVector.EMPTY, LaneVector.EMPTY, LaneVector.EMPTY);

    /** Bounds with no identity. */
    public LaneBounds(LaneVector start, LaneVector end, LaneVector revision) {
        this(start, end, revision, null);
    }

    public LaneBounds withStart(LaneVector newStart) {
        return new LaneBounds(newStart, end, revision, identity);
    }

    /** A lane's revision or epoch. It is 0 in a log that has no epochs. */
    public long revisionOf(int lane) {
        return lane < revision.size() ? revision.get(lane) : 0;
    }

    /**
     * The revision that a row-store lane has after a commit under the write claim {@code token}. It is the token itself,
     * unless the lane has already reached that number because one claim made several commits.
     *
     * <p>Tokens are never issued twice, so a writer that takes a new claim for each staging never gives a committed revision
     * the number of an abandoned one. A store that has lost the committed revision therefore cannot show the other instead.
     */
    public static long revisionAfter(long revision, long token) {
        return Math.max(revision + 1, token);
    }

    public int count() {
        return start.size();
    }
}
