package io.fedcat.workers.collect;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.Origins;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The records between two attachments of a log, which the table never took, and which so have no copies. The catalog forgets where a source
 * began once its log is attached again.
 */
public record AttachmentGaps(WorkerContext context, Table table) {
    /** Notes that beside the log first, for a source that only an earlier release has joined. */
    public void noteBefore(SourceSpec returning) {
        if (returning.kind() != SourceKind.LOG || returning.identity() == null) {
            return;
        }
        for (FormerSource former : counts().map(RowCounts::formerSources).orElse(List.of())) {
            LaneVector first = former.takenFrom();
            if (Objects.equals(former.identity(), returning.identity())
                    && !first.equals(LaneVector.zeros(first.size()))) {
                Source log = new Source(
                        former.name(),
                        SourceKind.LOG,
                        returning.location(),
                        0,
                        List.of(),
                        new LaneBounds(first, first, LaneVector.EMPTY, former.identity()));
                try {
                    context.stores().log(table, log).proofs().noteAttachedAt(first);
                } catch (StoreException outOfReach) {
                    // The collector then keeps what it cannot explain.
                }
            }
        }
    }

    /**
     * Whether the missing records are exactly those before a source began. The catalog still has the sum of its first positions, if
     * its hand-offs have skipped none, as they do for dead records and in a log that has positions without one.
     */
    boolean explain(FormerSource former, List<LaneRange> searched, Origins missing) {
        RowCounts counts = counts().orElse(null);
        if (counts == null
                || table.edits().any()
                || counts.countedFrom().containsKey(former.name())
                || table.find(former.name()).isPresent()
                || counts.formerSources().stream()
                                .filter(other -> other.name().equals(former.name()))
                                .count()
                        != 1
                || searched.size() < former.takenBelow().size()) {
            return false;
        }
        long sum = 0;
        for (LaneRange range : searched) {
            long first = Math.max(range.from(), takenBefore(former, counts, range.lane()));
            for (LaneRange gap : missing.runsOf(former.name(), range.lane())) {
                if (gap.from() != first) {
                    return false;
                }
                first = gap.to();
            }
            sum += first;
        }
        return sum == counts.skipped().getOrDefault(former.name(), 0L);
    }

    private static long takenBefore(FormerSource former, RowCounts counts, int lane) {
        return counts.formerSources().stream()
                .takeWhile(other -> !other.name().equals(former.name()))
                .filter(other -> Objects.equals(other.identity(), former.identity())
                        && lane < other.takenBelow().size())
                .mapToLong(other -> other.takenBelow().get(lane))
                .reduce(0, Math::max);
    }

    private Optional<RowCounts> counts() {
        return new TableClient(context).rowCounts().filter(counts -> counts.tableId() == table.id());
    }
}
