package io.fedcat.model.report;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.LaneVector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a table's commits say of the positions that need have no row, so that a scan can tell them from rows that were lost.
 * The numbers only grow, so they are upper bounds for every earlier version too.
 *
 * @param deleted how many rows corrections may have deleted, in all the row stores that the table has had
 * @param notIngested by row store, how many of its positions no row entered the table at: those of rows that were handed
 *     into it, and those below its lanes' first positions. One that has none has no entry.
 * @param skipped by log, how many of its positions never held a row of the table: those in which hand-offs found no record, and
 *     those below its lanes' first positions. One that has none has no entry.
 * @param countedFrom for a log whose earlier positions nobody counted, where the count of {@code skipped} begins in each lane. An
 *     earlier release moved those records, or a salvage brought them back.
 * @param formerSources the logs and row stores that were detached, and that rows of the table may have entered by
 * @param backedUp one for each restore that the table has come through, the oldest first. An earlier release kept none.
 * @param correctedAt the version of the table's last correction from format level 12 on, or 0
 * @param attachedAt by log, where each of its lanes was attached. One that began at 0 has no entry.
 * @param ingested for each row store that was detached from format level 15 on
 */
public record RowCounts(
        long tableId,
        long deleted,
        Map<String, Long> notIngested,
        Map<String, Long> skipped,
        @Omittable Map<String, LaneVector> countedFrom,
        @Omittable List<FormerSource> formerSources,
        @Omittable List<BackedUpLanes> backedUp,
        @Omittable long correctedAt,
        @Omittable Map<String, LaneVector> attachedAt,
        @Omittable Map<String, Ingested> ingested) {
    /** In place of a count that nobody knows. After a hand-off that gives it, the log is counted anew from its lanes' starts. */
    public static final long UNCOUNTED = Long.MAX_VALUE;

    public RowCounts {
        notIngested = Map.copyOf(notIngested);
        skipped = Map.copyOf(skipped);
        countedFrom = Map.copyOf(countedFrom);
        formerSources = List.copyOf(formerSources);
        backedUp = List.copyOf(backedUp);
        attachedAt = Map.copyOf(attachedAt);
        ingested = Map.copyOf(ingested);
    }

    /** How many rows had entered the table by a row store when a version detached it. */
    public record Ingested(long rows, long detachedAt) {}

    /** The first position of a lane of a log that {@code skipped} covers. */
    public long firstCounted(String log, int lane) {
        if (skipped.getOrDefault(log, 0L) == UNCOUNTED) {
            return Long.MAX_VALUE;
        }
        LaneVector from = countedFrom.getOrDefault(log, LaneVector.EMPTY);
        return lane < from.size() ? from.get(lane) : 0;
    }

    /**
     * @param identity of a log, if it is known
     * @param takenBelow for each lane of a log, the position below which rows entered by it. A row store has none, since nothing else
     *     ever gets its name.
     * @param takenFrom where each of those lanes was attached. It is empty once the log has been attached again, and for one that an
     *     earlier release detached.
     */
    public record FormerSource(
            String name,
            @Omittable @Nullable String identity,
            @Omittable LaneVector takenBelow,
            @Omittable LaneVector takenFrom) {
        /** Whether a row of this origin entered the table by it. */
        public boolean gave(String source, int lane, long position) {
            return name.equals(source)
                    && (takenBelow.size() == 0
                            || (lane >= 0 && lane < takenBelow.size() && position < takenBelow.get(lane)));
        }
    }
}
