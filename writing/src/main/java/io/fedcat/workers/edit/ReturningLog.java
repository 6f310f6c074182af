package io.fedcat.workers.edit;

import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Attaches a log that an edited table has had under other names, so that its dead records stay dead under the new one. A truncated lane
 * keeps the deaths below the position at which its new records begin. Only the operator can know that position.
 *
 * @param formers the log's earlier attachments, the oldest first
 * @param earlierNamesakes other logs that had its last name before it, as was possible below format level 14
 * @param nameWentOn whether another log had that name after it
 * @param newFrom by truncated lane, where its new records begin
 */
public record ReturningLog(
        AttachSource attach,
        List<FormerSource> formers,
        List<FormerSource> earlierNamesakes,
        boolean nameWentOn,
        Map<Integer, Long> newFrom) {

    /**
     * It is empty if the attachment needs no edit.
     *
     * @throws CatalogException if {@code newFrom} lacks a lane that needs it, or contradicts the attachment
     */
    public static Optional<Outcome<Receipt.Committed>> attach(
            WorkerContext context, Table table, AttachSource attach, Map<Integer, Long> newFrom) {
        SourceSpec log = attach.source();
        String identity = log.identity();
        if (log.kind() != SourceKind.LOG || identity == null || (!table.edits().any() && newFrom.isEmpty())) {
            return Optional.empty();
        }
        List<FormerSource> all = new TableClient(context)
                .rowCounts().stream()
                        .flatMap(counts -> counts.formerSources().stream())
                        .toList();
        List<FormerSource> formers = all.stream()
                .filter(former -> identity.equals(former.identity()))
                .toList();
        int last = formers.isEmpty() ? 0 : all.lastIndexOf(formers.get(formers.size() - 1));
        String lastName = formers.isEmpty() ? "" : all.get(last).name();
        Predicate<FormerSource> isNamesake = other ->
                other.name().equals(lastName) && other.identity() != null && !identity.equals(other.identity());
        ReturningLog returning = new ReturningLog(
                attach,
                formers,
                all.stream().limit(last).filter(isNamesake).toList(),
                all.stream().skip(last).anyMatch(isNamesake)
                        || table.find(lastName)
                                .filter(source -> source.kind() == SourceKind.LOG)
                                .isPresent(),
                newFrom);
        newFrom.forEach(returning::requireConsistent);
        return formers.isEmpty() || !table.edits().any() || returning.lastName().equals(log.name())
                ? Optional.empty()
                : Optional.of(returning.attachWithDeaths(context, table));
    }

    private Outcome<Receipt.Committed> attachWithDeaths(WorkerContext context, Table table) {
        try (EditTurn turn = EditTurn.await(context, table)) {
            StagedEdit staged = turn.begin();
            DeadSet dead = context.stores().deadRows().of(staged.table());
            return turn.submit(staged.killing(deathsThatStay(dead).minus(dead)), attach);
        }
    }

    private DeadSet deathsThatStay(DeadSet ofAllLogs) {
        DeadSet dead = earlierNamesakes.stream()
                .map(other -> ofAllLogs.renamed(other.name(), lane -> at(other.takenBelow(), lane), other.name()))
                .reduce(ofAllLogs, DeadSet::minus);
        // A name could pass on only before the table's first edit, so no record that had not moved was dead then.
        DeadSet ofLastName = nameWentOn ? DeadSet.NONE : dead;
        String name = attach.source().name();
        // A row that has moved keeps the name under which it entered, and may have died since.
        DeadSet all = formers.stream()
                .map(former -> dead.renamed(former.name(), lane -> at(former.takenBelow(), lane), name))
                .reduce(ofLastName.renamed(lastName(), lane -> Long.MAX_VALUE, name), DeadSet::plus);
        LaneSet truncated = truncated();
        int[] doubtful = truncated.stream()
                .filter(lane -> !newFrom.containsKey(lane)
                        && all.countIn(name, LaneRange.of(lane, startOf(lane), Long.MAX_VALUE)) > 0)
                .toArray();
        if (doubtful.length > 0) {
            throw refusal(all, doubtful);
        }
        return all.renamed(name, lane -> newFrom.getOrDefault(lane, Long.MAX_VALUE), name);
    }

    private CatalogException refusal(DeadSet dead, int[] lanes) {
        LongSummaryStatistics positions = new LongSummaryStatistics();
        dead.forEach(attach.source().name(), lanes[0], startOf(lanes[0]), Long.MAX_VALUE, positions);
        return ErrorCode.SOURCE_EXISTS.exception(
                "expected to be told where the new records of lane %d begin, since rows at its positions from %d to %d were deleted or"
                        + " updated; found no --new-from %d=POSITION. Dead records below that position stay dead, and all from it on"
                        + " enter the table. The log of the election or of the restore says where it is. The lanes that need it are %.2000s",
                lanes[0], positions.getMin(), positions.getMax(), lanes[0], LaneSet.of(lanes));
    }

    private void requireConsistent(int lane, long firstNew) {
        if (!truncated().contains(lane) || firstNew < 0) {
            throw ErrorCode.SOURCE_EXISTS.exception(
                    "expected --new-from to give a position of a lane that --allow-overlap names; found %d=%d",
                    lane, firstNew);
        }
        long taken = formers.stream()
                .mapToLong(former -> at(former.takenBelow(), lane))
                .max()
                .orElse(0);
        long firstLacking = Math.min(taken, firstNew);
        if (startOf(lane) < firstLacking) {
            throw ErrorCode.SOURCE_EXISTS.exception(
                    "expected lane %d to start at %d, since its earlier records are old and have moved; found %d, which would show them twice",
                    lane, firstLacking, startOf(lane));
        }
    }

    private LaneSet truncated() {
        return attach.allowOverlap() && attach.overlapLanes().isEmpty() ? LaneSet.first(1) : attach.overlapLanes();
    }

    private String lastName() {
        return formers.get(formers.size() - 1).name();
    }

    private long startOf(int lane) {
        return at(attach.source().start(), lane);
    }

    private static long at(LaneVector positions, int lane) {
        return lane < positions.size() ? positions.get(lane) : 0;
    }
}
